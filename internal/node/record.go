package node

import (
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/disk"
)

// A write-ahead log batch starts with the cluster version at which it was written. Records follow it.

// logFormatVersion starts the batches that a process writes before it knows the cluster version.
const logFormatVersion = byte(version.Negotiated)

// recordKind is the first byte of a record.
type recordKind uint8

const (
	// recordReplica: shard, replica ID, hard state. A new replica ID discards the shard's earlier records.
	recordReplica recordKind = iota + 1
	// recordEntries: shard, previous index and term, entries.
	recordEntries
	// recordRemoved: shard, and the serial number of the last replica that this store removed.
	recordRemoved
	// recordFlushed: shard, and an index that the applied state on disk has reached.
	recordFlushed
	// recordNamed: key, value.
	recordNamed
	// recordWitness: a peer's store, incarnation and sequence.
	recordWitness
)

func appendShardRecord(buffer []byte, kind recordKind, shard base.ShardID) []byte {
	return codec.AppendUvarint(append(buffer, byte(kind)), shard)
}

func appendReplicaRecord(buffer []byte, shard base.ShardID, id base.ReplicaID, state raft.HardState) []byte {
	return raft.AppendHardState(codec.AppendUint64(appendShardRecord(buffer, recordReplica, shard), id), state)
}

func appendEntriesRecord(buffer []byte, shard base.ShardID, previous raft.EntryID, entries []raft.Entry) []byte {
	return raft.AppendEntries(raft.AppendEntryID(appendShardRecord(buffer, recordEntries, shard), previous), entries)
}

func appendRemovedRecord(buffer []byte, shard base.ShardID, serial uint32) []byte {
	return codec.AppendUvarint(appendShardRecord(buffer, recordRemoved, shard), serial)
}

func appendFlushedRecord(buffer []byte, shard base.ShardID, index base.LogIndex) []byte {
	return codec.AppendUvarint(appendShardRecord(buffer, recordFlushed, shard), index)
}

func appendNamedRecord(buffer []byte, key string, value []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(append(buffer, byte(recordNamed)), key), value)
}

func appendWitness(buffer []byte, witness base.Witness) []byte {
	buffer = codec.AppendUint64(codec.AppendUvarint(buffer, witness.Store), witness.Incarnation)
	return codec.AppendUvarint(buffer, witness.Sequence)
}

func readWitness(reader *codec.Reader) base.Witness {
	return base.Witness{
		Store:       base.StoreID(reader.ReadUvarint()),
		Incarnation: base.IncarnationID(reader.ReadUint64()),
		Sequence:    base.LogSequence(reader.ReadUvarint()),
	}
}

// LoggedReplica is what the write-ahead log holds for one shard.
type LoggedReplica struct {
	// ID is zero if the shard has no replica here.
	ID base.ReplicaID
	// InitialState has no Applied, which is in the applied state.
	raft.InitialState
	FlushedIndex  base.LogIndex
	RemovedSerial uint32
}

// OwnsAppliedState reports whether the shard's applied state belongs to l, which may be nil. Until a
// replica has recorded its first flush, that state can be a removed replica's, whose deletion was not flushed.
func (l *LoggedReplica) OwnsAppliedState() bool { return l != nil && l.ID != 0 && l.FlushedIndex > 0 }

// LogContents is the result of replaying a write-ahead log.
type LogContents struct {
	Replicas  map[base.ShardID]*LoggedReplica
	Records   map[string][]byte
	Witnesses map[base.NodeID]base.Witness
	// Size is the disk space of the replayed batches.
	Size int
	// Version is the highest cluster version of the replayed batches, or zero if there were none.
	Version version.Version
	// Supported is the range of the binary. ReplayBatch refuses a batch of a later version.
	Supported version.Range
}

// NewLogContents returns the contents of an empty log.
func NewLogContents() *LogContents {
	return &LogContents{
		Replicas:  map[base.ShardID]*LoggedReplica{},
		Records:   map[string][]byte{},
		Witnesses: map[base.NodeID]base.Witness{},
		Supported: version.GetSupported(),
	}
}

// ReplayBatch adds the records of one batch. It is the replay function of wal.Open.
func (c *LogContents) ReplayBatch(sequence base.LogSequence, payload []byte) error {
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
			witness := readWitness(&reader)
			c.Witnesses[witness.Store.GetNode()] = witness
		default:
			shard := base.ShardID(reader.ReadUvarint())
			if c.Replicas[shard] == nil {
				c.Replicas[shard] = &LoggedReplica{}
			}
			c.Replicas[shard].replayRecord(kind, &reader)
		}
	}
	if err := reader.GetError(); err != nil {
		return fmt.Errorf("log batch sequence=%d: %w", sequence, err)
	}
	return nil
}

func (l *LoggedReplica) replayRecord(kind recordKind, reader *codec.Reader) {
	switch kind {
	case recordReplica:
		id := base.ReplicaID(reader.ReadUint64())
		// The oldest segment can start with entries whose replica record was released.
		if l.ID != 0 && l.ID != id {
			*l = LoggedReplica{RemovedSerial: l.RemovedSerial}
		}
		l.ID, l.HardState = id, raft.ReadHardState(reader)
	case recordEntries:
		l.ReplayRecord(reader)
	case recordRemoved:
		serial := uint32(reader.ReadUvarint())
		if l.ID.GetSerial() <= serial {
			*l = LoggedReplica{}
		}
		l.RemovedSerial = serial
	case recordFlushed:
		// A checkpoint's index is from its start, and a snapshot may have been installed since.
		l.FlushedIndex = max(l.FlushedIndex, base.LogIndex(reader.ReadUvarint()))
	default:
		reader.Fail()
	}
}
