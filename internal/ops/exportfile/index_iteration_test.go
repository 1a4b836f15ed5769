package exportfile

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStrideYieldsEachShardOnce(t *testing.T) {
	for _, shardCount := range []int{1, shardStride, shardStride + 1, 1000} {
		index := NewIndex(Origin{}, shardCount)
		for shard := range index.runsByShard {
			index.runsByShard[shard] = []*sortedRun{{offset: int64(shard)}}
		}
		require.ElementsMatch(t, index.runsByShard, slices.Collect(index.iterateShardsByStride), "shardCount=%d", shardCount)
	}
}
