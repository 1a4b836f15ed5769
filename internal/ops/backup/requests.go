package backup

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/puvela/twinkv/internal/server/adminpb"
)

// A restore writes each request ID to at most maxCopiesPerRequest shards, unless all copies together are at most
// smallCopyCount.
const (
	maxCopiesPerRequest = 16
	smallCopyCount      = 50_000_000
)

// ErrTooManyRequestCopies refuses a target shard count that would multiply the request IDs excessively.
var ErrTooManyRequestCopies = errors.New("the request IDs do not fit the target's shard count")

// listTargetShards returns the shards of the target cluster that can hold a key of sourceShard. The record of a
// request ID has no key, so it goes to all of them. A shard is a key's hash modulo the shard count, so the two
// shards of a key are congruent modulo the greatest common divisor of the counts.
func listTargetShards(sourceShard, sourceCount, targetCount int) (shards []int) {
	divisor := int(new(big.Int).GCD(nil, nil, big.NewInt(int64(sourceCount)), big.NewInt(int64(targetCount))).Int64())
	for shard := sourceShard % divisor; shard < targetCount; shard += divisor {
		shards = append(shards, shard)
	}
	return shards
}

func checkRequestCopies(m *Summary, targetCount int) error {
	copyCount := len(listTargetShards(0, m.ShardCount, targetCount))
	if copyCount <= maxCopiesPerRequest || m.RequestCount <= smallCopyCount/int64(copyCount) {
		return nil
	}
	return fmt.Errorf("%w: from shard count=%d to %d, each of %d request IDs needs %d copies, expected at most %d",
		ErrTooManyRequestCopies, m.ShardCount, targetCount, m.RequestCount, copyCount, maxCopiesPerRequest)
}

// restoreRequests imports the request IDs of one shard of the backup.
func (r *restorer) restoreRequests(ctx context.Context, shard int) (Totals, error) {
	requests, err := r.chain.listRequests(shard)
	if err != nil {
		return Totals{}, err
	}
	for batch := range slices.Chunk(requests, maxBatchItemCount) {
		for _, target := range listTargetShards(shard, r.summary.ShardCount, r.target.GetShardCount()) {
			if err := r.importRequests(ctx, target, batch); err != nil {
				return Totals{}, err
			}
		}
	}
	return Totals{RequestCount: int64(len(requests))}, nil
}

// importRequests commits requests, which may be empty, in a shard of the target and in a term of at least minTerm.
func (r *restorer) importRequests(ctx context.Context, shard int, requests []*adminpb.Request) error {
	return r.nodes.callLeader(ctx, shard, func(attempt *nodeAttempt) error {
		_, err := attempt.client.ImportRequests(attempt.ctx,
			&adminpb.ImportRequestsRequest{Target: attempt.target, MinTerm: r.minTerm, Requests: requests})
		return err
	})
}
