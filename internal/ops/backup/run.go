package backup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/ops/retry"
)

const (
	minRetryDelay = 50 * time.Millisecond
	// minEntryConcurrency is the number of shards in progress if each only waits for one small entry, or for an election.
	minEntryConcurrency = 64
)

// Options configures Create, Verify, Restore and Revert.
type Options struct {
	// Concurrency is the number of shard files in progress, at least 1.
	Concurrency int
	// BytesPerSecond limits the keys and values that are read from or written to the cluster. Zero means no limit.
	BytesPerSecond int64
	// RetryTimeout is how long a shard may stay unavailable before the operation fails.
	RetryTimeout time.Duration
	// ReportProgress, if not nil, is called after each shard file, on one goroutine at a time.
	ReportProgress func(Progress)
	// ReportWarning, if not nil, takes a failure that does not affect the result.
	ReportWarning func(error)
}

// Progress counts the finished shards of one phase, such as copied or restored.
type Progress struct {
	Phase                     string
	FinishedCount, ShardCount int
	Totals
}

// shardFunc processes one shard, and returns the totals of what it has processed.
type shardFunc func(ctx context.Context, shard int) (Totals, error)

func canHoldPrefix(shard, shardCount int, prefix []byte) bool {
	_, hasTag := topology.FindTag(prefix)
	return !hasTag || shard == int(topology.ComputeShard(prefix, shardCount))
}

// restrictToPrefix returns a function that calls run only for the shards that can hold a key with prefix.
func restrictToPrefix(prefix []byte, shardCount int, run shardFunc) shardFunc {
	return func(ctx context.Context, shard int) (Totals, error) {
		if !canHoldPrefix(shard, shardCount, prefix) {
			return Totals{}, nil
		}
		return run(ctx, shard)
	}
}

// runShards returns the sum of the results of run for each shard. It stops at the first error.
// An empty phase reports no progress.
func (o *Options) runShards(ctx context.Context, phase string, shardCount int, run shardFunc) (Totals, error) {
	shards := make([]int, shardCount)
	for shard := range shards {
		shards[shard] = shard
	}
	return o.runListedShards(ctx, phase, shards, run)
}

// runListedShards is runShards for some of the shards.
func (o *Options) runListedShards(ctx context.Context, phase string, shards []int, run shardFunc) (Totals, error) {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(o.Concurrency)
	var mutex sync.Mutex
	progress := Progress{Phase: phase, ShardCount: len(shards)}
	// Consecutive shards share their nodes, so that order would put the whole load on two of them.
	// The seed is fixed, so that a simulation replays.
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(len(shards)) {
		shard := shards[index]
		if groupContext.Err() != nil {
			break
		}
		group.Go(func() error {
			totals, err := run(groupContext, shard)
			if err != nil {
				return fmt.Errorf("shard=%d: %w", shard, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			progress.FinishedCount++
			if progress.add(totals); o.ReportProgress != nil && phase != "" {
				o.ReportProgress(progress)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return Totals{}, err
	}
	return progress.Totals, ctx.Err()
}

// makeEntryOptions returns a copy of o with at least minEntryConcurrency.
func (o *Options) makeEntryOptions() *Options {
	options := *o
	options.Concurrency = max(o.Concurrency, minEntryConcurrency)
	return &options
}

func (o *Options) makeLimiter() *rate.Limiter {
	if o.BytesPerSecond == 0 {
		return rate.NewLimiter(rate.Inf, 0)
	}
	return rate.NewLimiter(rate.Limit(o.BytesPerSecond), command.MaxRequestSize)
}

// retryAttempts repeats attempt while it fails with a retryable error, for RetryTimeout from the first failure.
func (o *Options) retryAttempts(ctx context.Context, attempt func() (isRetryable bool, err error)) error {
	return retry.RunAttempts(ctx, o.RetryTimeout, attempt)
}
