package promotion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/proof"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// P7: a secondary node that has been down for seconds cannot have become a voter, whatever its role was.
func TestLongDownNodeKeepsNoDataLoss(t *testing.T) {
	for name, slot := range map[string]int{"voter": 2, "learner": 3} {
		t.Run(name, func(t *testing.T) {
			simtest.RunDisasterTest(t, func(c *sim.Cluster) {
				absent := c.GetLayout(0)[slot]
				absent.HoldDown()
				c.RunFor(4 * time.Second)
				report, lost := c.Promote(c.DestroySite(simtest.East))
				simtest.RequireVerdict(t, report)
				require.Equal(t, []string{absent.Spec.Name}, report.MissingNodes)
				require.Empty(t, lost)
			})
		})
	}
}

// L returns just as S is cut off. S holds the suspension, so L must not acknowledge a sync write in its stead.
func TestSuspendedLearnerAcknowledgesNoSyncWrite(t *testing.T) {
	simtest.RunPromotionSchedule(t, func(c *sim.Cluster, _, _, s, l *sim.Process) {
		healLearner := c.Network.Block([]*sim.Process{l}, c.GetNodes())
		c.RunFor(4 * time.Second)
		require.True(t, s.GetGroup(0).GetCommittedConfig().FindNode(l.Spec.ID).Suspended)
		healVoter := c.Network.Block([]*sim.Process{s}, c.GetNodes())
		healLearner()
		write := c.NewPut(0, 0)
		c.RunOperations(20*time.Second, write)
		require.Greater(t, uint64(write.Response.StateID), uint64(1))
		evidence := c.DestroySite(simtest.East)
		l.HoldDown()
		healVoter()
		_, lost := c.Promote(evidence)
		require.Len(t, lost, 1)
	})
}

// S wins an election as the link fails, so its log ends with a write of a higher term than the dropped one.
func TestDroppedWriteBelowLastRetainedVersion(t *testing.T) {
	simtest.RunPromotionSchedule(t, func(c *sim.Cluster, a, b, s, _ *sim.Process) {
		// A appends the write and restarts before any peer receives it. B's campaign is lost, so S is elected.
		c.Network.Filter = func(frame *sim.Frame) bool {
			role := s.GetGroup(0).GetRole()
			isCampaignOfB := frame.From == b && b.GetGroup(0).GetRole() != raft.RoleFollower && role == raft.RoleFollower
			isFromLeaderS := frame.From == s && frame.To.Spec.Site == simtest.East && role == raft.RoleLeader
			return frame.Header.Kind != wire.KindShardMessages || frame.From != a && !isCampaignOfB && !isFromLeaderS
		}
		write := c.NewPut(0, 1)
		c.SubmitAttempt(a, write)
		c.RunFor(20 * time.Millisecond)
		a.Kill()
		c.WaitUntil("S to lead", 5*time.Second, func() bool { return s.GetGroup(0).GetRole() == raft.RoleLeader })
		c.SubmitAttempt(s, c.NewPut(0, 2))
		c.RunFor(5 * time.Millisecond)
		healLink := c.Network.CutLink()
		c.Network.Filter = nil
		a.Start()
		simtest.WaitForState(c, 2)
		c.RunFor(time.Second)
		simtest.WaitForResponse(c, c.SubmitAttempt(a, write))
		version := uint64(write.Response.Result.Version)
		evidence := c.DestroySite(simtest.East)
		healLink()
		report, lost := c.Promote(evidence) // It compares the ranges with every acknowledged write.
		require.Len(t, lost, 1)
		require.Less(t, version, report.Shards[0].GetLastRetainedVersion())
		require.Len(t, report.Shards[0].RetainedVersions, 2)
	})
}

var staleStateID = promotion.FenceOptions{ClusterName: sim.ClusterName, HighestAckedStateID: 1}

