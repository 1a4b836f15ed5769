package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
)

func TestBothSitesSnapshotCreationWaitsForFloor(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *Cluster) {
		requireCreationCode := func(expected command.Code) base.Snapshot {
			request := command.Request{Query: command.Query{Kind: command.QueryCreateSnapshot}, RequireBothSites: true}
			code, snapshot := c.FindLeader(command.CoordinatorShard).runSnapshotRequest(request)
			require.Equal(t, expected, code)
			return snapshot
		}
		c.WaitUntilSettled()
		requireCreationCode(command.CodeOK)

		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		c.RunFor(10 * time.Second)
		require.Equal(t, base.ModeAsync.String(), c.GetSummary().Mode)
		created := requireCreationCode(command.CodeOK)
		for _, p := range c.GetSiteNodes(west) {
			require.GreaterOrEqual(t, p.GetNode().GetCompleteEpoch(0), created.Epoch)
		}

		heal := c.Network.CutLink()
		requireCreationCode(command.CodeSecondaryUnavailable) // The floor is current when this request arrives.
		requireCreationCode(command.CodeSecondaryUnavailable)
		heal()
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
	})
}

// The snapshot would have every write that has stalled behind the cut link, and that later commits in async.
func TestBothSitesSnapshotCreationFailsInSyncBehindCutLink(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		heal := c.Network.CutLink()
		require.Equal(t, base.ModeSync, c.GetStateID().GetMode())
		request := command.Request{Query: command.Query{Kind: command.QueryCreateSnapshot}, RequireBothSites: true}
		code, _ := c.FindLeader(command.CoordinatorShard).runSnapshotRequest(request)
		require.Equal(t, command.CodeSecondaryUnavailable, code)
		heal()
	})
}

// Both west replicas of shard 0 fail during a switchover to west, so only east has that shard's later write.
func TestBothSitesSnapshotNeedsLeadersInPrimarySite(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 5, ShardCount: 12}, func(c *Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		failedNodes := layout[topology.SlotSecondaryVoter:]
		c.RunAdmin(&twinkvv1.SwitchoverRequest{Site: SiteNames[west]})
		c.WaitUntil("the new primary site", time.Minute, func() bool { return c.GetTopology().PrimarySite == west })
		for _, p := range failedNodes {
			p.Kill()
		}
		u := &unevenCluster{Cluster: c, t: t}
		write := u.runOperation(u.NewPut(0, 0))
		require.Equal(t, base.ModeAsync, write.Response.StateID.GetMode())
		c.RunFor(3 * time.Second)
		request := command.Request{Query: command.Query{Kind: command.QueryCreateSnapshot}, RequireBothSites: true}
		code, _ := c.FindLeader(command.CoordinatorShard).runSnapshotRequest(request)
		require.Equal(t, command.CodeNotServing, code)
		for _, p := range failedNodes {
			p.Start()
		}
	})
}

// The creation has passed the check of its leaders, and still waits for the floor, when west becomes the primary site.
func TestSwitchoverEndsWaitOfBothSitesSnapshot(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 5, ShardCount: 12}, func(c *Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		failedNodes := layout[topology.SlotSecondaryVoter:]
		for _, p := range failedNodes {
			p.Kill()
		}
		var codes []command.Code
		request := command.Request{Query: command.Query{Kind: command.QueryCreateSnapshot}, RequireBothSites: true}
		c.FindLeader(command.CoordinatorShard).submitRequest(request, func(response *command.Response) {
			codes = append(codes, response.Code)
		})
		c.RunFor(100 * time.Millisecond)
		c.RunAdmin(&twinkvv1.SwitchoverRequest{Site: SiteNames[west]})
		c.WaitUntil("the response", time.Minute, func() bool { return len(codes) > 0 })
		require.Equal(t, west, c.GetTopology().PrimarySite)
		require.NotEqual(t, command.CodeOK, codes[0])
		for _, p := range failedNodes {
			p.Start()
		}
	})
}
