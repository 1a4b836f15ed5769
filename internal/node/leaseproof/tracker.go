// Package leaseproof records which commands reached a secondary node under a lease.
//
// A lease promises that the next async state has not started (I6). A write that reaches this node before its last
// lease expires was therefore sent before every response of that state, and cannot depend on one. A consistent
// promotion needs this proof if the secondary site has not heard of the barrier, as after a link cut.
//
// A command is late if its epoch precedes the async state, and it arrives without a lease. The node stores the shards
// that have one, before it stores the command. The next lease before the same state clears them all. While leases are
// renewed in time, nothing is written.
package leaseproof

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/protocol/epoch"
)

const (
	// leaseProofsKey names the record that lists the asyncID and the chunk count of each leaseProof.
	leaseProofsKey = "lease-proofs"
	// lateChunkLength is the number of shards that share one record, which is rewritten for each late shard.
	lateChunkLength = 256
)

// leaseProof lists the shards with a late command for one async state. Without a leaseProof, every shard counts as late.
type leaseProof struct {
	asyncID    base.StateID
	lateShards []epoch.Bitmap // Indexed by chunk.
}

// Log stores named records. A record is durable no later than the log records that follow it.
type Log interface {
	LoadRecord(key string) []byte
	SaveRecord(key string, value []byte, done func())
}

// Tracker has a copy of the node's lease, and what the leases so far prove.
type Tracker struct {
	log Log
	// asyncID does not start before expiresAt. Both are zero until this process gets a lease.
	asyncID   base.StateID
	expiresAt env.Instant
	// proofs are for asyncID, and for the state after the last consented sync state.
	proofs []*leaseProof
}

func makeLateChunkKey(chunk int) string { return "late-shards/" + strconv.Itoa(chunk) }

func (l *leaseProof) isLate(shard base.ShardID) bool {
	return l.lateShards[shard/lateChunkLength].Contains(int(shard % lateChunkLength))
}

func (t *Tracker) addProof(asyncID base.StateID, chunkCount int) {
	t.proofs = append(t.proofs, &leaseProof{asyncID: asyncID, lateShards: make([]epoch.Bitmap, chunkCount)})
}

func (t *Tracker) findProof(asyncID base.StateID) *leaseProof {
	if index := slices.IndexFunc(t.proofs, func(proof *leaseProof) bool { return proof.asyncID == asyncID }); index >= 0 {
		return t.proofs[index]
	}
	return nil
}

// HasProof reports whether each command of shard below the first epoch of asyncID arrived before that state started.
func (t *Tracker) HasProof(shard base.ShardID, asyncID base.StateID) bool {
	proof := t.findProof(asyncID)
	return proof != nil && !proof.isLate(shard)
}

// HasLeaseBefore reports whether asyncID cannot have started at now.
func (t *Tracker) HasLeaseBefore(now env.Instant, asyncID base.StateID) bool {
	return t.asyncID == asyncID && now < t.expiresAt
}

// SetLease takes a lease for stateID. shardCount is zero while the node has no topology, and the lease then proves nothing.
func (t *Tracker) SetLease(now, expiresAt env.Instant, stateID, consentedSyncID base.StateID, shardCount int) {
	t.asyncID, t.expiresAt = stateID.GetNextAsync(), expiresAt
	if !t.HasLeaseBefore(now, t.asyncID) || shardCount == 0 {
		return
	}
	if proof := t.findProof(t.asyncID); proof != nil {
		for chunk := range proof.lateShards {
			if len(proof.lateShards[chunk]) > 0 {
				proof.lateShards[chunk] = nil
				t.saveLateChunk(chunk)
			}
		}
		return
	}
	t.proofs = slices.DeleteFunc(t.proofs, func(proof *leaseProof) bool { return proof.asyncID != consentedSyncID+1 })
	t.addProof(t.asyncID, shardCount/lateChunkLength+1)
	var record []byte
	for _, proof := range t.proofs {
		record = codec.AppendUvarint(codec.AppendUvarint(record, proof.asyncID), len(proof.lateShards))
	}
	t.log.SaveRecord(leaseProofsKey, record, nil)
}

func (t *Tracker) saveLateChunk(chunk int) {
	var record []byte
	for _, proof := range t.proofs {
		record = codec.AppendBytes(codec.AppendUvarint(record, proof.asyncID), proof.lateShards[chunk])
	}
	t.log.SaveRecord(makeLateChunkKey(chunk), record, nil)
}

// Open loads the proofs from log.
func Open(log Log) (*Tracker, error) {
	t := &Tracker{log: log}
	reader, chunkCount := codec.MakeReader(t.log.LoadRecord(leaseProofsKey)), 0
	for reader.GetRemaining() > 0 {
		asyncID := base.StateID(reader.ReadUvarint())
		chunkCount = int(reader.ReadBounded(math.MaxUint16))
		t.addProof(asyncID, chunkCount)
	}
	for chunk := 0; chunk < chunkCount && reader.Finish() == nil; chunk++ {
		for reader = codec.MakeReader(t.log.LoadRecord(makeLateChunkKey(chunk))); reader.GetRemaining() > 0; {
			proof, shards := t.findProof(base.StateID(reader.ReadUvarint())), reader.ReadBytes()
			if proof != nil {
				proof.lateShards[chunk] = slices.Clone(shards)
			}
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode the lease proofs: %w", err)
	}
	return t, nil
}

// Arrival describes a command that is about to enter the log. The zero Epoch stands for commands of any epoch.
type Arrival struct {
	Now   env.Instant
	Shard base.ShardID
	Epoch base.Epoch
}

// endsProof reports whether arrival is the shard's first late one for proof.
func (t *Tracker) endsProof(proof *leaseProof, arrival Arrival) bool {
	return arrival.Epoch < proof.asyncID.GetFirstEpoch() && !t.HasLeaseBefore(arrival.Now, proof.asyncID) && !proof.isLate(arrival.Shard)
}

// EndsAnyProof reports whether RecordArrival would save a record. It changes nothing, so several threads may call it at once.
func (t *Tracker) EndsAnyProof(arrival Arrival) bool {
	return slices.ContainsFunc(t.proofs, func(proof *leaseProof) bool { return t.endsProof(proof, arrival) })
}

// RecordArrival must precede the log record of the command.
func (t *Tracker) RecordArrival(arrival Arrival) {
	chunk := int(arrival.Shard / lateChunkLength)
	for _, proof := range t.proofs {
		if t.endsProof(proof, arrival) {
			proof.lateShards[chunk].Add(int(arrival.Shard % lateChunkLength))
			t.saveLateChunk(chunk)
		}
	}
}
