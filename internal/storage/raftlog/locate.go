package raftlog

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/wal"
)

// MakeEntryLocator returns the wal.Options.NoteBatch that tells database where the log has the data of each command.
func MakeEntryLocator(database engine.Engine) func(wal.Position, []byte) {
	var entries []raft.Entry
	var located []engine.LoggedEntry
	return func(position wal.Position, payload []byte) {
		located = located[:0]
		for reader := codec.MakeReader(payload[min(batchHeaderSize, len(payload)):]); reader.GetRemaining() > 0; {
			shard, hasEntries := skipToEntries(&reader)
			if !hasEntries {
				continue
			}
			entries = raft.ReadEntries(&reader, entries)
			for index := range entries {
				if entry := &entries[index]; entry.Kind == raft.EntryNormal {
					offset, _ := codec.FindOffset(payload, entry.Data)
					located = append(located, engine.LoggedEntry{
						Shard: shard, Version: base.ComputeVersion(entry.Term, entry.Index),
						Offset: position.Offset + int64(offset), Data: entry.Data, Term: entry.Term,
					})
				}
			}
		}
		database.NoteEntries(position.Segment, located)
	}
}

// skipToEntries reads one record, except for the entries of a recordEntries.
func skipToEntries(reader *codec.Reader) (shard base.ShardID, hasEntries bool) {
	switch kind := recordKind(reader.ReadUint8()); kind {
	case recordNamed:
		_, _ = reader.ReadBytes(), reader.ReadBytes()
	case recordWitness:
		wire.ReadWitness(reader)
	case recordEntries:
		shard, hasEntries = base.ShardID(reader.ReadUvarint()), true
		raft.ReadEntryID(reader)
	default:
		reader.ReadUvarint()
		new(Replica).replayRecord(kind, reader)
	}
	return shard, hasEntries
}
