package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/transaction"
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
	scopes := newScopeCache(rewinds, prefix)
	for index := range records {
		record := &records[index]
		record.Scope = scopes.computeScope(record)
		record.PastEpochs, record.ReappliedVersion = "", 0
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

// stageRequests adds the request IDs of one shard of the backup, and their key lists, to the jobs of the target.
func (r *restorer) stageRequests(ctx context.Context, stager *partStager, shard int) error {
	records, err := r.chain.listRequests(shard)
	if err != nil {
		return err
	}
	source, targetCount := command.Origin{Shard: base.ShardID(shard), ShardCount: r.report.ShardCount}, len(r.plans)
	records, keyLists := convertRequests(records, r.Prefix, source, targetCount)
	records = slices.DeleteFunc(records, func(record command.RequestRecord) bool {
		return record.Scope.IsEqual(command.Scope{{Presence: command.PresenceRemoved}})
	})
	if _, isInOneShard := topology.FindTag(r.Prefix); isInOneShard && stager.hasMultiTagKeys && targetCount != source.ShardCount {
		records = appendReceipts(records)
	}
	for _, target := range r.job.selectShards(listTargetShards(shard, source.ShardCount, targetCount)) {
		for _, record := range r.selectRequests(records, target) {
			if err := stager.addRequest(ctx, target, record); err != nil {
				return err
			}
		}
		for _, list := range keyLists {
			if err := stager.addRewinds(ctx, target, list); err != nil {
				return err
			}
		}
	}
	return nil
}

// appendReceipts adds a receipt for each success among records. The shard that has stored a transaction's request ID may not be its
// home in the target, and a restore of one tag tells that home nothing.
func appendReceipts(records []command.RequestRecord) []command.RequestRecord {
	for _, record := range records {
		if receiptID := transaction.MakeReceiptID(record.Fingerprint); record.Result.Status == command.StatusApplied && !bytes.Equal(record.RequestID, receiptID) {
			record.RequestID, record.Result = receiptID, command.Result{Status: command.StatusApplied, Version: record.Result.Version}
			records = append(records, record)
		}
	}
	return records
}

// selectRequests returns the records that the shard target needs, each with the effect of that shard's extra keys.
func (r *restorer) selectRequests(records []command.RequestRecord, target int) (selected []command.RequestRecord) {
	extraKeys := r.plans[target].listExtraKeys()
	for _, record := range records {
		if canShareKey(record.Origins, target, len(r.plans)) {
			record.Scope = extraKeys.ComputeScope(&record, nil)
			selected = append(selected, record)
		}
	}
	return selected
}
