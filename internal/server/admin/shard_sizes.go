package admin

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
)

const (
	// maxSizeAge bounds the work that any number of callers can cause.
	maxSizeAge = time.Minute
	// sizeTimeout is how long one call measures. The next call continues with the remaining shards.
	sizeTimeout = time.Second
	// sizeTaskShardCount bounds the time for which a read of a snapshot waits for its worker.
	sizeTaskShardCount = 128
)

type measuredSize struct {
	size       int64
	measuredAt time.Time
}

// shardSizeCache measures shards only on demand. It is safe for concurrent use.
type shardSizeCache struct {
	estimateSizes func(context.Context, []base.ShardID) ([]int64, error)
	lock          *semaphore.Weighted // Guards sizes.
	sizes         map[base.ShardID]measuredSize
}

func newShardSizeCache(estimateSizes func(context.Context, []base.ShardID) ([]int64, error)) *shardSizeCache {
	return &shardSizeCache{
		estimateSizes: estimateSizes, lock: semaphore.NewWeighted(1), sizes: map[base.ShardID]measuredSize{},
	}
}

// listSizes omits those of shards that it cannot measure within sizeTimeout.
func (c *shardSizeCache) listSizes(ctx context.Context, shards []base.ShardID) (listed []*twinkvv1.ShardSize) {
	ctx, cancel := context.WithTimeout(ctx, sizeTimeout)
	defer cancel()
	if c.lock.Acquire(ctx, 1) != nil {
		return nil
	}
	defer c.lock.Release(1)
	now := time.Now()
	isCached := func(shard base.ShardID) bool { return now.Sub(c.sizes[shard].measuredAt) < maxSizeAge }
	for chunk := range slices.Chunk(slices.DeleteFunc(slices.Clone(shards), isCached), sizeTaskShardCount) {
		sizes, err := c.estimateSizes(ctx, chunk)
		if err != nil {
			break
		}
		for index, shard := range chunk {
			c.sizes[shard] = measuredSize{sizes[index], now}
		}
	}
	for _, shard := range shards {
		if isCached(shard) {
			listed = append(listed, &twinkvv1.ShardSize{Shard: uint32(shard), SizeBytes: c.sizes[shard].size})
		}
	}
	return listed
}
