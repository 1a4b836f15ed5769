package session

import (
	"iter"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
)

// CollectServedShards returns, for each shard, whether a node that is up serves it as its leader.
func (t *Table) CollectServedShards() []bool {
	servedByShard := make([]bool, len(t.state.Topology.Layouts))
	for _, s := range t.IterateStorageNodes {
		if t.IsUp(s) {
			for shard := range iterateConditions(s.Conditions, len(servedByShard)) {
				servedByShard[shard] = true
			}
		}
	}
	return servedByShard
}

// CountConfirmedShards counts the shards for which a leader reports a current replica in the other site. A layout
// cannot show that replica, because its node may be empty. handoverCount has those that only a clusterstatus.Handover names.
func (t *Table) CountConfirmedShards() (listedCount, handoverCount int) {
	shardCount := len(t.state.Topology.Layouts)
	isListed, isCounted := make([]bool, shardCount), make([]bool, shardCount)
	for _, s := range t.IterateStorageNodes {
		if !t.IsUp(s) || s.Report.Load.GetServingCount() == 0 { // After a pause, a node still lists its earlier shards.
			continue
		}
		for shard, condition := range iterateConditions(s.Conditions, shardCount) {
			isListed[shard] = true
			if condition < twinkvv1.ShardCondition_SHARD_CONDITION_LAGGING && !isCounted[shard] {
				isCounted[shard] = true
				listedCount++
			}
		}
	}
	for _, s := range t.IterateStorageNodes {
		for _, handover := range slices.Backward(t.PruneHandovers(s)) {
			load := handover.Load
			isCurrent := load.LaggingCount+load.UnconfirmedCount == 0 && load.ServingCount == load.LeaderCount
			for shard, condition := range iterateConditions(handover.Conditions, shardCount) {
				if isCurrent && condition < twinkvv1.ShardCondition_SHARD_CONDITION_LAGGING && !isListed[shard] {
					handoverCount++
				}
				isListed[shard] = true
			}
		}
	}
	return listedCount, handoverCount
}

// CountLaggingShards returns the number of shards that no leader reports as current in both sites.
func (t *Table) CountLaggingShards() int {
	shardCount, servingCount, laggingCount := len(t.state.Topology.Layouts), 0, 0
	for _, s := range t.IterateStorageNodes {
		if load := s.Report.Load; t.IsUp(s) {
			servingCount += int(load.GetServingCount())
			// A leader that does not serve may have been deposed. Otherwise its shard is absent from servingCount.
			idleCount := int(load.GetLeaderCount()) - int(load.GetServingCount())
			laggingCount += max(int(load.GetLaggingCount())-idleCount, int(load.GetUnconfirmedCount()))
		}
	}
	return laggingCount + max(shardCount-servingCount, 0)
}

// AreLeadersInformed reports whether every shard is served by a node with the current topology.
func (t *Table) AreLeadersInformed() bool {
	servingCount := 0
	for _, s := range t.IterateStorageNodes {
		if t.IsUp(s) && s.Report.TopologyVersion == t.state.Topology.Version {
			servingCount += int(s.Report.Load.GetServingCount())
		}
	}
	return servingCount == len(t.state.Topology.Layouts)
}

// AreShardsIndependentOf reports whether every shard has committed a configuration without the removed node id, and all
// its members know of the removal.
func (t *Table) AreShardsIndependentOf(id base.NodeID) bool {
	current, servingCount := t.state.Topology, 0
	for node, s := range t.IterateStorageNodes {
		isInformed := s.Report.GetTopologyVersion() == current.Version
		if !isInformed && t.state.IsAssigned(node.ID) {
			return false
		}
		if isInformed && t.IsUp(s) && s.Report.Load.GetUnsettledCount() == 0 {
			servingCount += int(s.Report.Load.GetServingCount())
		}
	}
	return servingCount == len(current.Layouts) && !t.state.IsAssigned(id)
}

// CheckNodeReplaced reports whether the removed node id can append no write. It may have heard neither of its removal,
// nor of the leaders that have deposed it. But it needs recent echoes, which no node with the current topology sends it.
func (t *Table) CheckNodeReplaced(id base.NodeID) bool {
	removed := t.Get(id)
	if removed.ReplacedAt == 0 && t.AreShardsIndependentOf(id) {
		removed.ReplacedAt = t.now
	}
	return removed.ReplacedAt != 0 && t.now.Sub(removed.ReplacedAt) >= timing.RemovedLeaderTimeout
}

// iterateConditions yields each listed shard below shardCount.
func iterateConditions(conditions *controlpb.ShardConditions, shardCount int) iter.Seq2[uint32, twinkvv1.ShardCondition] {
	return func(yield func(uint32, twinkvv1.ShardCondition) bool) {
		for _, group := range conditions.GetGroups() {
			for _, shard := range group.Shards {
				if int(shard) < shardCount && !yield(shard, group.Condition) {
					return
				}
			}
		}
	}
}
