package promotion

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// The secondary site moves to copies of its directories. The copies and the primary site are lost, and the originals start.
func TestPromotionDistrustsOriginalsOfMovedDirectories(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		evidence, syncID := loseMovedDirectories(c, t, nil)
		for _, options := range []promotion.FenceOptions{evidence, {ClusterName: sim.ClusterName, HighestAckedStateID: syncID}} {
			report := planPromotion(c, t, options, false)
			require.Equal(t, verdict.PossibleDataLoss, report.Verdict)
			require.Contains(t, report.PossiblyMissingStateIds, uint64(syncID))
			require.Len(t, report.RestartedNodes, 2)
		}
	})
}

// A primary node with a verified disk was stopped while the copies ran, so it has not seen them.
func TestStoppedPrimaryNodeIsNoWitnessOfCopies(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		spare := findSpareNode(c, simtest.East)
		watermarkRecord := spare.Watermark
		spare.HoldDown()
		_, syncID := loseMovedDirectories(c, t, spare)
		spare.IsHeldDown, spare.Watermark = false, watermarkRecord // Its host has not rebooted.
		spare.Start()
		c.RunFor(time.Second)
		require.True(t, spare.GetNode().IsDiskVerified())
		report := planPromotion(c, t, promotion.FenceOptions{ClusterName: sim.ClusterName, HighestAckedStateID: syncID}, false)
		require.Equal(t, verdict.PossibleDataLoss, report.Verdict)
		require.Contains(t, report.PossiblyMissingStateIds, uint64(syncID))
	})
}

// The only node that runs throughout is cut off while the copies run, so it has not seen them either.
func TestKnownIssueIsolatedNodeCountsAsWitnessOfCopies(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		spare := findSpareNode(c, simtest.West)
		heal := c.Network.Block([]*sim.Process{spare}, c.Processes)
		_, syncID := loseMovedDirectories(c, t, spare)
		heal()
		report := planPromotion(c, t, promotion.FenceOptions{ClusterName: sim.ClusterName, HighestAckedStateID: syncID}, false)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, verdict.PossibleDataLoss, report.Verdict) })
	})
}

// findSpareNode returns a storage node of site that has no replica of shard 0.
func findSpareNode(c *sim.Cluster, site base.SiteID) *sim.Process {
	nodes, layout := c.GetSiteNodes(site), c.GetLayout(0)
	return nodes[slices.IndexFunc(nodes, func(p *sim.Process) bool { return !slices.Contains(layout[:], p) })]
}

// loseMovedDirectories runs the secondary site on copies of its directories until a write in state syncID. It then destroys the
// copies and the primary site, and starts the originals. The process excluded, which may be nil, takes no part in the move.
func loseMovedDirectories(c *sim.Cluster, t *testing.T, excluded *sim.Process) (evidence promotion.FenceOptions, syncID base.StateID) {
	c.RunFor(time.Second)
	restarted := c.SelectProcesses(func(p *sim.Process) bool { return p != excluded })
	moved := c.SelectProcesses(func(p *sim.Process) bool { return p != excluded && p.Spec.Site == simtest.West })
	for _, p := range restarted {
		p.Kill()
	}
	var restorations []func()
	for _, p := range moved {
		original, watermarkRecord := p.CopyDisk(), p.Watermark
		p.CutPower() // The copy runs on another host.
		restorations = append(restorations, func() {
			p.RestoreDisk(original)
			p.Watermark = watermarkRecord
		})
	}
	sim.MakeGroupStart(restarted)()
	if excluded == nil {
		c.WaitUntilSettled()
	} else { // A cluster with an unreachable node never settles.
		c.RunFor(5 * time.Second)
	}
	simtest.RequireSyncWrite(c, t)
	evidence = c.DestroySite(simtest.East)
	for _, restoreOriginal := range restorations {
		restoreOriginal()
	}
	c.RunFor(2 * sim.MaxRetransmissionTime)
	sim.MakeGroupStart(moved)()
	c.RunFor(time.Second)
	return evidence, c.GetSiteNodes(simtest.West)[0].GetNode().GetIdentity().StateID
}

// The disks are the same as those of the originals above, until a stop time or the operator rules out copies.
func TestRestartOfAllSurvivorsNeedsStopTimeOrConfirmation(t *testing.T) {
	t.Parallel()
	for name, isFencedFirst := range map[string]bool{"before the fence": false, "after the fence": true} {
		t.Run(name, func(t *testing.T) {
			simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				simtest.RequireSyncWrite(c, t)
				c.RunFor(time.Second)
				byStopTime, byStateID := c.DestroySite(simtest.East), promotion.FenceOptions{ClusterName: sim.ClusterName, HighestAckedStateID: 1}
				c.RunFor(5 * time.Second)
				if isFencedFirst {
					require.Equal(t, verdict.NoDataLoss, planPromotion(c, t, byStateID, false).Verdict)
				}
				for _, p := range c.GetSite(simtest.West) {
					p.Kill()
				}
				c.RunFor(3 * time.Second)
				sim.MakeGroupStart(c.GetSite(simtest.West))()
				c.RunFor(time.Second)
				require.Equal(t, isFencedFirst, planPromotion(c, t, byStateID, false).Verdict == verdict.NoDataLoss)
				require.Equal(t, verdict.NoDataLoss, planPromotion(c, t, byStateID, true).Verdict)
				require.Equal(t, verdict.NoDataLoss, planPromotion(c, t, byStopTime, false).Verdict)
			})
		})
	}
}

func planPromotion(c *sim.Cluster, t *testing.T, evidence promotion.FenceOptions, areDisksIntact bool) *twinkvv1.PromotionReport {
	_, err := promotion.FencePrimary(c.NewCoordinator(nil), evidence)
	require.NoError(t, err)
	report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{DryRun: true, ConfirmDisksIntact: areDisksIntact})
	require.NoError(t, err)
	return report
}

// A node cannot tell whether a copy of its directory ran while it was stopped.
func TestKnownIssueRestartedSurvivorsReportLossInSync(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		simtest.RequireSyncWrite(c, t)
		c.DestroySite(simtest.East)
		for _, p := range c.GetSite(simtest.West) {
			p.Kill()
		}
		c.RunFor(3 * time.Second)
		sim.MakeGroupStart(c.GetSite(simtest.West))()
		c.RunFor(time.Second)
		report := planPromotion(c, t, promotion.FenceOptions{ClusterName: sim.ClusterName, HighestAckedStateID: 1}, false)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, verdict.NoDataLoss, report.Verdict) })
	})
}