func TestReachablePrimaryRefutesLowerStateID(t *testing.T) {
	simtest.RunDisasterTest(t, func(c *sim.Cluster) {
		defer simtest.LoseWriteBehindCutLink(c)()
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), staleStateID)
		require.ErrorIs(t, err, proof.ErrEvidenceRefused)
		report, _ := c.Promote(simtest.NoEvidence)
		simtest.RequireVerdict(t, report, 2)
		require.Equal(t, verdict.BasisProven, report.Basis)
	})
}

func TestClientReportRefutesEvidenceAfterRestart(t *testing.T) {
	simtest.RunDisasterTest(t, func(c *sim.Cluster) {
		cutTime := promotion.FenceOptions{ClusterName: sim.ClusterName, PrimaryStoppedAt: c.GetWallTime()}
		defer simtest.LoseWriteBehindCutLink(c)()
		c.ReportState(simtest.West, 1, 1<<40) // An impossible report must not hide the true one.
		c.ReportState(simtest.West, 1, 2)
		c.DestroySite(simtest.East)
		for _, p := range c.GetSiteNodes(simtest.West) {
			p.Kill()
			p.Start()
			require.EqualValues(t, 1, p.GetNode().GetIdentity().StateID)
		}
		for _, refuted := range []promotion.FenceOptions{staleStateID, cutTime} {
			_, err := promotion.FencePrimary(c.NewCoordinator(nil), refuted)
			require.ErrorContains(t, err, "a client has told node")
		}
		report, _ := c.Promote(simtest.NoEvidence)
		require.Contains(t, report.PossiblyMissingStateIds, uint64(2))
	})
}

// The secondary site's clocks are ahead while it holds its leases. The true stop time must not hide state 2.
func TestStopTimeCountsWithinMeasuredOffset(t *testing.T) {
	const skew = 5 * time.Second
	for name, offsets := range map[string]struct{ primary, secondaryAtFence, operator time.Duration }{
		"secondary ahead":              {secondaryAtFence: skew},
		"secondary and operator ahead": {secondaryAtFence: skew, operator: skew},
		"both sites ahead, then reset": {primary: skew},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunDisasterTest(t, func(c *sim.Cluster) {
				c.SkewSiteClocks(simtest.East, offsets.primary)
				c.SkewSiteClocks(simtest.West, skew)
				c.RunFor(time.Second)
				defer simtest.LoseWriteBehindCutLink(c)()
				evidence := c.DestroySite(simtest.East)
				c.SkewSiteClocks(simtest.West, offsets.secondaryAtFence)
				coordinator := c.NewCoordinator(nil)
				coordinator.GetWallTime = func() time.Time { return c.GetWallTime().Add(offsets.operator) }
				fence, err := promotion.FencePrimary(coordinator, evidence)
				require.NoError(t, err)
				require.InDelta(t, skew.Milliseconds(), fence.ClockOffsetMs, 50)
				report, err := promotion.PromoteSecondary(coordinator, promotion.PromoteOptions{})
				require.NoError(t, err)
				simtest.RequireVerdict(t, report, 2)
				require.NotEmpty(t, c.CheckPromotion(report))
			})
		})
	}
}

// Only the controllers have witnesses of the two partners. Their shards must continue from the old disks.
func TestControllersExposeRolledBackPartners(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 2}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		rollBack := c.ScheduleRollback(0)
		c.RunFor(2 * time.Second)
		c.RunOperations(time.Second, c.NewPut(0, 0))
		c.RunFor(6 * time.Second)
		evidence := c.DestroySite(simtest.East)
		rollBack(simtest.West)
		c.RunFor(time.Second)
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), evidence)
		require.NoError(t, err)
		report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{ConfirmDisksIntact: true})
		require.NoError(t, err)
		simtest.RequireVerdict(t, report, 1, 2, 3, 4, 5) // The old disks hold no lease, and may lack a prepared state.
		require.Len(t, report.RolledBackNodes, 2)
		require.Len(t, c.CheckPromotion(report), 1)
		for _, p := range c.GetSiteNodes(simtest.West) {
			p.Kill()
			p.Start()
		}
		c.Rejoin(simtest.East)
		c.Converge()
		for _, p := range c.GetSiteNodes(simtest.West) {
			require.Empty(t, p.Quarantined)
		}
	})
}

