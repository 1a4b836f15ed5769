package clusterstatus

import (
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/env"
)

// Handover is the last report of a node before it gave up leaderships. The successors' reports follow up to one
// interval later. Until it expires like any other report, it therefore stands for the shards that no other one names.
type Handover struct {
	ReceivedAt env.Instant
	Load       *controlpb.Load
	Conditions *controlpb.ShardConditions
}

// handoverShare is the number of shards for which the Handover with load is the only report.
type handoverShare struct {
	load       *controlpb.Load
	shardCount uint32
}

// applyHandovers returns a copy of reported in which each unavailable shard has its condition from a Handover, if any.
func (in *Input) applyHandovers(reported []twinkvv1.ShardCondition) (conditions []twinkvv1.ShardCondition, shares []handoverShare) {
	const unavailable = twinkvv1.ShardCondition_SHARD_CONDITION_UNAVAILABLE
	conditions = slices.Clone(reported)
	for process := range in.iterateStorageNodes {
		for _, handover := range slices.Backward(process.Handovers) {
			share := handoverShare{load: handover.Load}
			for _, led := range handover.Conditions.GetGroups() {
				for _, shard := range led.Shards {
					if int(shard) < len(conditions) && conditions[shard] == unavailable && led.Condition != unavailable {
						conditions[shard] = led.Condition
						share.shardCount++
					}
				}
			}
			if share.shardCount > 0 {
				shares = append(shares, share)
			}
		}
	}
	return conditions, shares
}

// addHandovers adds the shards that only a Handover shows as served to the counts of result. It returns their lag.
func (in *Input) addHandovers(result *twinkvv1.Status, reported []twinkvv1.ShardCondition) (lagEntryCount uint64) {
	_, shares := in.applyHandovers(reported)
	for _, share := range shares {
		// Any of the report's faults may belong to these shards.
		load, count := share.load, share.shardCount
		result.ServingShardCount += min(count, load.ServingCount)
		result.LaggingShardCount += min(count, load.LaggingCount)
		result.BlockedShardCount += min(count, load.BlockedCount)
		result.UnprotectedShardCount += min(count, load.UnprotectedCount)
		result.ThirdVoterShardCount += min(count, load.ThirdVoterCount)
		result.UnconfirmedShardCount += min(count, load.UnconfirmedCount)
		result.UnsettledShardCount += count
		lagEntryCount += load.LagEntryCount
	}
	return lagEntryCount
}
