package promotion

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// runRepairTest runs script under load, on a cluster that starts to repair a node after 3 s.
func runRepairTest(t *testing.T, nodeCount int, script func(c *sim.Cluster, secondaries []*sim.Process)) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: nodeCount, ShardCount: 8}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{RepairAfterMs: 3000}})
		c.StartClients(3, 100*time.Millisecond)
		script(c, c.GetSiteNodes(simtest.West))
	})
}

// waitForNodeSet returns once each of members has stored a node set of exactly those nodes.
func waitForNodeSet(c *sim.Cluster, members []*sim.Process) {
	var expected []uint32
	for _, p := range members {
		expected = append(expected, uint32(p.Spec.ID))
	}
	c.PollUntil("the node set", time.Minute, func() bool {
		return !slices.ContainsFunc(members, func(p *sim.Process) bool {
			return !slices.Equal(p.InspectDisk().GetAgentRecord().GetSet().GetNodes(), expected)
		})
	})
}

func waitForProtection(c *sim.Cluster) {
	c.RunFor(2 * time.Second)
	c.PollUntil("sync and the end of the repair", 2*time.Minute, func() bool {
		summary := c.GetSummary()
		return summary.GetMode() == base.ModeSync.String() && summary.LaggingShardCount == 0 && summary.Operation == ""
	})
	c.RunFor(3 * time.Second)
}

// Four of six nodes die in turn, so the last repair runs while most of the site's nodes are down.
func TestRepairedSiteIsPromotedWithoutItsDeadNodes(t *testing.T) {
	runRepairTest(t, 6, func(c *sim.Cluster, secondaries []*sim.Process) {
		for index, p := range secondaries[:4] {
			p.HoldDown()
			waitForNodeSet(c, secondaries[index+1:])
			waitForProtection(c)
		}
		report, lost := c.Promote(c.DestroySite(simtest.East))
		simtest.RequireVerdict(t, report)
		require.Empty(t, lost)
		require.EqualValues(t, base.InitialStateID, report.LastStateId)
		c.RestoreSite(simtest.West)
		c.Rejoin(simtest.East)
		c.Converge()
	})
}

// The new controller leader has no report of the dead nodes, and the others are no majority.
func TestSyncReturnsAfterRepairOfHalfOfSite(t *testing.T) {
	runRepairTest(t, 4, func(c *sim.Cluster, secondaries []*sim.Process) {
		// The first version of a set needs no confirmation, and a change of the policy makes another.
		c.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{AsyncPolicy: "manual"}})
		c.RunFor(time.Second)
		c.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{AsyncPolicy: "automatic"}})
		c.RunFor(time.Second)
		layout := c.GetLayout(0)
		simtest.HoldDownNodes(layout[2:]...)
		controllers := simtest.ListSiteControllers(c, simtest.East)
		for _, p := range controllers {
			p.CutPower()
			p.Start()
			c.RunFor(time.Second)
		}
		waitForNodeSet(c, slices.DeleteFunc(slices.Clone(secondaries), func(p *sim.Process) bool { return p.IsHeldDown }))
		waitForProtection(c)
		require.Greater(t, c.GetSummary().StateId, uint64(base.InitialStateID))
		c.AllowsRebuilds = true
		c.RestoreSite(simtest.West)
		waitForNodeSet(c, secondaries)
		c.Converge()
	})
}

// The repaired nodes return with the sets of their last minutes, and with replicas that miss every later write.
func TestRepairedNodesAloneAreNoMajority(t *testing.T) {
	runRepairTest(t, 5, func(c *sim.Cluster, secondaries []*sim.Process) {
		for index, p := range secondaries[:3] {
			p.HoldDown()
			waitForNodeSet(c, secondaries[index+1:])
			waitForProtection(c)
		}
		evidence := c.DestroySite(simtest.East)
		simtest.HoldDownNodes(secondaries[3:]...)
		for _, p := range secondaries[:3] {
			simtest.Release(p)
		}
		c.RunFor(time.Second)
		evidence.ConfirmDataLoss = sim.ClusterName
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), evidence)
		require.ErrorIs(t, err, failover.ErrNoMajority)
	})
}