func TestUnverifiedDiskSupportsOnlyAttestedVerdict(t *testing.T) {
	simtest.RunDisasterTest(t, func(c *sim.Cluster) {
		rebooted := c.GetLayout(0)[2]
		rebooted.CutPower()
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), simtest.NoEvidence) // It reaches the whole primary site.
		require.NoError(t, err)
		rebooted.Start()
		report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{DryRun: true})
		require.NoError(t, err)
		simtest.RequireVerdict(t, report, 1)
		require.Equal(t, verdict.BasisProven, report.Basis)
		require.Equal(t, []string{rebooted.Spec.Name}, report.RestartedNodes)
		report, err = promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{ConfirmDisksIntact: true})
		require.NoError(t, err)
		simtest.RequireVerdict(t, report)
		require.Equal(t, verdict.BasisAttested, report.Basis)
		c.CheckPromotion(report)
	})
}

func TestLateClientReportAmendsVerdict(t *testing.T) {
	for name, isBeforeActivation := range map[string]bool{"before the activation": true, "after the promotion": false} {
		t.Run(name, func(t *testing.T) {
			simtest.RunDisasterTest(t, func(c *sim.Cluster) {
				defer simtest.LoseWriteBehindCutLink(c)()
				c.DestroySite(simtest.East)
				_, err := promotion.FencePrimary(c.NewCoordinator(nil), staleStateID)
				require.NoError(t, err)
				report, err := promotion.PromoteSecondary(c.NewCoordinator(func(request *failoverpb.Request) bool {
					if isBeforeActivation && request.GetActivate() != nil {
						c.ReportState(simtest.West, 1, 2)
					}
					return false
				}), promotion.PromoteOptions{})

				require.NoError(t, err)
				require.Equal(t, verdict.BasisAttested, report.Basis)
				if !isBeforeActivation {
					c.ReportState(simtest.West, 1, 2)
				}
				plan, err := c.NewCoordinator(nil).ReadPlan()
				require.NoError(t, err)
				simtest.RequireVerdict(t, plan.Report, 2)
				require.Len(t, plan.Report.Amendments, 1)
				require.NotEmpty(t, c.CheckPromotion(plan.Report))
			})
		})
	}
}

// L is drained and removed without hearing of it, and the promotion makes it a voter again. The new layout omits
// it at once, but the configuration from before the promotion must not confirm its removal.
func TestForcedVoterIsNotRemovedByOlderConfig(t *testing.T) {
	simtest.RunPromotionSchedule(t, func(c *sim.Cluster, _, _, s, l *sim.Process) {
		spare := simtest.FindSpareSecondary(c, s, l)
		heal := c.Network.Block([]*sim.Process{l, spare}, c.GetNodes())
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: l.Spec.Name})
		c.WaitUntil("the removal", time.Minute, func() bool { return s.GetGroup(0).GetCommittedConfig().FindNode(l.Spec.ID) == nil })
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), c.DestroySite(simtest.East))
		require.NoError(t, err)
		_, err = promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
		require.NoError(t, err)
		c.RunFor(5 * time.Second)
		s.DiskLatency = 500 * time.Millisecond // The inquiry of L precedes the first commit.
		heal()
		c.RunOperations(20*time.Second, c.NewPut(0, 0))
		s.DiskLatency = 0
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: l.Spec.Name, Cancel: true})
	})
}

// runWithoutCheckpoints keeps checkpoints from saving the commit index.
func runWithoutCheckpoints(t *testing.T, script func(c *sim.Cluster, learner *sim.Process)) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 1, CheckpointSize: 8 << 20}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		script(c, c.GetLayout(0)[topology.SlotLearner])
	})
}

