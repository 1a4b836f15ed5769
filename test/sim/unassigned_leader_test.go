package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
)

// runWithUnassignedLeader runs script while two third voters, which no layout names, are the majority of shard 0.
func runWithUnassignedLeader(t *testing.T, script func(*Cluster)) {
	options := Options{NodeCount: 5, Settings: topology.MakeDefaultSettings()}
	options.Settings.RepairAfter = timing.SingleSiteRepairDelay
	runThirdVoterTest(t, options, func(c *Cluster, layout shardLayout) {
		defer c.startAllExcept()
		defer c.Network.CutLink()()
		host := c.waitForThirdVoter()
		c.PollUntil("the copy", time.Minute, func() bool { return !c.getLeaderConfig().FindNode(host.Spec.ID).LogOnly })
		c.preventOptionalCopies()
		layout[topology.SlotPrimaryVoter].Kill()
		c.RunFor(2 * time.Second)
		c.waitForThirdVoter()
		layout[topology.SlotLeader].Kill()
		c.PollUntil("the third voter to lead", 5*time.Second, func() bool { return c.FindLeader(0) == host })
		require.Same(t, layout[topology.SlotPrimaryVoter], c.GetLayout(0)[topology.SlotPrimaryVoter], "the repair must not have started")
		script(c)
	})
}

// requireSuccessThroughNewRouter runs operation through a client that knows only the layouts.
func (c *Cluster) requireSuccessThroughNewRouter(t *testing.T, operation *Operation) {
	client, isFinished := c.newRoutedClient(), false
	defer client.stopRouter()
	c.PollUntil("the client's topology", 5*time.Second, func() bool {
		client.requestRefresh(0)
		return client.router.GetTopology() != nil
	})
	client.submitOperation(operation, func() { isFinished = true })
	c.WaitUntil("the outcome", time.Minute, func() bool { return isFinished })
	require.Equal(t, 1, c.counts["routed success"])
}

func TestRouterFindsLeaderOutsideLayout(t *testing.T) {
	runWithUnassignedLeader(t, func(c *Cluster) { c.requireSuccessThroughNewRouter(t, c.NewPut(0, 0)) })
}

func TestRouterFindsSnapshotOutsideLayout(t *testing.T) {
	runWithUnassignedLeader(t, func(c *Cluster) {
		snapshot := c.CreateSnapshot(10 * time.Second)
		scan := c.NewScan(0)
		scan.request.Query.Snapshot = &snapshot
		c.requireSuccessThroughNewRouter(t, scan)
	})
}

func TestShardWithLeaderOutsideLayoutIsRepaired(t *testing.T) {
	runWithUnassignedLeader(t, func(c *Cluster) {
		c.PollUntil("the repair of both primary replicas", 2*timing.SingleSiteRepairDelay, func() bool {
			layout := c.GetLayout(0)
			return !slices.ContainsFunc(layout[:topology.SlotSecondaryVoter], func(p *Process) bool {
				return p.GetGroup(0) == nil || p.GetGroup(0).IsLogOnly() || !p.GetGroup(0).CanCampaign()
			})
		})
		c.runPuts(1)
	})
}

func TestVoterWithoutLinkIsNoProtection(t *testing.T) {
	runThirdVoterTest(t, Options{}, func(c *Cluster, layout shardLayout) {
		heal := c.Network.Block([]*Process{layout[topology.SlotPrimaryVoter]}, c.GetSite(west))
		c.RunFor(protectionTimeout)
		require.EqualValues(t, 1, c.GetSummary().UnprotectedShardCount)
		require.True(t, c.GetSummary().Degraded)
		heal()
		c.PollUntil("protection", protectionTimeout, func() bool { return c.GetSummary().UnprotectedShardCount == 0 })
	})
}
