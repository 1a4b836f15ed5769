package clusterstatus

import (
	"cmp"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
)

// addShardCounts sums the counts of the shard leaders. A shard without a reporting leader is unavailable.
func (in *Input) addShardCounts(result *twinkvv1.Status, merged *conditionMap) {
	var lagEntryCount uint64
	var servingLaggingCount uint32
	for _, load := range in.iterateLoads {
		result.ServingShardCount += load.ServingCount
		result.LaggingShardCount += load.LaggingCount
		servingLaggingCount += min(load.LaggingCount, load.ServingCount)
		result.BlockedShardCount += load.BlockedCount
		result.UnsettledShardCount += load.UnsettledCount
		result.UnprotectedShardCount += load.UnprotectedCount
		result.ThirdVoterShardCount += load.ThirdVoterCount
		result.UnconfirmedShardCount += load.UnconfirmedCount
		lagEntryCount += load.LagEntryCount
	}
	// The reports of a shard's old and new leader can overlap. That only overstates a fault, but a sum of the
	// serving shards could hide an unavailable one.
	result.ServingShardCount = min(result.ServingShardCount, merged.servedCount)
	if merged.servedCount < result.ShardCount {
		lagEntryCount += in.addHandovers(result, merged.conditions)
	}
	result.UnavailableShardCount = result.ShardCount - result.ServingShardCount
	if result.Mode != base.ModeSync.String() { // A shard does not become current by losing its leader.
		result.LaggingShardCount = max(result.LaggingShardCount, servingLaggingCount+result.UnavailableShardCount)
	}
	result.LaggingShardCount = min(result.LaggingShardCount, result.ShardCount)
	result.UnsettledShardCount = min(result.UnsettledShardCount, result.ShardCount)
	result.UnprotectedShardCount = min(result.UnprotectedShardCount, result.ServingShardCount)
	result.ThirdVoterShardCount = min(result.ThirdVoterShardCount, result.ServingShardCount)
	result.UnconfirmedShardCount = min(result.UnconfirmedShardCount, result.ServingShardCount)
	if result.UnavailableShardCount > 0 {
		return // No leader reports the lag of such a shard.
	}
	result.UnreplicatedWriteCount = new(lagEntryCount) // An entry holds at most one write.
	// The lag of an unconfirmed shard omits what its unreachable replicas have acknowledged. They may have lost
	// their disks since: a destroyed site and a cut link look the same from here.
	if result.UnconfirmedShardCount == 0 {
		result.SingleSiteWriteCount = new(lagEntryCount)
	}
}

// conditionSource identifies one version of a node's ShardConditions.
type conditionSource struct {
	incarnation base.IncarnationID
	version     uint64
}

// conditionMap merges the ShardConditions of the nodes that are up. It is rebuilt only when sources change.
type conditionMap struct {
	sources     []conditionSource
	conditions  []twinkvv1.ShardCondition // Indexed by shard.
	servedCount uint32
	// underReplicatedCount is the number of shards whose only fault is a member that is unreachable or behind.
	underReplicatedCount uint32
}

// iterateServingNodes omits a node that has just resumed from a pause. It counts no shard as serving, but still lists
// those that it led before.
func (in *Input) iterateServingNodes(yield func(*Process) bool) {
	for process, load := range in.iterateLoads {
		if load.ServingCount > 0 && !yield(process) {
			return
		}
	}
}

func (b *Builder) mergeConditions(in *Input) *conditionMap {
	var sources []conditionSource
	for process := range in.iterateServingNodes {
		sources = append(sources, conditionSource{process.Incarnation, process.Conditions.GetVersion()})
	}
	if b.conditions != nil && slices.Equal(sources, b.conditions.sources) {
		return b.conditions
	}
	shardCount := len(in.State.Topology.Layouts)
	merged := &conditionMap{sources: sources, conditions: make([]twinkvv1.ShardCondition, shardCount)}
	for process := range in.iterateServingNodes {
		for _, led := range process.Conditions.GetGroups() {
			for _, shard := range led.Shards {
				if int(shard) < len(merged.conditions) {
					merged.conditions[shard] = max(merged.conditions[shard], led.Condition)
				}
			}
		}
	}
	for _, condition := range merged.conditions {
		if condition != twinkvv1.ShardCondition_SHARD_CONDITION_UNAVAILABLE {
			merged.servedCount++
		}
		if condition == twinkvv1.ShardCondition_SHARD_CONDITION_UNDER_REPLICATED {
			merged.underReplicatedCount++
		}
	}
	b.conditions = merged
	return merged
}

// collectLaggingShards returns the lagging shards that nodes have named, the furthest behind first.
func (in *Input) collectLaggingShards() (shards []*twinkvv1.LaggingShard) {
	for process, load := range in.iterateLoads {
		for _, shard := range load.Lagging {
			shard.Leader = process.Node.Name
			shards = append(shards, shard)
		}
	}
	slices.SortStableFunc(shards, func(a, b *twinkvv1.LaggingShard) int {
		return cmp.Or(cmp.Compare(b.LagEntryCount, a.LagEntryCount), cmp.Compare(a.Shard, b.Shard))
	})
	return shards
}

// ListShards returns the condition of every shard, and the lagging shards that nodes have named.
func (b *Builder) ListShards(in *Input) *twinkvv1.ListShardsResponse {
	conditions, _ := in.applyHandovers(b.mergeConditions(in).conditions)
	response := &twinkvv1.ListShardsResponse{LaggingShardCount: b.BuildStatus(in).LaggingShardCount, Conditions: conditions}
	for _, shard := range in.collectLaggingShards() {
		response.Shards = append(response.Shards, &twinkvv1.ShardStatus{
			Shard: shard.Shard, Lagging: true, Reason: shard.Reason, LagEntryCount: shard.LagEntryCount,
		})
	}
	return response
}
