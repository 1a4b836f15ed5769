package node

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// compactLog frees the entries that are applied here and that every member holds.
func (r *replica) compactLog() { r.group.Compact(r.group.GetRetainIndex()) }

// retainEntries moves the applied entries that some member lacks from memory to the archive, and trims
// the archive to the same bound. It moves at most maxSize bytes, or one entry, and returns their size.
func (r *replica) retainEntries(maxSize int) (size int) {
	r.compactLog()
	first, applied := r.group.GetFirstIndex(), r.group.GetAppliedMeta().Index
	if retain := min(applied, r.group.GetRetainIndex()); retain > r.trimmedIndex {
		r.trimmedIndex = retain
		r.getApplyQueue().addUpdate(func(batch *kv.Batch) error { return batch.TrimArchive(r.shard, retain) })
	}
	if first > applied {
		return 0
	}
	previous := raft.EntryID{Index: first - 1}
	previous.Term, _ = r.group.GetEntryTerm(previous.Index)
	entries := r.group.GetEntries(first, applied, maxSize)
	r.getApplyQueue().addUpdate(func(batch *kv.Batch) error { return batch.Archive(r.shard, previous, entries) })
	r.group.Compact(entries[len(entries)-1].Index)
	for i := range entries {
		size += len(entries[i].Data)
	}
	return size
}

// limitArchive keeps the archive within Options.MaxArchiveSize. It runs once per checkpoint, after the
// checkpoint's entries are archived, so the archive exceeds the limit by at most that many.
func (n *Node) limitArchive() {
	var archives []archiveExtent
	for r := range n.iterateReplicas {
		if state, _ := n.store.GetShardState(r.shard); state.ArchiveFirst != 0 {
			archives = append(archives, archiveExtent{
				shard: r.shard, first: state.ArchiveFirst, last: state.ArchiveLast, size: state.ArchiveSize,
				isIncomplete: state.ArchiveFirst > r.group.GetRetainIndex()+1,
			})
		}
	}
	trimmedCount := 0
	n.archiveSize = shrinkArchives(archives, n.options.MaxArchiveSize, func(shard base.ShardID, through base.LogIndex) {
		trimmedCount++
		n.getApplyQueue(shard).addUpdate(func(batch *kv.Batch) error { return batch.TrimArchive(shard, through) })
	})
	if trimmedCount > 0 {
		n.logger.Warn("the archive is full, so lagging replicas of the trimmed shards need a snapshot",
			"max_archive_size", n.options.MaxArchiveSize, "trimmed_shard_count", trimmedCount)
	}
}

// archiveExtent describes the archive of one shard.
type archiveExtent struct {
	shard       base.ShardID
	first, last base.LogIndex
	size        int64
	// isIncomplete means that the member that is furthest behind needs a snapshot already.
	isIncomplete bool
}

// shrinkArchives trims archives until they fit in maxSize, and returns their estimated size afterwards.
//
// Each complete archive that it trims costs a snapshot, so it takes from incomplete archives first, and
// then from the largest. It drops only the older half, and spares small incomplete archives, because
// the entries that follow a snapshot in transfer must survive.
func shrinkArchives(archives []archiveExtent, maxSize int64, trim func(shard base.ShardID, through base.LogIndex)) (totalSize int64) {
	for _, archive := range archives {
		totalSize += archive.size
	}
	for totalSize > maxSize {
		sparedSize := maxSize / int64(8*len(archives))
		computeRank := func(archive archiveExtent) int64 {
			if archive.isIncomplete && archive.size > sparedSize {
				return totalSize + archive.size
			}
			return archive.size
		}
		victim := &archives[0]
		for i := range archives {
			if computeRank(archives[i]) > computeRank(*victim) {
				victim = &archives[i]
			}
		}
		entryCount := victim.last - victim.first + 1
		keptCount := entryCount / 2
		keptSize := int64(float64(victim.size) * float64(keptCount) / float64(entryCount))
		totalSize -= victim.size - keptSize
		victim.first, victim.size, victim.isIncomplete = victim.last-keptCount+1, keptSize, true
		trim(victim.shard, victim.first-1)
	}
	return totalSize
}
