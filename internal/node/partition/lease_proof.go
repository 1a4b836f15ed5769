package partition

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/epoch"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/raftlog"
)

// A lease promises that the next async state has not started (I6). A write that reaches this node before its last
// lease expires was therefore sent before every response of that state, and cannot depend on one. A consistent
// promotion needs this proof if the secondary site has not heard of the barrier, as after a link cut.
//
// A command is late if its epoch precedes the async state, and it arrives without a lease. The node stores the shards
// that have one, before it stores the command. The next lease before the same state clears them all. While leases are
// renewed in time, nothing is written.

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

// leaseState is the partition's copy of the node's lease, and what the leases so far prove.
type leaseState struct {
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

func (l *leaseState) addProof(asyncID base.StateID, chunkCount int) {
	l.proofs = append(l.proofs, &leaseProof{asyncID: asyncID, lateShards: make([]epoch.Bitmap, chunkCount)})
}

func (l *leaseState) findProof(asyncID base.StateID) *leaseProof {
	if index := slices.IndexFunc(l.proofs, func(proof *leaseProof) bool { return proof.asyncID == asyncID }); index >= 0 {
		return l.proofs[index]
	}
	return nil
}

// hasLeaseProof reports whether each command of shard below the first epoch of asyncID arrived before that state started.
func (l *leaseState) hasLeaseProof(shard base.ShardID, asyncID base.StateID) bool {
	proof := l.findProof(asyncID)
	return proof != nil && !proof.isLate(shard)
}

func (p *Partition) hasLeaseBefore(asyncID base.StateID) bool {
	return p.lease.asyncID == asyncID && p.now < p.lease.expiresAt
}

// SetLease implements that method of agent.Host.
func (p *Partition) SetLease(stateID base.StateID, expiresAt env.Instant, consentedSyncID base.StateID) {
	l := &p.lease
	l.asyncID, l.expiresAt = stateID.GetNextAsync(), expiresAt
	if !p.hasLeaseBefore(l.asyncID) || p.topology == nil {
		return
	}
	if proof := l.findProof(l.asyncID); proof != nil {
		for chunk := range proof.lateShards {
			if len(proof.lateShards[chunk]) > 0 {
				proof.lateShards[chunk] = nil
				p.saveLateChunk(chunk)
			}
		}
		return
	}
	l.proofs = slices.DeleteFunc(l.proofs, func(proof *leaseProof) bool { return proof.asyncID != consentedSyncID+1 })
	l.addProof(l.asyncID, len(p.topology.Layouts)/lateChunkLength+1)
	var record []byte
	for _, proof := range l.proofs {
		record = codec.AppendUvarint(codec.AppendUvarint(record, proof.asyncID), len(proof.lateShards))
	}
	p.log.SaveRecord(leaseProofsKey, record, nil)
}

func (p *Partition) saveLateChunk(chunk int) {
	var record []byte
	for _, proof := range p.lease.proofs {
		record = codec.AppendBytes(codec.AppendUvarint(record, proof.asyncID), proof.lateShards[chunk])
	}
	p.log.SaveRecord(makeLateChunkKey(chunk), record, nil)
}

func (p *Partition) loadLeaseProofs() error {
	reader, chunkCount := codec.MakeReader(p.log.LoadRecord(leaseProofsKey)), 0
	for reader.GetRemaining() > 0 {
		asyncID := base.StateID(reader.ReadUvarint())
		chunkCount = int(reader.ReadBounded(math.MaxUint16))
		p.lease.addProof(asyncID, chunkCount)
	}
	for chunk := 0; chunk < chunkCount && reader.Finish() == nil; chunk++ {
		for reader = codec.MakeReader(p.log.LoadRecord(makeLateChunkKey(chunk))); reader.GetRemaining() > 0; {
			proof, shards := p.lease.findProof(base.StateID(reader.ReadUvarint())), reader.ReadBytes()
			if proof != nil {
				proof.lateShards[chunk] = slices.Clone(shards)
			}
		}
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("%w: decode the lease proofs: %w", ErrInconsistent, err)
	}
	return nil
}

// endsProof reports whether a command of commandEpoch that arrives now is the replica's first late one for proof.
func (r *replica) endsProof(proof *leaseProof, commandEpoch base.Epoch) bool {
	return commandEpoch < proof.asyncID.GetFirstEpoch() && !r.partition.hasLeaseBefore(proof.asyncID) && !proof.isLate(r.shard)
}

// endsAnyProof reports whether recordArrival would save a record.
func (r *replica) endsAnyProof(commandEpoch base.Epoch) bool {
	return slices.ContainsFunc(r.partition.lease.proofs, func(proof *leaseProof) bool { return r.endsProof(proof, commandEpoch) })
}

// recordArrival must precede the log record of a command of commandEpoch. Zero stands for commands of any epoch.
func (r *replica) recordArrival(commandEpoch base.Epoch) {
	if !r.endsAnyProof(commandEpoch) {
		return
	}
	p, chunk := r.partition, int(r.shard/lateChunkLength)
	p.runSerially(r.shard, func() {
		for _, proof := range p.lease.proofs {
			if r.endsProof(proof, commandEpoch) {
				proof.lateShards[chunk].Add(int(r.shard % lateChunkLength))
				p.saveLateChunk(chunk)
			}
		}
	})
}

// findFirstCommandEpoch returns base.MaxEpoch if entries has no command.
func findFirstCommandEpoch(entries []raft.Entry) base.Epoch {
	if index := slices.IndexFunc(entries, isWriteEntry); index >= 0 {
		return entries[index].Epoch
	}
	return base.MaxEpoch
}

// isAppliedAheadOfLog reports whether the applied state became durable before the log records of its entries or its
// image, which a crash has then discarded together with the result of recordArrival.
func isAppliedAheadOfLog(logged *raftlog.Replica) bool {
	return logged.Applied.Index > max(logged.FlushedIndex, logged.Previous.Index) &&
		!slices.ContainsFunc(logged.Entries, func(entry raft.Entry) bool { return entry.GetID() == logged.Applied.EntryID })
}

// lacksLeaseToAppend reports whether the leader must refuse writes. The barrier does not wait for the secondary site, so
// a leader there appends below the next async state's first epoch only under a lease. A layout names such a leader only
// during a switchover, which has no barrier.
func (r *replica) lacksLeaseToAppend() bool {
	p, stateID := r.partition, r.GetStateID()
	if !p.isInSecondarySite() || stateID.GetMode() == base.ModeAsync || p.hasLeaseBefore(stateID.GetNextAsync()) {
		return false
	}
	layout := r.getLayout()
	return !slices.Contains(layout[:topology.SlotSecondaryVoter], p.options.Self.ID)
}
