package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// A restore writes each request ID to at most maxCopiesPerRequest shards, unless all copies together are at most
// smallCopyCount.
const (
	maxCopiesPerRequest = 16
	smallCopyCount      = 50_000_000
)

// requestHoldInterval is below half of the 5.5 minutes after which a shard ends a period of its request IDs.
const requestHoldInterval = 2 * time.Minute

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
	scopes := newScopeCache(rewinds, prefix)
	for index := range records {
		record := &records[index]
		record.Scope = scopes.computeScope(record)
		record.IsImported = false // The target sets it from version.V4 on, and an earlier binary cannot decode it.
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
	records = slices.DeleteFunc(records, func(record command.RequestRecord) bool {
		return record.Scope.IsEqual(command.Scope{{Presence: command.PresenceRemoved}})
	})
	for _, target := range listTargetShards(shard, source.ShardCount, targetCount) {
		for _, batch := range r.makeRequestBatches(records, keyLists, target) {
			if _, err := r.nodes.importRequests(ctx, target, r.makeImportRequest(batch)); err != nil {
				return totals, err
			}
		}
	}
	return Totals{RequestCount: int64(len(records))}, nil
}

// makeRequestBatches encodes the records that the shard target needs, and then their key lists, which so expire last.
func (r *restorer) makeRequestBatches(records []command.RequestRecord, keyLists []command.Rewind, target int) (batches [][]*adminpb.Request) {
	size, extraKeys := maxBatchSize, r.plans[target].listExtraKeys()
	for _, record := range records {
		if !canShareKey(record.Origins, target, len(r.plans)) {
			continue
		}
		record.Scope = extraKeys.ComputeScope(&record, nil)
		if size >= maxBatchSize || len(batches[len(batches)-1]) == maxBatchItemCount {
			batches, size = append(batches, nil), 0
		}
		request := adminpb.EncodeRequest(record).Request
		batches[len(batches)-1] = append(batches[len(batches)-1], request)
		size += record.GetSize() + len(request.Annotation)
	}
	for _, list := range keyLists {
		if !list.IsInverted || r.nodes.Version >= version.V4 { // Without a list, its request IDs have command.PresenceUnknown.
			batches = append(batches, encodeRewinds(list))
		}
	}
	return batches
}

func (r *restorer) makeImportRequest(requests []*adminpb.Request) *adminpb.ImportRequestsRequest {
	return &adminpb.ImportRequestsRequest{StartEpoch: uint64(r.replaced.Epoch), Requests: requests}
}

// holdRequests keeps the shards from forgetting request IDs until the call of releaseHold. A shard that misses too many
// renewals refuses the import of request IDs.
func (r *restorer) holdRequests(ctx context.Context) (releaseHold func()) {
	ctx, cancel := context.WithCancel(ctx)
	options := Options{Concurrency: minPrepareConcurrency}
	var renewal sync.WaitGroup
	renewal.Go(func() {
		for ticks := time.Tick(requestHoldInterval); ctx.Err() == nil; {
			select {
			case <-ctx.Done():
			case <-ticks:
				_, _ = options.runShards(ctx, "", len(r.plans), func(ctx context.Context, shard int) (Totals, error) {
					_, _ = r.nodes.importRequests(ctx, shard, r.makeImportRequest(nil))
					return Totals{}, nil
				})
			}
		}
	})
	return func() {
		cancel()
		renewal.Wait()
	}
}

// importRequests commits request in a shard of the cluster. It sets request.Target.
func (f *nodeCaller) importRequests(
	ctx context.Context, shard int, request *adminpb.ImportRequestsRequest,
) (response *adminpb.ImportRequestsResponse, err error) {
	err = f.callLeader(ctx, shard, func(attempt *nodeAttempt) (err error) {
		request.Target = attempt.target
		response, err = attempt.client.ImportRequests(attempt.ctx, request)
		return err
	})
	f.observeStateID(response.GetStateId())
	return response, err
}

func encodeRewinds(rewinds ...command.Rewind) (requests []*adminpb.Request) {
	for _, rewind := range rewinds {
		item := adminpb.EncodeRequest(command.RequestRecord{Result: command.Result{Status: command.StatusApplied}, Rewind: &rewind})
		requests = append(requests, item.Request)
	}
	return requests
}

// makeRequestID returns a new request ID for a write of a restore or a revert.
func makeRequestID() []byte { return command.MakeRewindRequestID(rand.Text()) }
