package raftlog

import (
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/detachment"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/disk"
)

// Replica is what the write-ahead log holds for one shard.
type Replica struct {
	// ID is zero if the shard has no replica here.
	ID base.ReplicaID
	// InitialState has no Applied, which is in the applied state.
	raft.InitialState
	// FlushedIndex is an index that the applied state on the disk must have reached.
	FlushedIndex base.LogIndex
	// RemovedSerial is the serial number of the last replica that this store removed, or zero.
	RemovedSerial uint32
}

// OwnsAppliedState reports whether the shard's applied state belongs to l, which may be nil. Until a
// replica has recorded its first flush, that state can be a removed replica's, whose deletion was not flushed.
func (l *Replica) OwnsAppliedState() bool { return l != nil && l.ID != 0 && l.FlushedIndex > 0 }

// SetApplied sets the state of the shard. A crash can leave a detached replica with the image of its successor, which
// supersedes its log. After a forced recovery that image may end below the indexes that the log has recorded.
func (l *Replica) SetApplied(applied raft.ImageMeta) {
	l.Applied = applied
	if applied.Index < max(l.FlushedIndex, l.Previous.Index) && detachment.IsReplacement(&applied, l.ID) {
		l.Previous, l.Entries, l.FlushedIndex = applied.EntryID, nil, applied.Index
	}
}

// Contents is the result of replaying a write-ahead log.
type Contents struct {
	Replicas map[base.ShardID]*Replica
	// Records has the last value of each named record.
	Records map[string][]byte
	// Witnesses has what this node last saved about the disk of each peer.
	Witnesses map[base.NodeID]base.Witness
	// Size is the disk space of the replayed batches.
	Size int
	// Version is the highest cluster version of the replayed batches, or zero if there were none.
	Version version.Version
	// Supported is the range of the binary. ReplayBatch refuses a batch of a later version.
	Supported version.Range
}

// NewContents returns the contents of an empty log.
func NewContents() *Contents {
	return &Contents{
		Replicas:  map[base.ShardID]*Replica{},
		Records:   map[string][]byte{},
		Witnesses: map[base.NodeID]base.Witness{},
		Supported: version.GetSupported(),
	}
}

// ReplayBatch adds the records of one batch. It is the replay function of wal.Open.
func (c *Contents) ReplayBatch(sequence base.LogSequence, payload []byte) error {
	c.Size += disk.RoundUpToBlock(len(payload))
	reader := codec.MakeReader(payload)
	c.Version = max(c.Version, version.DecodeStored(uint32(reader.ReadUint8())))
	if c.Version > c.Supported.Max {
		return c.Supported.CheckVersion("the data directory", c.Version)
	}
	for reader.GetRemaining() > 0 {
		switch kind := recordKind(reader.ReadUint8()); kind {
		case recordNamed:
			key := string(reader.ReadBytes())
			c.Records[key] = reader.ReadBytes()
		case recordWitness:
			witness := wire.ReadWitness(&reader)
			c.Witnesses[witness.Store.GetNode()] = witness
		default:
			shard := base.ShardID(reader.ReadUvarint())
			if c.Replicas[shard] == nil {
				c.Replicas[shard] = &Replica{}
			}
			c.Replicas[shard].replayRecord(kind, &reader)
		}
	}
	if err := reader.GetError(); err != nil {
		return fmt.Errorf("log batch sequence=%d: %w", sequence, err)
	}
	return nil
}

func (l *Replica) replayRecord(kind recordKind, reader *codec.Reader) {
	switch kind {
	case recordReplica:
		id := base.ReplicaID(reader.ReadUint64())
		// The oldest segment can start with entries whose replica record was released.
		if l.ID != 0 && l.ID != id {
			*l = Replica{RemovedSerial: l.RemovedSerial}
		}
		l.ID, l.HardState = id, raft.ReadHardState(reader)
	case recordEntries:
		l.ReplayRecord(reader)
	case recordRemoved:
		serial := uint32(reader.ReadUvarint())
		if l.ID.GetSerial() <= serial {
			*l = Replica{}
		}
		l.RemovedSerial = serial
	case recordFlushed:
		// A checkpoint's index is from its start, and an image may have been installed since.
		l.FlushedIndex = max(l.FlushedIndex, base.LogIndex(reader.ReadUvarint()))
	default:
		reader.Fail()
	}
}
