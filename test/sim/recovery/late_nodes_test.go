package recovery

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	promoter "github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/test/sim"
)

// lateNodeSiteSize is the number of nodes of which a majority remains without two.
const lateNodeSiteSize = 5

// promoteWithoutShard loses the primary site in sync, while both secondary nodes of a shard are down, and continues the shard from
// them or from the old site's disks. No write may be lost, so a store that was replaced before the promotion must not be used.
func (s *scenario) promoteWithoutShard() {
	s.finishRecovery()
	s.promotion = nil
	s.waitForReplicas()
	layout := s.GetLayout(s.computeShard(sim.DrawItem(s.Cluster, s.accounts)))
	voter, learner, isReplaced := layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner], s.DrawChance(0.5)
	if s.AllowsRebuilds = true; isReplaced {
		voter.RebuildStore()
		s.waitForMoves()
	}
	s.runTraffic()
	s.waitForReplicas()
	if !slices.Contains(s.GetTopology().Layouts, topology.Layout{layout[0].Spec.ID, layout[1].Spec.ID, voter.Spec.ID, learner.Spec.ID}) {
		return // The rebuild has moved the shard.
	}
	voter.Kill()
	learner.Kill()
	stoppedAt := s.GetTime()
	p := s.promoteUncoveredSite()
	p.lateNodes = []*sim.Process{voter, learner}
	if isReplaced {
		s.importWithoutLastStore(p, voter, learner)
	} else {
		s.readmitLateNodes(voter, learner)
	}
	s.checkPromotedLedgers(p, stoppedAt)
	s.checkAccounts("the return of the unavailable shards", s.GetTime(), nil)
	s.recordConfirmedLoss()
	s.promotion, p.promotedAt, s.historyStartedAt = p, s.GetTime(), s.GetTime()
	s.unacceptedPromotions = append(s.unacceptedPromotions, p)
}

// promoteUncoveredSite requires a refusal, and then confirms the promotion.
func (s *scenario) promoteUncoveredSite() *promotion {
	p := &promotion{fencedSite: s.getPrimarySite(), reconciliation: makeReconciliation(), partialShards: map[base.ShardID]bool{}}
	s.DestroySite(p.fencedSite)
	s.recordOutdatedStores()
	knownStores := s.listKnownStores(p.fencedSite.GetOther())
	s.RunFor(s.DrawDuration(2*time.Second, 4*time.Second))
	fence := []string{"dr", "fence", "--operator=simulation", "--confirm-primary-fenced", sim.ClusterName, "--no-evidence"}
	if result := s.runWithSignals(fence...); result.exitCode == 0 || !containsAny(result.stderr, promoter.ErrShardsUncovered.Error()) {
		s.Failf("I11: a shard has no running replica, expected a refusal: %s", result)
	}
	s.requireSuccess(s.runWithSignals(append(fence, "--confirm-data-loss", sim.ClusterName)...), nil)
	s.requireSuccess(s.runWithSignals("dr", "promote", "--operator=simulation", "--confirm-data-loss", sim.ClusterName), &p.report)
	s.recordUnknownStores(p, knownStores)
	return p
}

// readmitLateNodes starts voter, and learner either with it or after `dr readmit`.
func (s *scenario) readmitLateNodes(voter, learner *sim.Process) {
	voter.Start()
	if s.DrawChance(0.5) {
		learner.Start()
		s.counts["shard that resumed by itself"]++
	} else {
		s.RunResumers(5*time.Second, nil)
		s.requireSuccess(s.runWithSignals("dr", "readmit", voter.String(), "--confirm-data-loss", sim.ClusterName), nil)
		s.counts["dr readmit"]++
	}
	s.RunResumers(8*time.Second, nil)
}

// importWithoutLastStore starts voter with only the store that it had before its rebuild.
func (s *scenario) importWithoutLastStore(p *promotion, voter, learner *sim.Process) {
	voter.DeleteCurrentStore()
	if s.DrawChance(0.7) { // Only the controllers then know of the later store.
		voter.Admissions = nil
	}
	voter.Start()
	s.RunResumers(5*time.Second, nil)
	if result := s.runWithSignals("dr", "readmit", voter.String(), "--confirm-data-loss", sim.ClusterName); result.exitCode == 0 || !containsAny(result.stderr, "dr import") {
		s.Failf("I11: %s has only a replaced store, expected a refusal: %s", voter, result)
	}
	s.counts["refusal: readmission of a replaced store"]++
	arguments := []string{"dr", "import", "--operator=simulation", "--dead-nodes=" + learner.String(), "--confirm-nodes-dead=" + sim.ClusterName}
	for _, node := range s.GetSiteNodes(p.fencedSite) {
		arguments = append(arguments, node.String())
	}
	// The command cannot know that learner is off, and no controller has granted it a lease since the promotion.
	result := s.runWithSignals(arguments...)
	if result.exitCode == 0 || !containsAny(result.stderr, "node "+learner.String()+" may have had no contact with the controllers since a promotion") {
		s.Failf("I11: %s has had no controller since the promotion, expected a refusal: %s", learner, result)
	}
	s.requireSuccess(s.runWithSignals(append(arguments, "--confirm-powered-off="+sim.ClusterName)...), nil)
}
