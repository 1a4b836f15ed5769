package raftlog

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// A write-ahead log batch starts with the cluster version at which it was written. Records follow it.

// initialVersion starts the batches that a process writes before it knows the cluster version.
const initialVersion = byte(version.Negotiated)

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

// AppendWitnessRecord appends what this node has seen of a peer's disk to the payload of a batch.
func AppendWitnessRecord(payload []byte, witness base.Witness) []byte {
	return wire.AppendWitness(append(payload, byte(recordWitness)), witness)
}
