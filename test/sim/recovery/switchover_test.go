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
	o, target := s.startOutage(), s.getPrimarySite().GetOther()
	var result commandResult
	s.PollUntil("the end of all moves", time.Minute, func() bool {
		result = s.runCommand("dr", "switchover", "--no-wait", "--to", sim.SiteNames[target])
		return !containsAny(result.stderr, "replicas are moving")
	})
	s.requireSuccess(result, nil)
	laggingNodes := s.GetLayout(s.computeShard(sim.DrawItem(s.Cluster, s.accounts)))
	s.WaitUntil("the new primary site", time.Minute, func() bool { return s.getPrimarySite() == target })
	o.primarySite = sim.DrawItem(s.Cluster, []base.SiteID{o.primarySite, o.primarySite, target})
	switch s.Random.IntN(4) {
	case 0:
	case 1:
		o.cutLinkBriefly()
	default:
		o.mayLackLease, o.healLink = true, s.Network.Block(laggingNodes[topology.SlotSecondaryVoter:], s.Processes)
		s.RunFor(s.DrawDuration(0, 12*time.Second))
	}
	o.stopTraffic()
	if !s.GetSummary().GetSwitchoverRunning() {
		o.primarySite = s.getPrimarySite()
	} else {
		o.mayLagFloor = true
		s.counts["disaster during a switchover"]++
	}
	s.promotion = nil
	s.promoteAfterOutage(o)
}
