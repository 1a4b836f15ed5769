package recovery

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/test/sim"
)

// interruptSwitchover destroys a site during a switchover, possibly after faults that prolong it. Once the controller leader
// has moved, that can be either site.
func (s *scenario) interruptSwitchover() {
	s.finishRecovery()
	s.waitForReplicas()
	s.waitForMoves()
	o, target, topologyVersion := s.startOutage(), s.getPrimarySite().GetOther(), s.GetTopology().Version
	layout, hasLaggingShard := s.GetLayout(s.computeShard(sim.DrawItem(s.Cluster, s.accounts))), s.DrawChance(0.6)
	if hasLaggingShard && s.DrawChance(0.8) { // The learner gets no vote, so the shard keeps its majority in the old primary site.
		o.blockNodes(layout[topology.SlotLearner:], s.GetSiteNodes(o.primarySite))
		s.RunFor(500 * time.Millisecond)
	}
	result := s.runCommand("dr", "switchover", "--no-wait", "--to", sim.SiteNames[target])
	isMovingLeader := s.GetTopology().Version != topologyVersion && containsAny(result.stderr, "shards are serving")
	if isMovingLeader || containsAny(result.stderr, "replicas are moving") { // A rebalancing can start at any time.
		o.stopTraffic()
		o.healLink()
		s.waitForCalls()
		s.checkRefusal("switchover during a move", result, "replicas are moving", "shards are serving")
		return
	}
	s.requireSuccess(result, nil)
	s.WaitUntil("the new primary site", time.Minute, func() bool { return s.getPrimarySite() == target })
	o.primarySite = sim.DrawItem(s.Cluster, []base.SiteID{o.primarySite, o.primarySite, o.primarySite, target})
	if hasLaggingShard {
		o.blockNodes(layout[topology.SlotSecondaryVoter:], s.Processes)
		bothSitesRate := s.bothSitesRate
		s.bothSitesRate = 0.7
		s.RunFor(sim.DrawItem(s.Cluster, []time.Duration{0, 6 * time.Second, 6 * time.Second}) + s.DrawDuration(0, 6*time.Second))
		s.bothSitesRate = bothSitesRate
	} else if s.DrawChance(0.5) {
		o.cutLinkBriefly()
	}
	o.stopTraffic()
	o.mayLackLease = true // The old primary site had none before the switchover.
	if status := s.GetSummary(); !status.SwitchoverRunning && status.PrimarySite == sim.SiteNames[target] {
		o.primarySite = s.getPrimarySite()
	} else {
		o.isDuringSwitchover = true
		s.counts["disaster during a switchover"]++
	}
	s.promotion = nil
	s.promoteAfterOutage(o)
}

// checkFinishedSwitchover follows a refused fence. The surviving site must have finished the switchover, so the lost one was
// the secondary, and no acknowledged write may be missing.
func (s *scenario) checkFinishedSwitchover(o *outage, fence commandResult, stoppedAt time.Duration) {
	if s.RunFor(2 * time.Second); s.getPrimarySite() == o.primarySite {
		s.requireSuccess(fence, nil)
	}
	if s.GetSummary().GetSwitchoverRunning() { // Only a rebuild may remain, so each shard must commit without the lost site.
		s.sendRejectedWrites()
	}
	s.RestoreSite(o.primarySite)
	s.RestoreSite(o.primarySite.GetOther())
	s.sendRejectedWrites()
	s.checkMajorityLoss(&majorityLoss{lostAt: stoppedAt})
}
