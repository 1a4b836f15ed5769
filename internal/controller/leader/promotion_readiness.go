package leader

import (
	"fmt"
	"iter"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/consensus"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
)

const alarmPromotionNotReady alarm.Kind = "promotion-not-ready"

// findPromotionBlocker returns why the secondary site is not known to be able to take over every shard, or "".
func (l *Leader) findPromotionBlocker() string {
	site := l.state.Topology.PrimarySite.GetOther()
	set := l.state.Mode.Sets[site]
	var upNodes []base.NodeID
	var laggingCount, uncoveredCount, servingCount, unconfirmedCount uint32
	for node, s := range l.sessions.IterateStorageNodes {
		if !l.sessions.IsUp(s) {
			continue
		}
		// A new leader lags until the other site answers it. A leader that does not serve is counted as unconfirmed below.
		startingCount := s.Report.Load.GetLeaderCount() - s.Report.Load.GetServingCount()
		laggingCount += max(s.Report.Load.GetLaggingCount(), startingCount) - startingCount
		servingCount += s.Report.Load.GetServingCount()
		unconfirmedCount += s.Report.Load.GetUnconfirmedCount()
		if node.Site == site && s.Report.SetVersion > 0 {
			upNodes = append(upNodes, node.ID)
		}
	}
	isUp := func(id base.NodeID) bool { return slices.Contains(upNodes, id) }
	if !set.HasMajority(isUp) {
		return "no majority of its storage nodes is known to be up"
	}
	reachesSite := func(peer consensus.PeerView) bool {
		return l.isCurrentController(peer) && peer.Message.ReachesOwnSite
	}
	if !l.hasControllerMajority(site, l.isCurrentController) {
		return "no majority of its controllers is known to be up"
	}
	if !l.hasControllerMajority(site, reachesSite) {
		return "its controllers do not reach a majority of its own controllers and storage nodes"
	}
	for index := range l.state.Topology.Layouts {
		if !slices.ContainsFunc(l.state.Topology.Layouts[index][:], isUp) {
			uncoveredCount++
		}
	}
	if uncoveredCount > 0 {
		return fmt.Sprintf("%d shards have no current replica there", uncoveredCount)
	}
	// If a shard's leader is in the secondary site, the lagging replicas are those of the primary site.
	if laggingCount > 0 {
		return fmt.Sprintf("%d shards are not current in both sites", laggingCount)
	}
	// The lists of shards follow the counts with a delay, so those of a node that resumes predate its pause.
	shardCount := len(l.state.Topology.Layouts)
	listedCount, handoverCount := l.countConfirmedShards()
	unconfirmedCount += uint32(max(shardCount-int(servingCount)-handoverCount, 0))
	if count := max(shardCount-listedCount-handoverCount, int(unconfirmedCount)); count > 0 {
		return fmt.Sprintf("%d shards have no leader that reaches a replica in each site", count)
	}
	return ""
}

// countConfirmedShards counts the shards for which a leader reports a current replica in the other site. A layout
// cannot show that replica, because its node may be empty. handoverCount has those that only a clusterstatus.Handover names.
func (l *Leader) countConfirmedShards() (listedCount, handoverCount int) {
	shardCount := len(l.state.Topology.Layouts)
	isListed, isCounted := make([]bool, shardCount), make([]bool, shardCount)
	for _, s := range l.sessions.IterateStorageNodes {
		if !l.sessions.IsUp(s) || s.Report.Load.GetServingCount() == 0 { // After a pause, a node still lists its earlier shards.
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
	for _, s := range l.sessions.IterateStorageNodes {
		for _, handover := range slices.Backward(l.sessions.PruneHandovers(s)) {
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

// hasControllerMajority reports whether test holds for a majority of the controllers of site. It assumes that
// test holds for this controller.
func (l *Leader) hasControllerMajority(site base.SiteID, test func(consensus.PeerView) bool) bool {
	return l.state.ListControllers(site).HasMajority(func(id base.NodeID) bool {
		return id == l.options.Self.ID || test(l.group.GetPeer(id))
	})
}

func (l *Leader) updatePromotionAlarm() {
	blocker := l.findPromotionBlocker()
	if blocker == "" {
		l.promotionReadyAt = l.now
		l.clusterAlarms.Clear(alarmPromotionNotReady)
	} else if l.now.Sub(max(l.promotionReadyAt, l.readyAt)) >= timing.PromotionAlarmDelay {
		current := l.state.Topology
		l.clusterAlarms.Raise(alarmPromotionNotReady,
			fmt.Sprintf("site %s is not ready for a promotion: %s",
				current.SiteNames[current.PrimarySite.GetOther()], blocker))
	}
}
