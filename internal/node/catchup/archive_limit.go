package catchup

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
)

// ArchiveExtent describes the archive of one shard, which is not empty.
type ArchiveExtent struct {
	Shard       base.ShardID
	First, Last base.LogIndex
	Size        int64
	// IsIncomplete means that the member that is furthest behind needs an image already.
	IsIncomplete bool
}

// TrimFunc drops the archived entries of shard up to and including through.
type TrimFunc func(shard base.ShardID, through base.LogIndex)

// LimitArchives trims archives until they fit in maxSize, and returns their estimated size afterwards. The entries
// that are pinned for running transfers are neither trimmed nor counted towards maxSize. unflushedSize bounds the
// data that the size estimate of an image omits.
func (m *Manager) LimitArchives(archives []ArchiveExtent, maxSize, unflushedSize int64, trim TrimFunc) int64 {
	var pinnedSize int64
	unpinned := make([]ArchiveExtent, 0, len(archives))
	for _, archive := range archives {
		prefix := m.server.excludePinnedEntries(archive, unflushedSize)
		pinnedSize += archive.Size - prefix.Size
		if prefix.First <= prefix.Last {
			unpinned = append(unpinned, prefix)
		}
	}
	return pinnedSize + shrinkArchives(unpinned, maxSize, trim)
}

// shrinkArchives trims archives until they fit in maxSize, and returns their estimated size afterwards.
//
// Each complete archive that it trims costs an image, so it takes from incomplete archives first, and
// then from the largest. It drops only the older half, and spares small incomplete archives, because
// a member that is less far behind may still use the newer entries.
func shrinkArchives(archives []ArchiveExtent, maxSize int64, trim TrimFunc) (totalSize int64) {
	for _, archive := range archives {
		totalSize += archive.Size
	}
	original := slices.Clone(archives)
	for totalSize > maxSize {
		sparedSize := maxSize / int64(8*len(archives))
		computeRank := func(archive ArchiveExtent) int64 {
			if archive.IsIncomplete && archive.Size > sparedSize {
				return totalSize + archive.Size
			}
			return archive.Size
		}
		victim := &archives[0]
		for i := range archives {
			if computeRank(archives[i]) > computeRank(*victim) {
				victim = &archives[i]
			}
		}
		entryCount := victim.Last - victim.First + 1
		keptCount := entryCount / 2
		keptSize := int64(float64(victim.Size) * float64(keptCount) / float64(entryCount))
		totalSize -= victim.Size - keptSize
		victim.First, victim.Size, victim.IsIncomplete = victim.Last-keptCount+1, keptSize, true
	}
	// A partial trim reads the archive on the apply queue, so each shard gets only its last one.
	for i, archive := range archives {
		if archive.First != original[i].First {
			trim(archive.Shard, archive.First-1)
		}
	}
	return totalSize
}
