package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// P7: a secondary node that has been down for seconds cannot have become a voter, whatever its role was.
func TestLongDownNodeKeepsNoDataLoss(t *testing.T) {
	for name, slot := range map[string]int{"voter": 2, "learner": 3} {
		t.Run(name, func(t *testing.T) {
			runDisasterTest(t, func(c *Cluster) {
				absent := c.GetLayout(0)[slot]
				absent.holdDown()
				c.RunFor(4 * time.Second)
				report, lost := c.Promote(c.DestroySite(east))
				requireVerdict(t, report)
				require.Equal(t, []string{absent.Spec.Name}, report.MissingNodes)
				require.Empty(t, lost)
			})
		})
	}
}

// L returns just as S is cut off. S holds the suspension, so L must not acknowledge a sync write in its stead.
func TestSuspendedLearnerAcknowledgesNoSyncWrite(t *testing.T) {
	runPromotionSchedule(t, func(c *Cluster, _, _, s, l *Process) {
		healLearner := c.Network.Block([]*Process{l}, c.GetNodes())
		c.RunFor(4 * time.Second)
		require.True(t, s.GetGroup(0).GetCommittedConfig().FindNode(l.Spec.ID).Suspended)
		healVoter := c.Network.Block([]*Process{s}, c.GetNodes())
		healLearner()
		write := c.NewPut(0, 0)
		c.RunOperations(20*time.Second, write)
		require.Greater(t, uint64(write.Response.StateID), uint64(1))
		evidence := c.DestroySite(east)
		l.holdDown()
		healVoter()
		_, lost := c.Promote(evidence)
		require.Len(t, lost, 1)
	})
}

// S wins an election as the link fails, so its log ends with a write of a higher term than the dropped one.
func TestDroppedWriteBelowLastRetainedVersion(t *testing.T) {
	runPromotionSchedule(t, func(c *Cluster, a, b, s, _ *Process) {
		// A appends the write and restarts before any peer receives it. B's campaign is lost, so S is elected.
		c.Network.Filter = func(frame *Frame) bool {
			role := s.GetGroup(0).GetRole()
			isCampaignOfB := frame.From == b && b.GetGroup(0).GetRole() != raft.RoleFollower && role == raft.RoleFollower
			isFromLeaderS := frame.From == s && frame.To.Spec.Site == east && role == raft.RoleLeader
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
		c.waitForState(2)
		c.RunFor(time.Second)
		c.waitForResponse(c.SubmitAttempt(a, write))
		version := uint64(write.Response.Result.Version)
		evidence := c.DestroySite(east)
		healLink()
		report, lost := c.Promote(evidence) // It compares the ranges with every acknowledged write.
		require.Len(t, lost, 1)
		require.Less(t, version, report.Shards[0].GetLastRetainedVersion())
		require.Len(t, report.Shards[0].RetainedVersions, 2)
	})
}

// loseWriteBehindCutLink acknowledges one write in async state 2, of which the secondary site never hears.
func (c *Cluster) loseWriteBehindCutLink() (heal func()) {
	heal = c.Network.CutLink()
	c.waitForState(2)
	c.RunOperations(5*time.Second, c.NewPut(0, 0))
	return heal
}

var staleStateID = failover.FenceOptions{ClusterName: ClusterName, HighestAckedStateID: 1}

func TestReachablePrimaryRefutesLowerStateID(t *testing.T) {
	runDisasterTest(t, func(c *Cluster) {
		defer c.loseWriteBehindCutLink()()
		_, err := c.NewCoordinator(nil).FencePrimary(staleStateID)
		require.ErrorIs(t, err, failover.ErrEvidenceRefused)
		report, _ := c.Promote(noEvidence)
		requireVerdict(t, report, 2)
		require.Equal(t, failover.BasisProven, report.Basis)
	})
}

func TestClientReportRefutesEvidenceAfterRestart(t *testing.T) {
	runDisasterTest(t, func(c *Cluster) {
		cutTime := failover.FenceOptions{ClusterName: ClusterName, PrimaryStoppedAt: c.GetWallTime()}
		defer c.loseWriteBehindCutLink()()
		c.ReportState(west, 1, 1<<40) // An impossible report must not hide the true one.
		c.ReportState(west, 1, 2)
		c.DestroySite(east)
		for _, p := range c.GetSiteNodes(west) {
			p.Kill()
			p.Start()
			require.EqualValues(t, 1, p.GetNode().GetIdentity().StateID)
		}
		for _, refuted := range []failover.FenceOptions{staleStateID, cutTime} {
			_, err := c.NewCoordinator(nil).FencePrimary(refuted)
			require.ErrorContains(t, err, "a client has told node")
		}
		report, _ := c.Promote(noEvidence)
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
			runDisasterTest(t, func(c *Cluster) {
				c.skewSiteClocks(east, offsets.primary)
				c.skewSiteClocks(west, skew)
				c.RunFor(time.Second)
				defer c.loseWriteBehindCutLink()()
				evidence := c.DestroySite(east)
				c.skewSiteClocks(west, offsets.secondaryAtFence)
				coordinator := c.NewCoordinator(nil)
				coordinator.GetWallTime = func() time.Time { return c.GetWallTime().Add(offsets.operator) }
				fence, err := coordinator.FencePrimary(evidence)
				require.NoError(t, err)
				require.InDelta(t, skew.Milliseconds(), fence.ClockOffsetMs, 50)
				report, err := coordinator.PromoteSecondary(failover.PromoteOptions{})
				require.NoError(t, err)
				requireVerdict(t, report, 2)
				require.NotEmpty(t, c.CheckPromotion(report))
			})
		})
	}
}

