package kv

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// maxArchiveBufferGrowth is the size at which the array of an ArchiveBuffer stops doubling.
const maxArchiveBufferGrowth = 2 << 20

// ArchiveRange is consecutive archived entries.
type ArchiveRange struct {
	Previous raft.EntryID
	Entries  []raft.Entry
	// NextEpoch is that of the archived entry after Entries, or zero if that is unknown.
	NextEpoch base.Epoch
}

// ArchiveBuffer is the memory of entries that were read from the archive. The zero value is empty.
type ArchiveBuffer struct {
	data    []byte
	entries []raft.Entry
	run     archiveRun
}

// Reset invalidates the entries that were read so far.
func (b *ArchiveBuffer) Reset() {
	clear(b.entries)
	b.data, b.entries = b.data[:0], b.entries[:0]
}

// reserveData leaves earlier data in its array when it needs a larger one.
func (b *ArchiveBuffer) reserveData(size int) {
	if cap(b.data)-len(b.data) < size {
		b.data = make([]byte, 0, max(min(2*cap(b.data), maxArchiveBufferGrowth), size))
	}
}

// appendEntries adds the entries of b.run from position start to end. After an error it has added those before the damage.
func (b *ArchiveBuffer) appendEntries(cursor engine.Cursor, start, end, dataSize int) (err error) {
	b.reserveData(dataSize)
	offset := len(b.data)
	b.data, err = cursor.ReadBodies(b.data, b.run.countBodies(start), b.run.countBodies(end))
	bodies := b.data[offset:]
	for position := start; position < end; position++ {
		entry, size := b.run.entries[position], b.run.getBodySize(position)
		switch {
		case size > len(bodies):
			return cmp.Or(err, schema.MakeRecordError(cursor.GetKey()))
		case size > 0:
			entry.Data, bodies = bodies[:size:size], bodies[size:]
		case len(entry.Data) > 0:
			b.data = append(b.data, entry.Data...)
			entry.Data = slices.Clip(b.data[len(b.data)-len(entry.Data):])
		}
		b.entries = append(b.entries, entry)
	}
	return err
}

// scanArchive visits the archive records from the one that holds index.
func scanArchive(reader engine.Reader, shard base.ShardID, index base.LogIndex, visit func(engine.Cursor) (bool, error)) error {
	start := schema.AppendIndexKey(nil, schema.KindArchive, shard, index)
	return engine.ScanUntilError(reader, start, schema.MakePrefixEnd(start[:schema.ShardPrefixSize]), visit)
}

// ReadArchive returns consecutive archived entries that start at from and follow previous. It stops with
// the entry whose data reaches maxBytes. It returns no entries if from is not archived, or if the shard
// does not exist. With an error it returns the entries before the damage. It is safe on any goroutine.
func (s *Store) ReadArchive(shard base.ShardID, from base.LogIndex, maxBytes int) (previous raft.EntryID, entries []raft.Entry, err error) {
	found, err := s.ReadArchiveRange(&ArchiveBuffer{}, shard, from, maxBytes)
	return found.Previous, found.Entries, err
}

// ReadArchiveRange is ReadArchive with entries that are valid until buffer is reset.
func (s *Store) ReadArchiveRange(buffer *ArchiveBuffer, shard base.ShardID, from base.LogIndex, maxBytes int) (found ArchiveRange, err error) {
	if state, _ := s.GetShardState(shard); from < max(state.ArchiveFirst, 1) || from > state.ArchiveLast {
		return found, nil
	}
	size, firstPosition, run := 0, len(buffer.entries), &buffer.run
	maxBytes, isComplete := max(maxBytes, 1), false
	err = scanArchive(s.engine, shard, from, func(cursor engine.Cursor) (bool, error) {
		next := from + base.LogIndex(len(found.Entries))
		if err := run.readRecord(cursor); err != nil || run.previous.Index >= next { // A concurrent TrimArchive may remove from.
			return false, err
		}
		start := min(int(next-run.previous.Index-1), len(run.entries))
		if next == from {
			if found.Previous = run.previous; start > 0 {
				found.Previous = run.entries[start-1].GetID()
			}
		}
		end, previousSize := start, size
		for ; end < len(run.entries) && size < maxBytes; end++ {
			size += max(run.getDataSize(end), 1)
		}
		err := buffer.appendEntries(cursor, start, end, size-previousSize)
		found.Entries = slices.Clip(buffer.entries[firstPosition:])
		if isComplete = err == nil && size >= maxBytes; isComplete && end < len(run.entries) {
			found.NextEpoch = run.entries[end].Epoch
		}
		return end == len(run.entries), err
	})
	s.archiveReadSize.Add(int64(size))
	if err = s.damage.observeArchiveError(shard, from+base.LogIndex(len(found.Entries)), err); isComplete {
		return found, nil // The scan has continued only for NextEpoch.
	}
	return found, err
}

// TakeArchiveReadSize returns the bytes of entry data that ReadArchive has returned since the last call.
func (s *Store) TakeArchiveReadSize() int64 { return s.archiveReadSize.Swap(0) }
