package requests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// runInAsyncWithLink runs scenario in async mode, with a secondary voter that is current.
func runInAsyncWithLink(t *testing.T, scenario func(*sim.Cluster)) {
	settings := topology.MakeDefaultSettings()
	settings.RecoverAfter = time.Minute
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 1, Settings: settings}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		healLink := c.Network.CutLink()
		simtest.WaitForState(c, 2)
		healLink()
		c.RunFor(3 * time.Second)
		c.RunOperations(5*time.Second, c.NewPut(0, 0).RequireBothSites())
		scenario(c)
	})
}

func TestBothSitesReadWaitsForSecondaryVoter(t *testing.T) {
	runInAsyncWithLink(t, func(c *sim.Cluster) {
		c.Network.Filter = func(frame *sim.Frame) bool {
			return frame.Header.Kind != wire.KindShardMessages || frame.From.Spec.Site == frame.To.Spec.Site
		}
		write := c.NewPut(0, 0)
		c.RunOperations(time.Second, write)
		require.False(t, write.Response.BothSites)

		expiring := c.NewGet(0, 0).RequireBothSites()
		expiring.Request.Timeout = 200 * time.Millisecond
		leader := c.FindLeader(0)
		expired, waiting := c.SubmitAttempt(leader, expiring), c.SubmitAttempt(leader, c.NewScan(0).RequireBothSites())
		c.RunFor(500 * time.Millisecond)
		require.Equal(t, command.CodeTimeout, expired.Response.Code)
		require.Empty(t, expired.Response.Page.Items)
		require.Nil(t, waiting.Response)

		c.Network.Filter = nil
		simtest.WaitForResponse(c, waiting)
		require.Equal(t, write.Response.Result.Version, waiting.Response.Page.Items[0].Version)
	})
}

// A query runs after all entries of its apply task, so it can observe entries beyond its read index. Attempt
// checks every response against the disks of both sites.
func TestBothSitesReadCoversEntriesBeyondReadIndex(t *testing.T) {
	runInAsyncWithLink(t, func(c *sim.Cluster) {
		c.Network.LinkJitter = 5 * time.Millisecond
		leader := c.FindLeader(0)
		var reads []*sim.Attempt
		for range 500 {
			reads = append(reads, c.SubmitAttempt(leader, c.NewGet(0, 0).RequireBothSites()))
			c.SubmitAttempt(leader, c.NewPut(0, 0))
			c.RunFor(c.DrawDuration(0, time.Millisecond))
		}
		c.RunFor(time.Second)
		for _, read := range reads {
			require.Equal(t, command.CodeOK, read.Response.Code)
		}
	})
}

func TestBothSitesSnapshotCreationWaitsForFloor(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		requireCreationCode := func(expected command.Code) base.Snapshot {
			request := command.Request{Query: command.Query{Kind: command.QueryCreateSnapshot}, RequireBothSites: true}
			code, snapshot := runSnapshotRequest(c.FindLeader(command.CoordinatorShard), request)
			require.Equal(t, expected, code)
			return snapshot
		}
		c.WaitUntilSettled()
		requireCreationCode(command.CodeOK)

		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		c.RunFor(10 * time.Second)
		require.Equal(t, base.ModeAsync.String(), c.GetSummary().Mode)
		created := requireCreationCode(command.CodeOK)
		for _, p := range c.GetSiteNodes(simtest.West) {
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
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		heal := c.Network.CutLink()
		require.Equal(t, base.ModeSync, c.GetStateID().GetMode())
		request := command.Request{Query: command.Query{Kind: command.QueryCreateSnapshot}, RequireBothSites: true}
		code, _ := runSnapshotRequest(c.FindLeader(command.CoordinatorShard), request)
		require.Equal(t, command.CodeSecondaryUnavailable, code)
		heal()
	})
}

// Both west replicas of shard 0 fail during a switchover to west, so only east has that shard's later write.
func TestBothSitesSnapshotNeedsLeadersInPrimarySite(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 5, ShardCount: 12}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		failedNodes := layout[topology.SlotSecondaryVoter:]
		c.RunAdmin(&twinkvv1.SwitchoverRequest{Site: sim.SiteNames[simtest.West]})
		c.WaitUntil("the new primary site", time.Minute, func() bool { return c.GetTopology().PrimarySite == simtest.West })
		for _, p := range failedNodes {
			p.Kill()
		}
		u := &simtest.UnevenCluster{Cluster: c, T: t}
		write := u.RunOperation(u.NewPut(0, 0))
		require.Equal(t, base.ModeAsync, write.Response.StateID.GetMode())
		c.RunFor(3 * time.Second)
		request := command.Request{Query: command.Query{Kind: command.QueryCreateSnapshot}, RequireBothSites: true}
		code, _ := runSnapshotRequest(c.FindLeader(command.CoordinatorShard), request)
		require.Equal(t, command.CodeNotServing, code)
		for _, p := range failedNodes {
			p.Start()
		}
	})
}

// The creation has passed the check of its leaders, and still waits for the floor, when west becomes the primary site.
func TestSwitchoverEndsWaitOfBothSitesSnapshot(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 5, ShardCount: 12}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		failedNodes := layout[topology.SlotSecondaryVoter:]
		for _, p := range failedNodes {
			p.Kill()
		}
		var codes []command.Code
		request := command.Request{Query: command.Query{Kind: command.QueryCreateSnapshot}, RequireBothSites: true}
		c.FindLeader(command.CoordinatorShard).SubmitRequest(request, func(response *command.Response) {
			codes = append(codes, response.Code)
		})
		c.RunFor(100 * time.Millisecond)
		c.RunAdmin(&twinkvv1.SwitchoverRequest{Site: sim.SiteNames[simtest.West]})
		c.WaitUntil("the response", time.Minute, func() bool { return len(codes) > 0 })
		require.Equal(t, simtest.West, c.GetTopology().PrimarySite)
		require.NotEqual(t, command.CodeOK, codes[0])
		for _, p := range failedNodes {
			p.Start()
		}
	})
}
