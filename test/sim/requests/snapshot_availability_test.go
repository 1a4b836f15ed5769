package requests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/storage/space"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// startRequest returns the function that waits up to timeout for the response.
func startRequest(p *sim.Process, request command.Request) func(timeout time.Duration) *command.Response {
	var received *command.Response
	p.SubmitRequest(request, func(response *command.Response) { received = new(*response) })
	return func(timeout time.Duration) *command.Response {
		p.Cluster.WaitUntil("the response", timeout, func() bool { return received != nil })
		return received
	}
}

// prepareSnapshotGet returns a get of a snapshot that all replicas of shard 0 hold, and that shard's learner.
func prepareSnapshotGet(c *sim.Cluster) (command.Request, *sim.Process) {
	c.WaitUntilSettled()
	simtest.OverwriteAllShards(c)
	snapshot := c.CreateSnapshot(time.Second)
	simtest.OverwriteAllShards(c)
	c.RunFor(8 * time.Second)
	return command.Request{Query: command.Query{Kind: command.QueryGet, Key: c.GetKey(0, 0), Snapshot: &snapshot}}, c.GetLayout(0)[topology.SlotLearner]
}

func TestHungDiskPassesSnapshotReadsOn(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1}, func(c *sim.Cluster) {
		get, learner := prepareSnapshotGet(c)
		learner.HungQueues[env.QueueLog], learner.HungQueues[env.QueueHistory] = true, true
		require.Equal(t, command.CodeSnapshotUnavailable, startRequest(learner, get)(4*time.Second).Code)
		require.Equal(t, command.CodeSnapshotUnavailable, startRequest(learner, get)(10*time.Millisecond).Code)
		clear(learner.HungQueues)
		learner.WaitForSnapshotCode(*get.Query.Snapshot, 0, command.CodeOK)
	})
}

func TestOnlyExpiryWithinRetentionIsEarly(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, makeRetentionOptions(20*time.Second), func(c *sim.Cluster) {
		get, learner := prepareSnapshotGet(c)
		learner.DiskUsage.Level = space.LevelFull
		learner.WaitForSnapshotCode(*get.Query.Snapshot, 0, command.CodeSnapshotExpired)
		learner.DiskUsage.Level = space.LevelNormal
		require.True(t, startRequest(learner, get)(time.Second).IsEarlyExpiry)
		c.RunFor(20 * time.Second)
		response := startRequest(learner, get)(time.Second)
		require.Equal(t, command.CodeSnapshotExpired, response.Code)
		require.False(t, response.IsEarlyExpiry)
	})
}

func TestRestartedSecondarySiteServesBothSitesSnapshotRead(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1}, func(c *sim.Cluster) {
		get, learner := prepareSnapshotGet(c)
		heal := c.Network.CutLink()
		for _, p := range c.GetSite(simtest.West) {
			p.CutPower()
			p.Start()
		}
		c.RunFor(3 * time.Second)
		get.RequireBothSites = true
		require.Equal(t, command.CodeOK, startRequest(learner, get)(time.Second).Code)
		heal()
	})
}

func TestNewLeaderOutsideSyncBlamesNoSecondarySite(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		c.RunFor(5 * time.Second)
		restarted, countsByCode := c.FindLeader(1), map[command.Code]int{}
		get := command.Request{Shard: 1, RequireBothSites: true, Query: command.Query{Kind: command.QueryGet, Key: c.GetKey(1, 0)}}
		restarted.Kill()
		c.Schedule(time.Second, restarted.Start)
		for range 8000 {
			if leader := c.FindLeader(1); leader != nil {
				leader.SubmitRequest(get, func(response *command.Response) { countsByCode[response.Code]++ })
			}
			c.RunFor(500 * time.Microsecond)
		}
		require.Positive(t, countsByCode[command.CodeOK])
		require.Zero(t, countsByCode[command.CodeSecondaryUnavailable])
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
	})
}

func TestSnapshotGetsLoadFewValuesAtOnce(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1}, func(c *sim.Cluster) {
		const getCount = 1000
		get, learner := prepareSnapshotGet(c)
		foundCount := 0
		for range getCount {
			learner.SubmitRequest(get, func(response *command.Response) { foundCount += len(response.Page.Items) })
		}
		c.WaitUntil("all values", 5*time.Second, func() bool {
			require.Less(t, len(learner.Run.Queues[env.QueueHistory]), 100)
			return foundCount == getCount
		})
	})
}

// runSnapshotRequest submits request to p once, and returns the code and the snapshot of the response.
func runSnapshotRequest(p *sim.Process, request command.Request) (code command.Code, snapshot base.Snapshot) {
	isAnswered := false
	p.SubmitRequest(request, func(response *command.Response) {
		snapshot, _ = command.DecodeSnapshotPage(response.Page)
		code, isAnswered = response.Code, true
	})
	p.Cluster.WaitUntil("the response", time.Minute, func() bool { return isAnswered })
	return code, snapshot
}

// requireSnapshotAtTime restarts coordinator after a failover, and requires that unixMilli selects expected on every node.
func requireSnapshotAtTime(t *testing.T, c *sim.Cluster, coordinator *sim.Process, unixMilli int64, expected base.Snapshot) {
	c.RunFor(2 * sim.MaxRetransmissionTime)
	c.CreateSnapshot(time.Minute)
	c.Network.Filter = nil
	coordinator.Start()
	c.WaitUntilSettled()
	c.WaitBetweenSnapshotRounds()
	for _, p := range c.GetLayout(0) {
		query := command.Query{Kind: command.QueryFindSnapshot, Snapshot: &base.Snapshot{UnixMilli: unixMilli}}
		_, found := runSnapshotRequest(p, command.Request{Query: query})
		require.Equal(t, expected, found, p.String())
	}
}

func TestTimeSelectsRequestedSnapshotAfterCoordinatorCrash(t *testing.T) {
	for name, isolatedSlot := range map[string]int{"without the primary voter": 1, "without the secondary voter": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				c.WaitBetweenSnapshotRounds()
				layout := c.GetLayout(0)
				simtest.DropReplicationTo(c, layout[isolatedSlot])
				created := c.CreateSnapshot(time.Minute)
				c.Network.Filter = func(frame *sim.Frame) bool { return frame.From != layout[0] }
				layout[0].Kill()
				requireSnapshotAtTime(t, c, layout[0], created.UnixMilli, created)
			})
		})
	}
}

func TestNoTimeSelectsSnapshotThatOnlyFormerCoordinatorKnows(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.WaitBetweenSnapshotRounds()
		coordinator := c.FindLeader(command.CoordinatorShard)
		catalog := coordinator.GetNode().GetSnapshotCatalog()
		previous := catalog.GetNewest()
		c.WaitUntil("a periodic snapshot", time.Minute, func() bool { return catalog.GetNewest() != previous })
		c.Network.Filter = func(frame *sim.Frame) bool { return frame.From != coordinator }
		c.RunFor(100 * time.Millisecond)
		coordinator.Kill()
		skipped := catalog.GetNewest()
		requireSnapshotAtTime(t, c, coordinator, skipped.UnixMilli, previous)
		require.Equal(t, skipped, coordinator.GetNode().GetSnapshotCatalog().FindByEpoch(skipped.Epoch))
	})
}
