package promotion

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/proof"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// A refused fence has seen state 2 on the primary site. The same evidence stays refused once that site is gone.
func TestRefusedFenceStoresPrimaryStateID(t *testing.T) {
	simtest.RunDisasterTest(t, func(c *sim.Cluster) {
		defer simtest.LoseWriteBehindCutLink(c)()
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), staleStateID)
		require.ErrorIs(t, err, proof.ErrEvidenceRefused)
		c.DestroySite(simtest.East)
		for _, p := range c.GetSiteNodes(simtest.West) {
			p.Kill()
			p.Start()
		}
		_, err = promotion.FencePrimary(c.NewCoordinator(nil), staleStateID)
		require.ErrorIs(t, err, proof.ErrEvidenceRefused)
		report, _ := c.Promote(simtest.NoEvidence)
		simtest.RequireVerdict(t, report, 2)
	})
}

// A refused fence has seen the primary site serve after the stated stop time, but still in state 1.
func TestRefusedFenceStoresPrimaryServingTime(t *testing.T) {
	simtest.RunDisasterTest(t, func(c *sim.Cluster) {
		cutTime := promotion.FenceOptions{ClusterName: sim.ClusterName, PrimaryStoppedAt: c.GetWallTime().Add(time.Nanosecond)}
		defer c.Network.CutLink()()
		c.RunFor(time.Second)
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), cutTime)
		require.ErrorIs(t, err, proof.ErrEvidenceRefused)
		defer simtest.LoseWriteBehindCutLink(c)()
		trueStopTime := c.DestroySite(simtest.East)
		_, err = promotion.FencePrimary(c.NewCoordinator(nil), cutTime)
		require.ErrorIs(t, err, proof.ErrEvidenceRefused)
		report, _ := c.Promote(trueStopTime)
		simtest.RequireVerdict(t, report, 2)
	})
}

// No client has written since state 2, so that evidence is true although the secondary site has later states.
func TestHighestAckedStateIDOfIdleClientsIsAccepted(t *testing.T) {
	simtest.RunPromotionSchedule(t, func(c *sim.Cluster, _, _, _, _ *sim.Process) {
		simtest.LoseWriteBehindCutLink(c)()
		c.WaitUntilSettled()
		c.DestroySite(simtest.East)
		evidence := c.MakeClientEvidence()
		require.EqualValues(t, 2, evidence.HighestAckedStateID)
		report, _ := c.Promote(evidence)
		simtest.RequireVerdict(t, report, 5) // A copy of an old status would look the same.
	})
}

// The secondary nodes give up a long lease, and their old disks still claim it.
func TestReleasedLeaseOnRolledBackDiskProvesNothing(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		setAsyncAfter := func(duration time.Duration) {
			settings := &twinkvv1.Settings{AsyncAfterMs: duration.Milliseconds(), MaxWriteStallMs: 3 * duration.Milliseconds()}
			c.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: settings})
			c.RunFor(3 * time.Second)
		}
		setAsyncAfter(time.Hour)
		rollBack := c.ScheduleRollback(0)
		setAsyncAfter(4 * time.Second)
		simtest.LoseWriteBehindCutLink(c)
		trueStopTime := c.DestroySite(simtest.East)
		rollBack(simtest.West)
		c.RunFor(time.Second)
		report, lost := c.Promote(trueStopTime)
		require.Len(t, lost, 1)
		require.Contains(t, report.PossiblyMissingStateIds, uint64(2))
	})
}

func TestClientReportOfImpossibleGenerationIsIgnored(t *testing.T) {
	simtest.RunDisasterTest(t, func(c *sim.Cluster) {
		c.ReportState(simtest.West, 0, 2)
		c.ReportState(simtest.West, math.MaxUint32, 2)
		report, _ := c.Promote(c.DestroySite(simtest.East))
		simtest.RequireVerdict(t, report)
	})
}

// The old disks of the whole secondary site know nothing of three outages, and its controllers are down.
func TestHighestAckedStateIDExceedsRolledBackDisks(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		rollBack := c.ScheduleRollback(0)
		for range 3 {
			simtest.CutLinkUntilAsync(c)()
			c.WaitUntilSettled()
		}
		c.RunOperations(time.Second, c.NewPut(0, 0))
		c.DestroySite(simtest.East)
		simtest.CutPowerOfAll(c.GetControllers())
		c.RunFor(2 * sim.MaxRetransmissionTime)
		rollBack(simtest.West)
		report, lost := c.Promote(c.MakeClientEvidence())
		require.Len(t, lost, 1)
		require.Contains(t, report.PossiblyMissingStateIds, uint64(10))
	})
}

// The rolled-back disks have state 1, so only the client's report refutes the stated state ID 2.
func TestVerdictUsesClientReportAboveRolledBackDisks(t *testing.T) {
	t.Parallel()
	for _, outageCount := range []int{1, 3} {
		simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
			c.WaitUntilSettled()
			rollBack := c.ScheduleRollback(0)
			for range outageCount {
				simtest.CutLinkUntilAsync(c)()
				c.WaitUntilSettled()
			}
			c.RunOperations(time.Second, c.NewPut(0, 0))
			c.DestroySite(simtest.East)
			simtest.CutPowerOfAll(c.GetControllers())
			c.RunFor(2 * sim.MaxRetransmissionTime)
			rollBack(simtest.West)
			c.ReportState(simtest.West, 1, c.MakeClientEvidence().HighestAckedStateID)
			_, err := promotion.FencePrimary(c.NewCoordinator(nil), promotion.FenceOptions{ClusterName: sim.ClusterName, HighestAckedStateID: 2})
			require.ErrorIs(t, err, proof.ErrEvidenceRefused)
			require.ErrorContains(t, err, "a client has told")
			report, _ := c.Promote(simtest.NoEvidence)
			require.True(t, report.LaterStatesPossiblyMissing)
		})
	}
}

