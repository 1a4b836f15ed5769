package node

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
)

func TestShrinkArchivesTrimsFewestCompleteArchives(t *testing.T) {
	archives := []archiveExtent{
		{shard: 0, first: 1, last: 100, size: 1000},
		{shard: 1, first: 1, last: 100, size: 4000},
		{shard: 2, first: 101, last: 200, size: 800, isIncomplete: true},
		{shard: 3, first: 1, last: 100, size: 1000},
	}
	trimmed := map[base.ShardID]base.LogIndex{}
	totalSize := shrinkArchives(archives, 3200, func(shard base.ShardID, through base.LogIndex) { trimmed[shard] = through })
	require.Equal(t, map[base.ShardID]base.LogIndex{1: 75, 2: 188}, trimmed)
	require.EqualValues(t, 3096, totalSize)
}

func TestShrinkArchivesMeetsLimit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		archives := make([]archiveExtent, rapid.IntRange(0, 20).Draw(t, "shardCount"))
		var initialSize int64
		for i := range archives {
			archives[i] = archiveExtent{
				shard: base.ShardID(i), first: 5, last: base.LogIndex(rapid.IntRange(5, 1000).Draw(t, "last")),
				size: rapid.Int64Range(1, 1<<30).Draw(t, "size"), isIncomplete: rapid.Bool().Draw(t, "isIncomplete"),
			}
			initialSize += archives[i].size
		}
		maxSize := rapid.Int64Range(0, 1<<32).Draw(t, "maxSize")
		totalSize := shrinkArchives(archives, maxSize, func(shard base.ShardID, through base.LogIndex) {
			require.Greater(t, initialSize, maxSize)
			require.LessOrEqual(t, through, archives[shard].last)
		})
		require.LessOrEqual(t, totalSize, maxSize)
	})
}
