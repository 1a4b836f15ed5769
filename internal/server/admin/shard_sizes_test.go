package admin

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
)

func TestSlowMeasurementResumesAndRepeatsOnlyAfterMaxSizeAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		measuredCount := 0
		cache := newShardSizeCache(func(ctx context.Context, shards []base.ShardID) ([]int64, error) {
			select {
			case <-ctx.Done():
				return nil, ctx.Err()
			case <-time.After(sizeTimeout * 2 / 3):
				measuredCount += len(shards)
				return make([]int64, len(shards)), nil
			}
		})
		var shards []base.ShardID
		for shard := range base.ShardID(2 * sizeTaskShardCount) {
			shards = append(shards, shard)
		}
		for _, expectedCount := range []int{sizeTaskShardCount, len(shards), len(shards)} {
			require.Len(t, cache.listSizes(t.Context(), shards), expectedCount)
			require.Equal(t, expectedCount, measuredCount)
		}
		time.Sleep(maxSizeAge)
		require.Len(t, cache.listSizes(t.Context(), shards), sizeTaskShardCount)
	})
}