func TestLeaseRefutesFalseClientReport(t *testing.T) {
	runWithoutCheckpoints(t, func(c *sim.Cluster, _ *sim.Process) {
		c.RunFor(sim.RecordDelay)
		c.ReportState(simtest.West, 1, 2)
		report, _ := c.Promote(c.DestroySite(simtest.East))
		simtest.RequireVerdict(t, report)
	})
}

// State 2 never began, but the certificate needs no signature, so nothing tells this report from a true one of an earlier client.
func TestLimitFalseClientReportAmendsVerdict(t *testing.T) {
	runWithoutCheckpoints(t, func(c *sim.Cluster, _ *sim.Process) {
		c.RunFor(sim.RecordDelay)
		report, _ := c.Promote(c.DestroySite(simtest.East))
		simtest.RequireVerdict(t, report)
		c.ReportState(simtest.West, 1, 2)
		actual := c.ReadPlan().Report.Verdict
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, verdict.NoDataLoss, actual) })
	})
}

// The leases have expired, so only the signature shows that state 2 never began. The client has that of state 1.
func TestFalseClientReportChangesNoVerdict(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Second, c.NewPut(0, 0))
		signatures := []uint64{0, c.FindLeader(0).GetNode().SignState(1, 1)}
		reportFalseState := func() {
			for _, signature := range signatures {
				c.DeliverStateReport(simtest.West, command.StateReport{Generation: 1, StateID: 2, Signature: signature, NeedsSignature: true})
			}
		}
		evidence := c.DestroySite(simtest.East)
		evidence.HighestAckedStateID = 1
		c.RunFor(10 * time.Second)
		reportFalseState()
		c.Promote(evidence)
		reportFalseState()
		c.RunFor(30 * time.Second)
		reportFalseState()
		simtest.RequireVerdict(t, c.ReadPlan().Report)
	})
}

// After the promotion, the nodes have replaced the control copy whose key has signed the report.
func TestSignedClientReportRefutesEvidence(t *testing.T) {
	for name, isLate := range map[string]bool{"before the fence": false, "after the promotion": true} {
		t.Run(name, func(t *testing.T) {
			simtest.RunDisasterTest(t, func(c *sim.Cluster) {
				defer simtest.LoseWriteBehindCutLink(c)()
				report := command.StateReport{Generation: 1, StateID: 2, Signature: c.FindLeader(0).GetNode().SignState(1, 2), NeedsSignature: true}
				require.NotZero(t, report.Signature)
				c.DestroySite(simtest.East)
				if !isLate {
					c.DeliverStateReport(simtest.West, report)
					_, err := promotion.FencePrimary(c.NewCoordinator(nil), staleStateID)
					require.ErrorIs(t, err, proof.ErrEvidenceRefused)
					c.Promote(simtest.NoEvidence)
					return
				}
				_, err := promotion.FencePrimary(c.NewCoordinator(nil), staleStateID)
				require.NoError(t, err)
				_, err = promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
				require.NoError(t, err)
				survivor := c.GetSiteNodes(simtest.West)[0]
				c.WaitUntil("the next key", time.Minute, func() bool { return survivor.GetNode().SignState(2, 1) != 0 })
				c.DeliverStateReport(simtest.West, report)
				simtest.RequireVerdict(t, c.ReadPlan().Report, 2)
				require.NotEmpty(t, c.CheckPromotion(c.ReadPlan().Report))
			})
		})
	}
}

// A fence with false evidence reaches only one node, and fails. The corrected fence reaches only the other two.
func TestCorrectedFenceReplacesFailedOne(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		simtest.CutLinkUntilAsync(c)
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		c.DestroySite(simtest.East)
		nodes := c.GetSiteNodes(simtest.West)
		_, err := promotion.FencePrimary(c.NewCoordinator(func(request *failoverpb.Request) bool {
			if request.GetFence() != nil {
				nodes[1].Kill()
				nodes[2].Kill()
			}
			return false
		}), promotion.FenceOptions{ClusterName: sim.ClusterName, HighestAckedStateID: 1})

		require.ErrorIs(t, err, failover.ErrNoMajority)

		nodes[0].Kill()
		sim.MakeGroupStart(nodes[1:])()
		c.RunFor(time.Second)
		_, err = promotion.FencePrimary(c.NewCoordinator(nil), simtest.NoEvidence)
		require.NoError(t, err)
		nodes[0].Start()
		c.RunFor(time.Second)
		report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
		require.NoError(t, err)
		simtest.RequireVerdict(t, report, 2)
	})
}

// The controllers commit async just before the fence stops every storage node, none of which has heard of that state.
func TestStateThatNoNodeUsedAmendsNothing(t *testing.T) {
	simtest.RunPromotionSchedule(t, func(c *sim.Cluster, _, _, _, _ *sim.Process) {
		healLink := c.DropCrossSiteFrames()
		c.Network.GetExtraDelay = func(frame *sim.Frame) time.Duration {
			if frame.Header.StateID > 1 && frame.To.GetNode() != nil {
				return 200 * time.Millisecond
			}
			return 0
		}
		simtest.WaitForState(c, 2)
		report, _ := c.Promote(simtest.NoEvidence)
		require.Equal(t, verdict.NoDataLoss, report.Verdict)
		c.Network.GetExtraDelay = nil
		healLink()
		c.RunFor(10 * time.Second)
		require.Empty(t, c.ReadPlan().Report.Amendments)

		c.AllowsRebuilds = true
		c.RunAdmin(&twinkvv1.RejoinRequest{}) // It needs no export.
		c.WaitUntilSettled()
		require.Empty(t, c.ReadPlan().Report.Amendments)
	})
}
