package kv

import (
	"errors"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// The archive has the applied entries that a lagging replica lacks, in runs (see archiveRun, and journal/design/ranges.md).

// ArchiveLayout says where the archive has the data of entries.
type ArchiveLayout uint8

const (
	// ArchiveInLog leaves the data in the write-ahead log, where it shares its bytes with the values that it wrote. That
	// needs no space, but a read for each entry that is not next to its predecessor there.
	ArchiveInLog ArchiveLayout = iota
	// ArchiveSequential copies the data to a file in which the entries of a run are adjacent. It needs version.V5, and is
	// ArchiveInLog before that.
	ArchiveSequential
)

// runCostDivisor is how much cheaper an entry is for the write buffer as a part of a run.
const runCostDivisor = 8

// GetArchiveCostDivisor returns the ratio of the size of entries to the cost of Batch.Archive, in bytes of applied entries.
func (s *Store) GetArchiveCostDivisor() int {
	if s.hasVersion5.Load() {
		return runCostDivisor
	}
	return 1
}

// maxPointDeleteCount keeps frequent small trims from creating range tombstones, which slow every read.
const maxPointDeleteCount = 16

// Archive keeps applied entries, which follow previous, for replicas that lag. It skips the entries that
// are not above ArchiveLast. If there is a gap after ArchiveLast, the archive restarts. It retains the data of entries
// until the next Store.Flush.
func (b *Batch) Archive(shard base.ShardID, previous raft.EntryID, entries []raft.Entry, layout ArchiveLayout) error {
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
	handle.uncommittedOffsets = slices.Grow(handle.uncommittedOffsets, len(entries))
	for len(entries) > 0 {
		count := 1
		if b.store.hasVersion5.Load() {
			count = b.archiveRun(handle, previous, entries, layout)
		} else {
			b.archiveEntry(handle, previous, entries[0])
		}
		previous, entries = entries[count-1].GetID(), entries[count:]
	}
	return nil
}

// archiveRun writes one record, and returns the number of its entries.
func (b *Batch) archiveRun(handle *shardHandle, previous raft.EntryID, entries []raft.Entry, layout ArchiveLayout) (count int) {
	b.run.offset, b.run.previous = handle.archiveEnd, previous
	bodies := b.run.replaceEntries(entries, layout)
	for position := range b.run.entries {
		handle.addArchivedEntry(entries[position].Index, b.run.getDataSize(position)+runEntryOverhead)
	}
	b.key, b.value = schema.AppendIndexKey(b.key[:0], schema.KindArchive, handle.Shard, handle.ArchiveLast), b.run.appendTo(b.value[:0])
	b.writes.SetList(b.key, b.value, bodies)
	return len(b.run.entries)
}

// archiveEntry writes a record that the binaries of cluster version 4 can read.
func (b *Batch) archiveEntry(handle *shardHandle, previous raft.EntryID, entry raft.Entry) {
	b.key = schema.AppendIndexKey(b.key[:0], schema.KindArchive, handle.Shard, entry.Index)
	b.value = (&archiveRun{offset: handle.archiveEnd, previous: previous, entries: []raft.Entry{entry}}).appendTo(b.value[:0])
	headerSize := len(b.value)
	if entry.Kind == raft.EntryNormal { // The log locates only those.
		headerSize -= len(entry.Data)
	}
	b.writes.SetLogged(b.key, b.value[:headerSize], b.value[headerSize:], engine.Origin{Version: base.ComputeVersion(entry.Term, entry.Index)})
	handle.addArchivedEntry(entry.Index, len(b.value))
}

func (h *shardHandle) addArchivedEntry(index base.LogIndex, size int) {
	h.uncommittedOffsets = append(h.uncommittedOffsets, h.archiveEnd)
	h.ArchiveLast, h.ArchiveSize, h.archiveEnd = index, h.ArchiveSize+int64(size), h.archiveEnd+int64(size)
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
	offset, err := b.findEntryOffset(handle, through+1)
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

// findEntryOffset returns the offset of the archived entry with index.
func (b *Batch) findEntryOffset(handle *shardHandle, index base.LogIndex) (offset int64, err error) {
	if laterCount := int(handle.ArchiveLast - index); laterCount < len(handle.uncommittedOffsets) {
		return handle.uncommittedOffsets[len(handle.uncommittedOffsets)-1-laterCount], nil
	}
	found := false
	err = scanArchive(b.store.engine, handle.Shard, index, func(cursor engine.Cursor) (bool, error) {
		var run archiveRun
		err := run.readRecord(cursor)
		offset, found = run.computeOffset(index), err == nil
		return false, err
	})
	if err == nil && !found {
		err = fmt.Errorf("%w: shard=%d: archived index=%d is missing", engine.ErrCorrupt, handle.Shard, index)
	}
	return offset, err
}
