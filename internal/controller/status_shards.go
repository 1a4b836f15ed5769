package controller

import (
	"cmp"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
)

// addShardCounts sums the counts of the shard leaders. A shard without a reporting leader is unavailable.
func (l *leader) addShardCounts(result *twinkvv1.Status) {
	var lagEntryCount uint64
	for _, load := range l.iterateLoads {
		result.ServingShardCount += load.ServingCount
		result.LaggingShardCount += load.LaggingCount
		result.BlockedShardCount += load.BlockedCount
		result.UnsettledShardCount += load.UnsettledCount
		result.UnprotectedShardCount += load.UnprotectedCount
		result.UnconfirmedShardCount += load.UnconfirmedCount
		lagEntryCount += load.LagEntryCount
	}
	// The reports of a shard's old and new leader can overlap. That only overstates a fault, but a sum of the
	// serving shards could hide an unavailable one.
	result.ServingShardCount = min(result.ServingShardCount, l.countServedShards())
	result.UnavailableShardCount = result.ShardCount - result.ServingShardCount
	result.LaggingShardCount = min(result.LaggingShardCount, result.ShardCount)
	result.UnprotectedShardCount = min(result.UnprotectedShardCount, result.ServingShardCount)
	result.UnconfirmedShardCount = min(result.UnconfirmedShardCount, result.ServingShardCount)
	if l.isLagKnown(result) {
		result.SingleSiteWriteCount = &lagEntryCount // An entry holds at most one write.
	}
}

// isLagKnown reports whether the leaders' lag bounds the writes that are in one site only.
//
// The lag of an unconfirmed shard presumes that unreachable replicas still have their disks. Status presumes
// that only for a site that is cut off as a whole, outside sync mode. The lag is then what a promotion would
// lose, and the mode already says that the second site is not guaranteed.
func (l *leader) isLagKnown(result *twinkvv1.Status) bool {
	if result.UnavailableShardCount > 0 {
		return false
	}
	return result.UnconfirmedShardCount == 0 || result.Mode != base.ModeSync.String() && !result.Link.Up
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
}

func (l *leader) countServedShards() uint32 { return l.mergeConditions().servedCount }

func (l *leader) mergeConditions() *conditionMap {
	var sources []conditionSource
	for node := range l.iterateLoads {
		s := l.getSession(node.ID)
		sources = append(sources, conditionSource{s.header.Incarnation, s.conditions.GetVersion()})
	}
	if l.conditions != nil && slices.Equal(sources, l.conditions.sources) {
		return l.conditions
	}
	merged := &conditionMap{sources: sources, conditions: make([]twinkvv1.ShardCondition, len(l.state.topology.Layouts))}
	for node := range l.iterateLoads {
		for _, led := range l.getSession(node.ID).conditions.GetGroups() {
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
	}
	l.conditions = merged
	return merged
}

// collectLaggingShards returns the lagging shards that nodes have named, the furthest behind first.
func (l *leader) collectLaggingShards() (shards []*twinkvv1.LaggingShard) {
	for node, load := range l.iterateLoads {
		for _, shard := range load.Lagging {
			shard.Leader = node.Name
			shards = append(shards, shard)
		}
	}
	slices.SortStableFunc(shards, func(a, b *twinkvv1.LaggingShard) int {
		return cmp.Or(cmp.Compare(b.LagEntryCount, a.LagEntryCount), cmp.Compare(a.Shard, b.Shard))
	})
	return shards
}

func (l *leader) listLaggingShards() *twinkvv1.ListShardsResponse {
	response := &twinkvv1.ListShardsResponse{
		LaggingShardCount: l.buildStatus().LaggingShardCount, Conditions: l.mergeConditions().conditions,
	}
	for _, shard := range l.collectLaggingShards() {
		response.Shards = append(response.Shards, &twinkvv1.ShardStatus{
			Shard: shard.Shard, Lagging: true, Reason: shard.Reason, LagEntryCount: shard.LagEntryCount,
		})
	}
	return response
}
