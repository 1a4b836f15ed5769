package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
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
	divisor := computeCommonDivisor(sourceCount, targetCount)
	for shard := sourceShard % divisor; shard < targetCount; shard += divisor {
		shards = append(shards, shard)
	}
	return shards
}

func computeCommonDivisor(a, b int) int {
	return int(new(big.Int).GCD(nil, nil, big.NewInt(int64(a)), big.NewInt(int64(b))).Int64())
}

func checkRequestCopies(m *Summary, targetCount int) error {
	copyCount := len(listTargetShards(0, m.ShardCount, targetCount))
	if copyCount <= maxCopiesPerRequest || m.RequestCount <= smallCopyCount/int64(copyCount) {
		return nil
	}
	return fmt.Errorf("%w: from shard count=%d to %d, each of %d request IDs needs %d copies, expected at most %d",
		ErrTooManyRequestCopies, m.ShardCount, targetCount, m.RequestCount, copyCount, maxCopiesPerRequest)
}

// convertRequests returns the request IDs among the records of source, and the key lists that they refer to. The epochs of
// the backup's rewinds mean nothing in the target, so their effect on each ID becomes its command.Scope. It modifies records.
func convertRequests(
	records []command.RequestRecord, prefix []byte, source command.Origin, targetCount int,
) ([]command.RequestRecord, []command.Rewind) {
	rewinds := command.CollectRewinds(records)
	records = slices.DeleteFunc(records, func(record command.RequestRecord) bool { return record.Rewind != nil })
	mergesShards := targetCount%source.ShardCount != 0 // Otherwise the target shard implies source.
	for index := range records {
		record := &records[index]
		record.Scope = rewinds.ComputeScope(record, prefix)
		if mergesShards && record.Result.Status == command.StatusApplied && !slices.Contains(record.Origins, source) {
			record.Origins = append(slices.Clip(record.Origins), source)
		}
	}
	return records, rewinds.SelectKeyLists(records)
}

// canShareKey reports whether a key of origins can belong to shard of shardCount.
func canShareKey(origins []command.Origin, shard, shardCount int) bool {
	return !slices.ContainsFunc(origins, func(origin command.Origin) bool {
		return (shard-int(origin.Shard))%computeCommonDivisor(origin.ShardCount, shardCount) != 0
	})
}

// restoreRequests imports the request IDs of one shard of the backup.
func (r *restorer) restoreRequests(ctx context.Context, shard int) (totals Totals, err error) {
	records, err := r.chain.listRequests(shard)
	if err != nil {
		return totals, err
	}
	source, targetCount := command.Origin{Shard: base.ShardID(shard), ShardCount: r.report.ShardCount}, r.target.GetShardCount()
	records, keyLists := convertRequests(records, r.Prefix, source, targetCount)
	batches, size, origins := [][]*adminpb.Request{}, maxBatchSize, map[*adminpb.Request][]command.Origin{}
	for index := range records {
		record := &records[index]
		if record.Scope.IsEqual(command.Scope{{Presence: command.PresenceRemoved}}) {
			continue
		}
		if size >= maxBatchSize || len(batches[len(batches)-1]) == maxBatchItemCount {
			batches, size = append(batches, nil), 0
		}
		request := adminpb.EncodeRequest(*record).Request
		batches[len(batches)-1], origins[request] = append(batches[len(batches)-1], request), record.Origins
		size += record.GetSize() + len(request.Annotation)
		totals.RequestCount++
	}
	for _, list := range keyLists { // They come last, so that they expire last.
		batches = append(batches, encodeRewind(list))
	}
	for _, batch := range batches {
		for _, target := range listTargetShards(shard, source.ShardCount, targetCount) {
			selected := slices.DeleteFunc(slices.Clone(batch), func(request *adminpb.Request) bool {
				return !canShareKey(origins[request], target, targetCount)
			})
			if len(selected) == 0 {
				continue
			}
			if err := r.nodes.importRequests(ctx, target, r.minTerm, selected); err != nil {
				return totals, err
			}
		}
	}
	return totals, nil
}

// importRequests commits requests in a shard of the cluster, in a term of at least minTerm.
func (f *nodeCaller) importRequests(ctx context.Context, shard int, minTerm uint32, requests []*adminpb.Request) error {
	return f.callLeader(ctx, shard, func(attempt *nodeAttempt) error {
		_, err := attempt.client.ImportRequests(attempt.ctx,
			&adminpb.ImportRequestsRequest{Target: attempt.target, MinTerm: minTerm, Requests: requests})
		return err
	})
}

// importRewind is importRequests for rewind.
func (f *nodeCaller) importRewind(ctx context.Context, shard int, minTerm uint32, rewind command.Rewind) error {
	return f.importRequests(ctx, shard, minTerm, encodeRewind(rewind))
}

func encodeRewind(rewind command.Rewind) []*adminpb.Request {
	item := adminpb.EncodeRequest(command.RequestRecord{Result: command.Result{Status: command.StatusApplied}, Rewind: &rewind})
	return []*adminpb.Request{item.Request}
}

// makeRequestID returns a new request ID for a write of a restore or a revert.
func makeRequestID() []byte { return command.MakeRewindRequestID(rand.Text()) }