// Only the controllers have witnesses of the two partners. Their shards must continue from the old disks.
func TestControllersExposeRolledBackPartners(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 2, ShardCount: 2}, func(c *Cluster) {
		c.WaitUntilSettled()
		rollBack := c.scheduleRollback(0)
		c.RunFor(2 * time.Second)
		c.RunOperations(time.Second, c.NewPut(0, 0))
		c.RunFor(6 * time.Second)
		evidence := c.DestroySite(east)
		rollBack(west)
		c.RunFor(time.Second)
		_, err := c.NewCoordinator(nil).FencePrimary(evidence)
		require.NoError(t, err)
		report, err := c.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{ConfirmDisksIntact: true})
		require.NoError(t, err)
		requireVerdict(t, report, 1, 2, 3, 4, 5) // The old disks hold no lease, and may lack a prepared state.
		require.Len(t, report.RolledBackNodes, 2)
		require.Len(t, c.CheckPromotion(report), 1)
		for _, p := range c.GetSiteNodes(west) {
			p.Kill()
			p.Start()
		}
		c.Rejoin(east)
		c.Converge()
		for _, p := range c.GetSiteNodes(west) {
			require.Empty(t, p.Quarantined)
		}
	})
}

func TestUnverifiedDiskSupportsOnlyAttestedVerdict(t *testing.T) {
	runDisasterTest(t, func(c *Cluster) {
		rebooted := c.GetLayout(0)[2]
		rebooted.CutPower()
		_, err := c.NewCoordinator(nil).FencePrimary(noEvidence) // It reaches the whole primary site.
		require.NoError(t, err)
		rebooted.Start()
		report, err := c.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{DryRun: true})
		require.NoError(t, err)
		requireVerdict(t, report, 1)
		require.Equal(t, failover.BasisProven, report.Basis)
		require.Equal(t, []string{rebooted.Spec.Name}, report.RestartedNodes)
		report, err = c.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{ConfirmDisksIntact: true})
		require.NoError(t, err)
		requireVerdict(t, report)
		require.Equal(t, failover.BasisAttested, report.Basis)
		c.CheckPromotion(report)
	})
}

func TestLateClientReportAmendsVerdict(t *testing.T) {
	for name, isBeforeActivation := range map[string]bool{"before the activation": true, "after the promotion": false} {
		t.Run(name, func(t *testing.T) {
			runDisasterTest(t, func(c *Cluster) {
				defer c.loseWriteBehindCutLink()()
				c.DestroySite(east)
				_, err := c.NewCoordinator(nil).FencePrimary(staleStateID)
				require.NoError(t, err)
				report, err := c.NewCoordinator(func(request *failoverpb.Request) bool {
					if isBeforeActivation && request.GetActivate() != nil {
						c.ReportState(west, 1, 2)
					}
					return false
				}).PromoteSecondary(failover.PromoteOptions{})
				require.NoError(t, err)
				require.Equal(t, failover.BasisAttested, report.Basis)
				if !isBeforeActivation {
					c.ReportState(west, 1, 2)
				}
				plan, err := c.NewCoordinator(nil).ReadPlan()
				require.NoError(t, err)
				requireVerdict(t, plan.Report, 2)
				require.Len(t, plan.Report.Amendments, 1)
				require.NotEmpty(t, c.CheckPromotion(plan.Report))
			})
		})
	}
}

// L is drained and removed without hearing of it, and the promotion makes it a voter again. The new layout omits
// it at once, but the configuration from before the promotion must not confirm its removal.
func TestForcedVoterIsNotRemovedByOlderConfig(t *testing.T) {
	runPromotionSchedule(t, func(c *Cluster, _, _, s, l *Process) {
		spare := c.findSpareSecondary(s, l)
		heal := c.Network.Block([]*Process{l, spare}, c.GetNodes())
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: l.Spec.Name})
		c.WaitUntil("the removal", time.Minute, func() bool { return s.GetGroup(0).GetCommittedConfig().FindNode(l.Spec.ID) == nil })
		_, err := c.NewCoordinator(nil).FencePrimary(c.DestroySite(east))
		require.NoError(t, err)
		_, err = c.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{})
		require.NoError(t, err)
		c.RunFor(5 * time.Second)
		s.DiskLatency = 500 * time.Millisecond // The inquiry of L precedes the first commit.
		heal()
		c.RunOperations(20*time.Second, c.NewPut(0, 0))
		s.DiskLatency = 0
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: l.Spec.Name, Cancel: true})
	})
}
