package promotion

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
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
		byStopTime, syncID := loseMovedDirectories(c, t, c.GetSite(simtest.West), nil)
		for _, evidence := range []promotion.FenceOptions{byStopTime, {ClusterName: sim.ClusterName}, makeStateEvidence(syncID)} {
			require.Len(t, requireNamedState(c, t, evidence, syncID).RestartedNodes, 2)
		}
	})
}

// The only node that runs throughout is cut off while the copies run, so it has not seen them.
func TestIsolatedNodeIsNoWitnessOfCopies(t *testing.T) {
	t.Parallel()
	for name, site := range map[string]base.SiteID{"primary": simtest.East, "secondary": simtest.West} {
		t.Run(name, func(t *testing.T) {
			simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				spare := findSpareNode(c, site)
				heal := c.Network.Block([]*sim.Process{spare}, c.Processes)
				_, syncID := loseMovedDirectories(c, t, omitProcess(c.GetSite(simtest.West), spare), spare)
				heal()
				requireNamedState(c, t, makeStateEvidence(syncID), syncID)
			})
		})
	}
}

// The other nodes store the move, so it needs no async state, and they expose the original although they have never heard the copy.
func TestMoveOfOneDirectoryStaysInSync(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		moved := c.GetLayout(0)[topology.SlotSecondaryVoter]
		returnToOriginal := moved.MoveDirectory()
		c.Network.Block([]*sim.Process{moved}, omitProcess(c.GetSite(simtest.West), moved))
		moved.Start()
		c.WaitUntil("the admission", 2*time.Second, moved.GetNode().IsServing)
		c.RunFor(5 * time.Second)
		require.Equal(t, base.InitialStateID, moved.GetNode().GetIdentity().StateID)
		c.DestroySite(simtest.East)
		for _, p := range c.GetSite(simtest.West) {
			if p.Spec.Role == topology.RoleController {
				p.HoldDown()
			}
		}
		returnToOriginal()
		moved.Start()
		c.RunFor(time.Second)
		require.Equal(t, []string{moved.Spec.Name}, planPromotion(c, t, makeStateEvidence(1), false).RestartedNodes)
	})
}

// The manual policy promises that no async state starts, so the move of a whole site waits for the operator.
func TestMoveOfSiteUnderManualPolicyNeedsForcedAsync(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, makePolicyOptions(topology.AsyncManual), func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunFor(time.Second)
		moved := c.GetSiteNodes(simtest.West)
		for _, p := range moved {
			p.MoveDirectory()
		}
		sim.MakeGroupStart(moved)()
		c.RunFor(10 * time.Second)
		require.False(t, moved[0].GetNode().IsServing() || moved[1].GetNode().IsServing())
		require.True(t, c.GetSummary().GetAsyncBlocked())
		c.SubmitForce(c.FindLeader(0))
		c.WaitUntil("the admission", 10*time.Second, moved[0].GetNode().IsServing)
		c.WaitUntilSettled()
		runSyncWrite(c, t)
	})
}

// A primary node with a verified disk was stopped while the copies ran, so it has not seen them.
func TestStoppedPrimaryNodeIsNoWitnessOfCopies(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		spare := findSpareNode(c, simtest.East)
		spare.Kill()
		_, syncID := loseMovedDirectories(c, t, c.GetSite(simtest.West), spare)
		spare.Start()
		c.RunFor(time.Second)
		require.True(t, spare.GetNode().IsDiskVerified())
		requireNamedState(c, t, makeStateEvidence(syncID), syncID)
	})
}

// The clones have the LocationID of their originals, so the controllers receive the same reports as after a reboot.
func TestLimitCloneOfMachineCountsAsReboot(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, makePolicyOptions(topology.AsyncAutomatic), func(c *sim.Cluster) {
		c.WaitUntilSettled()
		var restorations []func() sim.Backup
		for _, p := range c.GetSite(simtest.West) {
			locationID := p.LocationID
			restorations = append(restorations, p.MoveDirectory())
			p.LocationID = locationID
		}
		sim.MakeGroupStart(c.GetSite(simtest.West))()
		syncID := runSyncWrite(c, t)
		c.DestroySite(simtest.East)
		for _, restoreOriginal := range restorations {
			restoreOriginal()
		}
		c.RunFor(2 * sim.MaxRetransmissionTime)
		sim.MakeGroupStart(c.GetSite(simtest.West))()
		c.RunFor(time.Second)
		report := planPromotion(c, t, makeStateEvidence(syncID), false)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, verdict.PossibleDataLoss, report.Verdict) })
	})
}

// No copy can run after the fence, so a later restart changes no report.
func TestRestartAfterFenceKeepsBoundOfStates(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, makePolicyOptions(topology.AsyncAutomatic), func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.DestroySite(simtest.East)
		for range 2 {
			report := planPromotion(c, t, promotion.FenceOptions{ClusterName: sim.ClusterName}, false)
			require.Equal(t, []uint64{2}, report.PossiblyMissingStateIds)
			require.False(t, report.LaterStatesPossiblyMissing)
			for _, p := range c.GetSite(simtest.West) {
				p.Kill()
			}
			c.RunFor(3 * time.Second)
			sim.MakeGroupStart(c.GetSite(simtest.West))()
			c.RunFor(time.Second)
		}
	})
}

