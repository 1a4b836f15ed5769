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

// addHandovers adds the shards that only a Handover shows as served to the counts of result. It returns their lag.
func (in *Input) addHandovers(result *twinkvv1.Status, conditions []twinkvv1.ShardCondition) (lagEntryCount uint64) {
	const unavailable = twinkvv1.ShardCondition_SHARD_CONDITION_UNAVAILABLE
	conditions = slices.Clone(conditions)
	for process := range in.iterateStorageNodes {
		for _, handover := range slices.Backward(process.Handovers) {
			var count uint32
			for _, led := range handover.Conditions.GetGroups() {
				for _, shard := range led.Shards {
					if int(shard) < len(conditions) && conditions[shard] == unavailable && led.Condition != unavailable {
						conditions[shard] = led.Condition
						count++
					}
				}
			}
			// Any of the report's faults may belong to these shards.
			load := handover.Load
			result.ServingShardCount += min(count, load.ServingCount)
			result.LaggingShardCount += min(count, load.LaggingCount)
			result.BlockedShardCount += min(count, load.BlockedCount)
			result.UnprotectedShardCount += min(count, load.UnprotectedCount)
			result.ThirdVoterShardCount += min(count, load.ThirdVoterCount)
			result.UnconfirmedShardCount += min(count, load.UnconfirmedCount)
			result.UnsettledShardCount += count
			if count > 0 {
				lagEntryCount += load.LagEntryCount
			}
		}
	}
	return lagEntryCount
}
