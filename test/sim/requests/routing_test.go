package requests

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func TestRouterRetriesThroughLeaderFailures(t *testing.T) {
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.StartClients(6, 20*time.Millisecond)
		for range 5 {
			c.RunFor(time.Second)
			leader := c.FindLeader(0)
			leader.Kill()
			c.RunFor(2 * time.Second)
			leader.Start()
			c.WaitUntilSettled()
		}
		require.Greater(t, c.Counts["routed success"], 500)
		require.Zero(t, c.Counts["routed outcome-unknown"]+c.Counts["routed not-applied"], "the router hides a leader's failure")
		c.StopClients()
		c.ResolveOperations()
		c.CheckHistory(c.Operations)
	})
}

// runWithUnassignedLeader runs script while two third voters, which no layout names, are the majority of shard 0.
func runWithUnassignedLeader(t *testing.T, script func(*sim.Cluster)) {
	options := sim.Options{NodeCount: 5, Settings: topology.MakeDefaultSettings()}
	options.Settings.RepairAfter = timing.SingleSiteRepairDelay
	simtest.RunThirdVoterTest(t, options, func(c *sim.Cluster, layout simtest.ShardLayout) {
		defer simtest.StartAllExcept(c)
		defer c.Network.CutLink()()
		host := simtest.WaitForThirdVoter(c)
		c.PollUntil("the copy", time.Minute, func() bool { return !simtest.GetLeaderConfig(c).FindNode(host.Spec.ID).LogOnly })
		simtest.PreventOptionalCopies(c)
		layout[topology.SlotPrimaryVoter].Kill()
		c.RunFor(2 * time.Second)
		simtest.WaitForThirdVoter(c)
		layout[topology.SlotLeader].Kill()
		c.PollUntil("the third voter to lead", 5*time.Second, func() bool { return c.FindLeader(0) == host })
		require.Same(t, layout[topology.SlotPrimaryVoter], c.GetLayout(0)[topology.SlotPrimaryVoter], "the repair must not have started")
		script(c)
	})
}

// requireSuccessThroughNewRouter runs operation through a client that knows only the layouts.
func requireSuccessThroughNewRouter(c *sim.Cluster, t *testing.T, operation *sim.Operation) {
	client, isFinished := c.NewRoutedClient(), false
	defer client.StopRouter()
	c.PollUntil("the client's topology", 5*time.Second, func() bool {
		client.RequestRefresh(0)
		return client.Router.GetTopology() != nil
	})
	client.SubmitOperation(operation, func() { isFinished = true })
	c.WaitUntil("the outcome", time.Minute, func() bool { return isFinished })
	require.Equal(t, 1, c.Counts["routed success"])
}

func TestRouterFindsLeaderOutsideLayout(t *testing.T) {
	runWithUnassignedLeader(t, func(c *sim.Cluster) { requireSuccessThroughNewRouter(c, t, c.NewPut(0, 0)) })
}

func TestRouterFindsSnapshotOutsideLayout(t *testing.T) {
	runWithUnassignedLeader(t, func(c *sim.Cluster) {
		snapshot := c.CreateSnapshot(10 * time.Second)
		scan := c.NewScan(0)
		scan.Request.Query.Snapshot = &snapshot
		requireSuccessThroughNewRouter(c, t, scan)
	})
}

func TestShardWithLeaderOutsideLayoutIsRepaired(t *testing.T) {
	runWithUnassignedLeader(t, func(c *sim.Cluster) {
		c.PollUntil("the repair of both primary replicas", 2*timing.SingleSiteRepairDelay, func() bool {
			layout := c.GetLayout(0)
			return !slices.ContainsFunc(layout[:topology.SlotSecondaryVoter], func(p *sim.Process) bool {
				return p.GetGroup(0) == nil || p.GetGroup(0).IsLogOnly() || !p.GetGroup(0).CanCampaign()
			})
		})
		simtest.RunPuts(c, 1)
	})
}

func TestVoterWithoutLinkIsNoProtection(t *testing.T) {
	simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, layout simtest.ShardLayout) {
		heal := c.Network.Block([]*sim.Process{layout[topology.SlotPrimaryVoter]}, c.GetSite(simtest.West))
		c.RunFor(simtest.ProtectionTimeout)
		require.EqualValues(t, 1, c.GetSummary().UnprotectedShardCount)
		require.True(t, c.GetSummary().Degraded)
		heal()
		c.PollUntil("protection", simtest.ProtectionTimeout, func() bool { return c.GetSummary().UnprotectedShardCount == 0 })
	})
}
