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
	"github.com/puvela/twinkv/internal/core/version"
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
		var restorations []func() sim.Backup
		for _, p := range c.GetSite(simtest.West) {
			restorations = append(restorations, p.MoveDirectory())
		}
		sim.MakeGroupStart(c.GetSite(simtest.West))()
		c.RunFor(10 * time.Second)
		require.False(t, moved[0].GetNode().IsServing() || moved[1].GetNode().IsServing())
		require.True(t, c.GetSummary().GetAsyncBlocked())
		require.Contains(t, c.GetSummary().GetAdvice(), "Stores have moved")
		c.SubmitForce(c.FindLeader(0))
		c.WaitUntil("the admission", 10*time.Second, moved[0].GetNode().IsServing)
		c.WaitUntilSettled()
		syncID := runSyncWrite(c, t)
		startOriginals(c, restorations)
		requireNamedState(c, t, promotion.FenceOptions{ClusterName: sim.ClusterName}, syncID)
	})
}

// startOriginals destroys the primary site and the copies of the secondary site, and starts the originals.
func startOriginals(c *sim.Cluster, restorations []func() sim.Backup) {
	c.DestroySite(simtest.East)
	for _, restoreOriginal := range restorations {
		restoreOriginal()
	}
	c.RunFor(2 * sim.MaxRetransmissionTime)
	sim.MakeGroupStart(c.GetSite(simtest.West))()
	c.RunFor(time.Second)
}

// A restart that finds its watermark is no move, so neither is the next reboot. A copy of that directory still is one.
func TestRebootAfterAddressChangeIsNoMove(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, makePolicyOptions(topology.AsyncManual), func(c *sim.Cluster) {
		c.WaitUntilSettled()
		nodes := c.GetSiteNodes(simtest.West)
		for _, p := range nodes {
			p.Kill()
			p.LocationID += 100
			p.Start()
			c.RunFor(2 * time.Second)
		}
		for _, interrupt := range []func(*sim.Process){(*sim.Process).CutPower, (*sim.Process).Kill, (*sim.Process).CutPower} {
			for _, p := range nodes {
				interrupt(p)
			}
			sim.MakeGroupStart(nodes)()
			c.RunFor(10 * time.Second)
			require.True(t, nodes[0].GetNode().IsServing() && nodes[1].GetNode().IsServing())
			require.Equal(t, base.InitialStateID, runSyncWrite(c, t))
		}
		for _, p := range nodes {
			p.MoveDirectory()
		}
		sim.MakeGroupStart(nodes)()
		c.RunFor(10 * time.Second)
		require.False(t, nodes[0].GetNode().IsServing() || nodes[1].GetNode().IsServing())
	})
}

func makeVersion5Options() sim.Options {
	options := makePolicyOptions(topology.AsyncAutomatic)
	options.Versions = version.Range{Min: version.V5, Max: version.V5}
	return options
}

// Cluster version 5 records no move, so the copies finalize the upgrade and acknowledge writes in the state of their originals.
func TestPromotionDistrustsOriginalsOfMoveBeforeFinalization(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, makeVersion5Options(), func(c *sim.Cluster) {
		c.WaitUntilSettled()
		for _, p := range c.Processes {
			p.Kill()
			p.Versions = version.GetSupported()
		}
		var restorations []func() sim.Backup
		for _, p := range c.GetSite(simtest.West) {
			restorations = append(restorations, p.MoveDirectory())
		}
		sim.MakeGroupStart(c.Processes)()
		c.RunFor(3 * time.Second)
		c.RunAdmin(&twinkvv1.FinalizeUpgradeRequest{})
		c.RunFor(time.Second)
		syncID := runSyncWrite(c, t)
		require.Equal(t, base.InitialStateID, syncID)
		startOriginals(c, restorations)
		require.Len(t, requireNamedState(c, t, makeStateEvidence(syncID), syncID).RestartedNodes, 2)
	})
}

// No copy can run after the fence, and the site cannot have moved while half of it ran.
func TestUpgradeOfSurvivorsReportsNoLossInSync(t *testing.T) {
	t.Parallel()
	for name, isFencedFirst := range map[string]bool{"at once after the fence": true, "rolling before the fence": false} {
		t.Run(name, func(t *testing.T) {
			simtest.RunScenario(t, makeVersion5Options(), func(c *sim.Cluster) {
				c.WaitUntilSettled()
				simtest.RequireSyncWrite(c, t)
				c.DestroySite(simtest.East)
				if isFencedFirst {
					_, err := promotion.FencePrimary(c.NewCoordinator(nil), makeStateEvidence(1))
					require.NoError(t, err)
				}
				for _, p := range c.GetSite(simtest.West) {
					p.Versions = version.GetSupported()
				}
				restartSecondarySite(c, !isFencedFirst)
				require.Equal(t, verdict.NoDataLoss, planPromotion(c, t, makeStateEvidence(1), false).Verdict)
			})
		})
	}
}

// restartSecondarySite stops each process for 3 s.
func restartSecondarySite(c *sim.Cluster, isRolling bool) {
	processes := c.GetSite(simtest.West)
	groupSize := len(processes)
	if isRolling {
		groupSize = 1
	}
	for group := range slices.Chunk(processes, groupSize) {
		for _, p := range group {
			p.Kill()
		}
		c.RunFor(3 * time.Second)
		for _, p := range group {
			p.Start()
		}
	}
	c.RunFor(time.Second)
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
func TestKnownIssueCloneOfMachineCountsAsReboot(t *testing.T) {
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
		startOriginals(c, restorations)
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
// The manual policy is such evidence only after a rolling restart; see TestMoveOfSiteUnderManualPolicyNeedsForcedAsync.
func TestRestartedSurvivorsReportNoLossInSync(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		policy              topology.AsyncPolicy
		isRolling, isProven bool
	}{
		"automatic": {topology.AsyncAutomatic, false, false}, "automatic and rolling": {topology.AsyncAutomatic, true, false},
		"manual": {topology.AsyncManual, false, false}, "manual and rolling": {topology.AsyncManual, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunScenario(t, makePolicyOptions(test.policy), func(c *sim.Cluster) {
				c.WaitUntilSettled()
				simtest.RequireSyncWrite(c, t)
				c.RunFor(time.Second)
				byStopTime := c.DestroySite(simtest.East)
				restartSecondarySite(c, test.isRolling)
				withoutEvidence := planPromotion(c, t, promotion.FenceOptions{ClusterName: sim.ClusterName}, false)
				require.Equal(t, test.isProven, withoutEvidence.Verdict == verdict.NoDataLoss)
				require.Equal(t, !test.isProven, withoutEvidence.LaterStatesPossiblyMissing)
				withIntactDisks := planPromotion(c, t, promotion.FenceOptions{ClusterName: sim.ClusterName}, true)
				require.Equal(t, test.policy == topology.AsyncManual, withIntactDisks.Verdict == verdict.NoDataLoss)
				for _, evidence := range []promotion.FenceOptions{byStopTime, makeStateEvidence(1)} {
					report := planPromotion(c, t, evidence, false)
					require.Equal(t, verdict.NoDataLoss, report.Verdict)
					require.Empty(t, report.RestartedNodes)
				}
			})
		})
	}
}
