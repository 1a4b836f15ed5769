package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
)

func TestShrinkArchivesTrimsFewestCompleteArchives(t *testing.T) {
	archives := []ArchiveExtent{
		{Shard: 0, First: 1, Last: 100, Size: 1000},
		{Shard: 1, First: 1, Last: 100, Size: 4000},
		{Shard: 2, First: 101, Last: 200, Size: 800, IsIncomplete: true},
		{Shard: 3, First: 1, Last: 100, Size: 1000},
	}
	trimmed := map[base.ShardID]base.LogIndex{}
	totalSize := shrinkArchives(archives, 3200, func(shard base.ShardID, through base.LogIndex) { trimmed[shard] = through })
	require.Equal(t, map[base.ShardID]base.LogIndex{1: 75, 2: 188}, trimmed)
	require.EqualValues(t, 3096, totalSize)
}

func TestShrinkArchivesMeetsLimit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		archives := make([]ArchiveExtent, rapid.IntRange(0, 20).Draw(t, "shardCount"))
		var initialSize int64
		for i := range archives {
			archives[i] = ArchiveExtent{
				Shard: base.ShardID(i), First: 5, Last: base.LogIndex(rapid.IntRange(5, 1000).Draw(t, "last")),
				Size: rapid.Int64Range(1, 1<<30).Draw(t, "size"), IsIncomplete: rapid.Bool().Draw(t, "isIncomplete"),
			}
			initialSize += archives[i].Size
		}
		maxSize := rapid.Int64Range(0, 1<<32).Draw(t, "maxSize")
		isTrimmed := map[base.ShardID]bool{}
		totalSize := shrinkArchives(archives, maxSize, func(shard base.ShardID, through base.LogIndex) {
			require.False(t, isTrimmed[shard], "shard=%d is trimmed twice", shard)
			isTrimmed[shard] = true
			require.Greater(t, initialSize, maxSize)
			require.LessOrEqual(t, through, archives[shard].Last)
		})
		require.LessOrEqual(t, totalSize, maxSize)
	})
}