func drainAndRemove(c *sim.Cluster, p *sim.Process) {
	c.HasChangedNodes = true
	c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: p.Spec.Name})
	c.RunFor(20 * time.Second)
	c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: p.Spec.Name})
	p.HoldDown()
}

// promoteAfterRestarts loses the primary site, and restarts the running secondary processes before the fence.
func promoteAfterRestarts(c *sim.Cluster) *twinkvv1.PromotionReport {
	c.RunOperations(time.Minute, c.NewPut(0, 1))
	c.RunFor(time.Second)
	evidence := c.DestroySite(simtest.East)
	for _, p := range c.GetSiteNodes(simtest.West) {
		if p.IsRunning() {
			p.Kill()
			p.Start()
		}
	}
	c.RunFor(2 * time.Second)
	report, _ := c.Promote(evidence)
	return report
}

func TestRestartRemembersSuspendedLearner(t *testing.T) {
	runWithoutCheckpoints(t, func(c *sim.Cluster, learner *sim.Process) {
		learner.HoldDown()
		c.RunFor(5 * time.Second)
		simtest.RequireVerdict(t, promoteAfterRestarts(c))
	})
}

// The primary site is lost before the recovery marker reaches the secondary site.
func TestRemovedNodeDoesNotMakeReportNameSyncState(t *testing.T) {
	runWithoutCheckpoints(t, func(c *sim.Cluster, learner *sim.Process) {
		drainAndRemove(c, learner)
		heal := simtest.CutLinkUntilAsync(c)
		c.RunOperations(time.Minute, c.NewPut(0, 1))
		simtest.DropReplicationTo(c, c.GetSiteNodes(simtest.West)...)
		heal()
		simtest.WaitForState(c, 3)
		c.RunFor(time.Second)
		evidence := c.DestroySite(simtest.East)
		c.Network.Filter = nil
		report, _ := c.Promote(evidence)
		simtest.RequireVerdict(t, report, 2, 3)
	})
}

func TestRepeatedFenceKeepsProofOfFencedPrimary(t *testing.T) {
	runWithoutCheckpoints(t, func(c *sim.Cluster, _ *sim.Process) {
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), simtest.NoEvidence)
		require.NoError(t, err)
		c.DestroySite(simtest.East)
		simtest.RequireProvenVerdict(c, t)
	})
}

// The fence has read the state ID of every node, so no client can have received a higher one.
func TestClientReportDoesNotAmendVerdictOfFencedPrimary(t *testing.T) {
	runWithoutCheckpoints(t, func(c *sim.Cluster, _ *sim.Process) {
		simtest.RequireProvenVerdict(c, t)
		c.ReportState(simtest.West, 1, 2)
		require.Equal(t, verdict.NoDataLoss, c.ReadPlan().Report.Verdict)
	})
}

// Only one of three secondary nodes stores the announcement, so the maintenance cannot start.
func TestCanceledMaintenanceKeepsManualPolicyProof(t *testing.T) {
	for name, guard := range map[string]*twinkvv1.Settings{
		"manual":              simtest.ManualSettings,
		"manual with arbiter": {AsyncPolicy: simtest.ManualSettings.AsyncPolicy, ArbiterAddress: simtest.ArbiterSettings.ArbiterAddress},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunGuardTest(t, guard, func(t *testing.T, c *sim.Cluster) {
				nodes := c.GetSiteNodes(simtest.West)
				nodes[1].Kill()
				nodes[2].Kill()
				c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
				c.WaitUntil("the announcement", time.Minute, func() bool { return nodes[0].GetNode().GetAgent().GetPreparedID() == 2 })
				c.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
				c.RunFor(time.Second)
				nodes[1].Start()
				nodes[2].Start()
				simtest.WaitUntilProvable(c)
				c.RunOperations(time.Minute, c.NewPut(0, 0))
				require.EqualValues(t, 1, c.GetStateID())
				c.DestroySite(simtest.East)
				simtest.RequireProvenVerdict(c, t)
			})
		})
	}
}
