package kv

import (
	"errors"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// The archive is an index of the log (journal/archive-by-reference.md). Each entry has a record with its offset, which is
// the shard's archiveEnd before the record was added, the ID of the preceding entry, and a list that has the entry. The
// entry's data is the body of that record, so it stays in the log, and shares its bytes with the values that it wrote.
// A record of cluster version 1 or 2 lists several entries, and its key has the index of the last one.

// maxPointDeleteCount keeps frequent small trims from creating range tombstones, which slow every read.
const maxPointDeleteCount = 16

// maxArchiveBufferGrowth is the size at which the array of an ArchiveBuffer stops doubling.
const maxArchiveBufferGrowth = 2 << 20

// Archive keeps applied entries, which follow previous, for replicas that lag. It skips the entries that
// are not above ArchiveLast. If there is a gap after ArchiveLast, the archive restarts.
func (b *Batch) Archive(shard base.ShardID, previous raft.EntryID, entries []raft.Entry) error {
	handle, err := b.findHandle(shard)
	if handle.Fault != FaultNone { // The owner may not know yet that some of the entries were refused.
		appliedCount := max(handle.Applied.Index, previous.Index) - previous.Index
		entries = entries[:min(base.LogIndex(len(entries)), appliedCount)]
	}
	if err != nil || len(entries) == 0 {
		return err
	}
	first, last := entries[0].Index, entries[len(entries)-1].Index
	if first != previous.Index+1 || last != previous.Index+base.LogIndex(len(entries)) || last > handle.Applied.Index {
		return fmt.Errorf("shard=%d: cannot archive %d entries from index=%d to %d, with previous index=%d and applied index=%d",
			shard, len(entries), first, last, previous.Index, handle.Applied.Index)
	}
	if last <= handle.ArchiveLast {
		return nil
	}
	b.markChanged(handle)
	if handle.ArchiveLast == 0 || previous.Index > handle.ArchiveLast {
		b.discardArchive(handle)
		handle.ArchiveFirst = first
	} else if count := handle.ArchiveLast - previous.Index; count > 0 {
		previous, entries = entries[count-1].GetID(), entries[count:]
	}
	for _, entry := range entries {
		b.archiveEntry(handle, previous, entry)
		previous = entry.GetID()
	}
	return nil
}

func (b *Batch) archiveEntry(handle *shardHandle, previous raft.EntryID, entry raft.Entry) {
	b.key = schema.AppendIndexKey(b.key[:0], schema.KindArchive, handle.Shard, entry.Index)
	b.value = raft.AppendEntries(raft.AppendEntryID(codec.AppendUvarint(b.value[:0], handle.archiveEnd), previous), []raft.Entry{entry})
	headerSize := len(b.value)
	if entry.Kind == raft.EntryNormal { // The log locates only those.
		headerSize -= len(entry.Data)
	}
	b.writes.SetLogged(b.key, b.value[:headerSize], b.value[headerSize:], engine.Origin{Version: base.ComputeVersion(entry.Term, entry.Index)})
	handle.uncommittedOffsets = append(handle.uncommittedOffsets, handle.archiveEnd)
	handle.ArchiveLast = entry.Index
	handle.ArchiveSize += int64(len(b.value))
	handle.archiveEnd += int64(len(b.value))
}

func (b *Batch) discardArchive(handle *shardHandle) {
	b.deleteIndexRange(schema.KindArchive, handle.Shard, handle.ArchiveFirst, handle.ArchiveLast)
	handle.ArchiveFirst, handle.ArchiveLast, handle.ArchiveSize, handle.archiveEnd = 0, 0, 0, 0
	handle.uncommittedOffsets = nil
}

// deleteIndexRange deletes the keys from first to last. It does nothing if first is zero.
func (b *Batch) deleteIndexRange(kind schema.Kind, shard base.ShardID, first, last base.LogIndex) {
	if first == 0 {
		return
	}
	if last-first >= maxPointDeleteCount {
		b.writes.DeleteRange(schema.AppendIndexKey(nil, kind, shard, first), schema.AppendIndexKey(nil, kind, shard, last+1))
		return
	}
	for index := first; index <= last; index++ {
		b.key = schema.AppendIndexKey(b.key[:0], kind, shard, index)
		b.writes.Delete(b.key)
	}
}

// TrimArchive drops the archived entries, and the records for ReadEffect, up to and including through.
// The owner must call it as the retain index advances, even if the archive is empty. It is cheap and
// changes nothing when there is nothing to drop.
func (b *Batch) TrimArchive(shard base.ShardID, through base.LogIndex) error {
	handle, err := b.findHandle(shard)
	if err != nil {
		return err
	}
	b.trimNoEffectRecords(handle, through)
	if handle.ArchiveFirst == 0 || through < handle.ArchiveFirst {
		return nil
	}
	b.markChanged(handle)
	if through >= handle.ArchiveLast {
		b.discardArchive(handle)
		return nil
	}
	offset, err := b.findRecordOffset(handle, through+1)
	if errors.Is(err, disk.ErrReadFailed) { // A later call trims the archive, or a repair drops it.
		_ = b.store.damage.observeArchiveError(shard, through+1, err)
		return nil
	}
	if errors.Is(err, ErrCorrupt) { // The replica that needs this entry cannot use the later ones either.
		b.discardArchive(handle)
		return nil
	}
	if err != nil {
		return err
	}
	b.deleteIndexRange(schema.KindArchive, shard, handle.ArchiveFirst, through)
	handle.ArchiveFirst, handle.ArchiveSize = through+1, handle.archiveEnd-offset
	return nil
}

func (b *Batch) trimNoEffectRecords(handle *shardHandle, through base.LogIndex) {
	if handle.noEffectFirst != 0 && through >= handle.noEffectFirst {
		b.markChanged(handle)
		handle.effectsKnownAfter = min(through, handle.noEffectLast)
		b.deleteIndexRange(schema.KindNoEffect, handle.Shard, handle.noEffectFirst, handle.effectsKnownAfter)
		b.deleteInstalledParts(handle, handle.noEffectFirst, handle.effectsKnownAfter)
		handle.noEffectFirst = through + 1
		if through >= handle.noEffectLast {
			handle.noEffectFirst, handle.noEffectLast = 0, 0
		}
	}
}

// findRecordOffset returns the offset of the archive record that holds index.
func (b *Batch) findRecordOffset(handle *shardHandle, index base.LogIndex) (offset int64, err error) {
	if laterCount := int(handle.ArchiveLast - index); laterCount < len(handle.uncommittedOffsets) {
		return handle.uncommittedOffsets[len(handle.uncommittedOffsets)-1-laterCount], nil
	}
	found := false
	err = scanArchive(b.store.engine, handle.Shard, index, func(_, value []byte) (bool, error) {
		reader := codec.MakeReader(value)
		offset = int64(reader.ReadUvarint())
		found = reader.GetError() == nil
		return false, nil
	})
	if err == nil && !found {
		err = fmt.Errorf("%w: shard=%d: archived index=%d is missing", engine.ErrCorrupt, handle.Shard, index)
	}
	return offset, err
}

// scanArchive visits the archive records from the one that holds index.
func scanArchive(reader engine.Reader, shard base.ShardID, index base.LogIndex, visit func(key, value []byte) (bool, error)) error {
	start := schema.AppendIndexKey(nil, schema.KindArchive, shard, index)
	return engine.ScanValues(reader, start, schema.MakePrefixEnd(start[:schema.ShardPrefixSize]), visit)
}

// ReadArchive returns consecutive archived entries that start at from and follow previous. It stops with
// the entry whose data reaches maxBytes. It returns no entries if from is not archived, or if the shard
// does not exist. It is safe on any goroutine.
func (s *Store) ReadArchive(shard base.ShardID, from base.LogIndex, maxBytes int) (previous raft.EntryID, entries []raft.Entry, err error) {
	return s.ReadArchiveInto(&ArchiveBuffer{}, shard, from, maxBytes)
}

// ArchiveBuffer is the memory of entries that were read from the archive. The zero value is empty.
type ArchiveBuffer struct {
	data    []byte
	entries []raft.Entry
}

// Reset invalidates the entries that were read so far.
func (b *ArchiveBuffer) Reset() {
	clear(b.entries)
	b.data, b.entries = b.data[:0], b.entries[:0]
}

// copyRecord leaves earlier copies in their array when it needs a larger one.
func (b *ArchiveBuffer) copyRecord(value []byte) []byte {
	if cap(b.data)-len(b.data) < len(value) {
		b.data = make([]byte, 0, max(min(2*cap(b.data), maxArchiveBufferGrowth), len(value)))
	}
	b.data = append(b.data, value...)
	return slices.Clip(b.data[len(b.data)-len(value):])
}

// ReadArchiveInto is ReadArchive with entries that are valid until buffer is reset.
func (s *Store) ReadArchiveInto(
	buffer *ArchiveBuffer, shard base.ShardID, from base.LogIndex, maxBytes int,
) (previous raft.EntryID, entries []raft.Entry, err error) {
	if state, _ := s.GetShardState(shard); from < max(state.ArchiveFirst, 1) || from > state.ArchiveLast {
		return previous, nil, nil
	}
	size, firstIndex := 0, len(buffer.entries)
	var listed []raft.Entry
	err = scanArchive(s.engine, shard, from, func(key, value []byte) (bool, error) {
		reader := codec.MakeReader(buffer.copyRecord(value))
		reader.ReadUvarint()
		preceding := raft.ReadEntryID(&reader)
		if listed = raft.ReadEntries(&reader, listed); reader.Finish() != nil {
			return false, schema.MakeRecordError(key)
		}
		if preceding.Index >= from+base.LogIndex(len(entries)) {
			return false, nil // A concurrent TrimArchive removed from.
		}
		if len(entries) == 0 {
			previous = preceding
		}
		for _, entry := range listed {
			if entry.Index < from {
				previous = entry.GetID()
				continue
			}
			buffer.entries = append(buffer.entries, entry)
			entries = slices.Clip(buffer.entries[firstIndex:])
			if size += max(len(entry.Data), 1); size >= maxBytes {
				return false, nil
			}
		}
		return true, nil
	})
	s.archiveReadSize.Add(int64(size))
	return previous, entries, s.damage.observeArchiveError(shard, from+base.LogIndex(len(entries)), err)
}

// TakeArchiveReadSize returns the bytes of entry data that ReadArchive has returned since the last call.
func (s *Store) TakeArchiveReadSize() int64 { return s.archiveReadSize.Swap(0) }