func makePolicyOptions(policy topology.AsyncPolicy) sim.Options {
	options := sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1, Settings: topology.MakeDefaultSettings()}
	options.Settings.AsyncPolicy = policy
	return options
}

// runSyncWrite returns the state ID of the write.
func runSyncWrite(c *sim.Cluster, t *testing.T) base.StateID {
	put := c.NewPut(0, 1)
	c.RunOperations(time.Minute, put)
	require.Equal(t, base.ModeSync, put.Response.StateID.GetMode())
	return put.Response.StateID
}

func makeStateEvidence(id base.StateID) promotion.FenceOptions {
	return promotion.FenceOptions{ClusterName: sim.ClusterName, HighestAckedStateID: id}
}

func omitProcess(processes []*sim.Process, omitted *sim.Process) []*sim.Process {
	return slices.DeleteFunc(slices.Clone(processes), func(p *sim.Process) bool { return p == omitted })
}

// requireNamedState requires a report that names id as possibly missing, by itself or as a later state.
func requireNamedState(c *sim.Cluster, t *testing.T, evidence promotion.FenceOptions, id base.StateID) *twinkvv1.PromotionReport {
	report := planPromotion(c, t, evidence, false)
	require.Equal(t, verdict.PossibleDataLoss, report.Verdict)
	if !report.LaterStatesPossiblyMissing || uint64(id) <= report.HighestAckedStateId {
		require.Contains(t, report.PossiblyMissingStateIds, uint64(id))
	}
	require.Greater(t, report.StateId, uint64(id))
	return report
}

// findSpareNode returns a storage node of site that has no replica of shard 0.
func findSpareNode(c *sim.Cluster, site base.SiteID) *sim.Process {
	nodes, layout := c.GetSiteNodes(site), c.GetLayout(0)
	return nodes[slices.IndexFunc(nodes, func(p *sim.Process) bool { return !slices.Contains(layout[:], p) })]
}

// loseMovedDirectories restarts all processes but excluded, which may be nil, and runs moved on copies of their directories until a write
// in state syncID. It then destroys the copies and the primary site, and starts the originals.
func loseMovedDirectories(
	c *sim.Cluster, t *testing.T, moved []*sim.Process, excluded *sim.Process,
) (evidence promotion.FenceOptions, syncID base.StateID) {
	c.RunFor(time.Second)
	restarted, voter := omitProcess(c.Processes, excluded), c.GetLayout(0)[topology.SlotSecondaryVoter]
	for _, p := range restarted {
		p.Kill()
	}
	var restorations []func() sim.Backup
	for _, p := range moved {
		restorations = append(restorations, p.MoveDirectory())
	}
	sim.MakeGroupStart(restarted)()
	c.WaitUntil("sync on the copies", time.Minute, func() bool {
		return voter.GetNode().IsServing() && voter.GetNode().GetIdentity().StateID.GetMode() == base.ModeSync
	})
	c.RunFor(2 * time.Second)
	syncID = runSyncWrite(c, t)
	for _, p := range omitProcess(c.GetSite(simtest.East), excluded) {
		p.HoldDown()
	}
	evidence = promotion.FenceOptions{ClusterName: sim.ClusterName, PrimaryStoppedAt: c.GetWallTime().Add(time.Nanosecond)}
	for _, restoreOriginal := range restorations {
		restoreOriginal()
	}
	c.RunFor(2 * sim.MaxRetransmissionTime)
	sim.MakeGroupStart(moved)()
	c.RunFor(time.Second)
	return evidence, syncID
}

func planPromotion(c *sim.Cluster, t *testing.T, evidence promotion.FenceOptions, areDisksIntact bool) *twinkvv1.PromotionReport {
	_, err := promotion.FencePrimary(c.NewCoordinator(nil), evidence)
	require.NoError(t, err)
	report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{DryRun: true, ConfirmDisksIntact: areDisksIntact})
	require.NoError(t, err)
	return report
}

// No copy can have run without an async state, so the evidence against that state also covers the time of the stop.
func TestRestartedSurvivorsReportNoLossInSync(t *testing.T) {
	t.Parallel()
	for name, policy := range map[string]topology.AsyncPolicy{"automatic": topology.AsyncAutomatic, "manual": topology.AsyncManual} {
		t.Run(name, func(t *testing.T) {
			simtest.RunScenario(t, makePolicyOptions(policy), func(c *sim.Cluster) {
				c.WaitUntilSettled()
				isManual := policy == topology.AsyncManual
				simtest.RequireSyncWrite(c, t)
				c.RunFor(time.Second)
				byStopTime := c.DestroySite(simtest.East)
				for _, p := range c.GetSite(simtest.West) {
					p.Kill()
				}
				c.RunFor(3 * time.Second)
				sim.MakeGroupStart(c.GetSite(simtest.West))()
				c.RunFor(time.Second)
				withoutEvidence := planPromotion(c, t, promotion.FenceOptions{ClusterName: sim.ClusterName}, false)
				require.Equal(t, isManual, withoutEvidence.Verdict == verdict.NoDataLoss)
				require.Equal(t, !isManual, withoutEvidence.LaterStatesPossiblyMissing)
				for _, evidence := range []promotion.FenceOptions{byStopTime, makeStateEvidence(1)} {
					report := planPromotion(c, t, evidence, false)
					require.Equal(t, verdict.NoDataLoss, report.Verdict)
					require.Empty(t, report.RestartedNodes)
				}
			})
		})
	}
}
