package promotion

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// runMinorityTest gives script the four secondary nodes of one shard: its voter, its learner, and two without a replica.
func runMinorityTest(t *testing.T, script func(c *sim.Cluster, secondaries []*sim.Process)) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 4, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.StartClients(3, 100*time.Millisecond)
		c.RunFor(time.Second)
		layout := c.GetLayout(0)
		others := slices.DeleteFunc(slices.Clone(c.GetSiteNodes(simtest.West)), func(p *sim.Process) bool { return slices.Contains(layout[:], p) })
		script(c, slices.Concat(layout[2:], others))
		c.AllowsRebuilds = true
		c.RestoreSite(simtest.West)
		c.Rejoin(simtest.East)
		c.Converge()
	})
}

func addDeadNodes(evidence promotion.FenceOptions, nodes ...*sim.Process) promotion.FenceOptions {
	evidence.DeadNodes, evidence.ConfirmDataLoss = simtest.HoldDownNodes(nodes...), sim.ClusterName
	return evidence
}

func TestHalfOfSiteWithEveryReplicaIsPromotedWithoutLoss(t *testing.T) {
	runMinorityTest(t, func(c *sim.Cluster, secondaries []*sim.Process) {
		evidence := addDeadNodes(c.DestroySite(simtest.East), secondaries[2:]...)
		tryFence := func(deadNodes []string, confirmation string) error {
			options := evidence
			options.DeadNodes, options.ConfirmDataLoss = deadNodes, confirmation
			_, err := promotion.FencePrimary(c.NewCoordinator(nil), options)
			return err
		}
		refusal, _ := errors.AsType[*failover.QuorumError](tryFence(nil, sim.ClusterName))
		require.Equal(t, evidence.DeadNodes, refusal.MissingNodes)
		require.ErrorIs(t, tryFence(evidence.DeadNodes[:1], sim.ClusterName), failover.ErrNoMajority)
		require.ErrorIs(t, tryFence(evidence.DeadNodes, ""), promotion.ErrMinorityUnconfirmed)
		require.ErrorContains(t, tryFence([]string{secondaries[0].Spec.Name}, sim.ClusterName), "answers with its disk")
		require.ErrorContains(t, tryFence([]string{c.GetLayout(0)[0].Spec.Name}, sim.ClusterName), "not a storage node of site")
		require.False(t, secondaries[0].InspectDisk().Identity.Fenced)

		report, lost := c.Promote(evidence)
		simtest.RequireVerdict(t, report)
		require.Equal(t, verdict.BasisAttested, report.Basis)
		require.Empty(t, lost)
		c.RunOperations(10*time.Second, c.NewPut(0, 0))
	})
}

func TestSingleNodeIsPromoted(t *testing.T) {
	runMinorityTest(t, func(c *sim.Cluster, secondaries []*sim.Process) {
		report, _ := c.Promote(addDeadNodes(c.DestroySite(simtest.East), secondaries[0], secondaries[2], secondaries[3]))
		simtest.RequireVerdict(t, report, 1)
		require.Equal(t, []string{secondaries[0].Spec.Name}, report.Shards[0].MissingMembers)
		c.RunOperations(10*time.Second, c.NewPut(0, 0))
	})
}

// The survivors are half of the last set that they know, with current disks. The other half has replaced them, and passed through several states.
func TestRepairedHalfOfSiteBoundsNoStateID(t *testing.T) {
	runMinorityTest(t, func(c *sim.Cluster, secondaries []*sim.Process) {
		c.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{RepairAfterMs: 3000}})
		heal := c.Network.Block(secondaries[:2], slices.Concat(c.GetSite(simtest.East), secondaries[2:], simtest.ListSiteControllers(c, simtest.West)))
		waitForNodeSet(c, secondaries[2:])
		waitForProtection(c)
		for range 2 {
			simtest.CutLinkUntilAsync(c)()
			waitForProtection(c)
		}
		highestStateID := c.GetSummary().StateId
		c.StopClients() // They would report that state ID.
		c.RunFor(sim.AttemptTimeout)
		c.DestroySite(simtest.East)
		evidence := addDeadNodes(simtest.NoEvidence, secondaries[2:]...)
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), evidence)
		require.NoError(t, err)
		report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
		require.NoError(t, err)
		heal()
		lost := c.CheckPromotion(report)
		require.Empty(t, report.RestartedNodes)
		require.NotEmpty(t, lost)
		require.True(t, report.LaterStatesPossiblyMissing)
		require.Greater(t, report.StateId, highestStateID)
		require.EqualValues(t, base.InitialStateID, report.LastStateId)
	})
}

// Two dead nodes return after the plan is chosen, and form a majority with one of its acceptors.
func TestMajorityCompletesPlanOfMinority(t *testing.T) {
	runMinorityTest(t, func(c *sim.Cluster, secondaries []*sim.Process) {
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), addDeadNodes(c.DestroySite(simtest.East), secondaries[2:]...))
		require.NoError(t, err)
		var chosen *failoverpb.Proposal
		_, err = promotion.PromoteSecondary(c.NewCoordinator(func(request *failoverpb.Request) bool {
			if chosen = request.GetActivate(); chosen != nil {
				simtest.HoldDownNodes(secondaries[:2]...)
			}
			return false
		}), promotion.PromoteOptions{})
		require.Error(t, err)
		plan, err := chosen.UnpackPlan()
		require.NoError(t, err)
		for _, p := range []*sim.Process{secondaries[0], secondaries[2], secondaries[3]} {
			simtest.Release(p)
		}
		c.RunFor(time.Second)
		report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{AllowMissingNodes: true})
		require.NoError(t, err)
		require.Equal(t, plan.Report.MissingNodes, report.MissingNodes)
		require.Equal(t, plan.Report.StateId, report.StateId)
		simtest.Release(secondaries[1])
		c.RunFor(time.Second)
		_, err = promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
		require.NoError(t, err)
		require.Empty(t, c.CheckPromotion(report))
	})
}
