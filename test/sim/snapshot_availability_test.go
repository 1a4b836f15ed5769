package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/storage/space"
)

// startRequest returns the function that waits up to timeout for the response.
func (p *Process) startRequest(request command.Request) func(timeout time.Duration) *command.Response {
	var received *command.Response
	p.submitRequest(request, func(response *command.Response) { received = new(*response) })
	return func(timeout time.Duration) *command.Response {
		p.cluster.WaitUntil("the response", timeout, func() bool { return received != nil })
		return received
	}
}

// prepareSnapshotGet returns a get of a snapshot that all replicas of shard 0 hold, and that shard's learner.
func (c *Cluster) prepareSnapshotGet() (command.Request, *Process) {
	c.WaitUntilSettled()
	c.overwriteAllShards()
	snapshot := c.CreateSnapshot(time.Second)
	c.overwriteAllShards()
	c.RunFor(8 * time.Second)
	return command.Request{Query: command.Query{Kind: command.QueryGet, Key: c.GetKey(0, 0), Snapshot: &snapshot}}, c.GetLayout(0)[topology.SlotLearner]
}

func TestHungDiskPassesSnapshotReadsOn(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1}, func(c *Cluster) {
		get, learner := c.prepareSnapshotGet()
		learner.HungQueues[env.QueueLog], learner.HungQueues[env.QueueHistory] = true, true
		require.Equal(t, command.CodeSnapshotUnavailable, learner.startRequest(get)(4*time.Second).Code)
		require.Equal(t, command.CodeSnapshotUnavailable, learner.startRequest(get)(10*time.Millisecond).Code)
		clear(learner.HungQueues)
		learner.WaitForSnapshotCode(*get.Query.Snapshot, 0, command.CodeOK)
	})
}

func TestOnlyExpiryWithinRetentionIsEarly(t *testing.T) {
	t.Parallel()
	runScenario(t, makeRetentionOptions(20*time.Second), func(c *Cluster) {
		get, learner := c.prepareSnapshotGet()
		learner.DiskUsage.Level = space.LevelFull
		learner.WaitForSnapshotCode(*get.Query.Snapshot, 0, command.CodeSnapshotExpired)
		learner.DiskUsage.Level = space.LevelNormal
		require.True(t, learner.startRequest(get)(time.Second).IsEarlyExpiry)
		c.RunFor(20 * time.Second)
		response := learner.startRequest(get)(time.Second)
		require.Equal(t, command.CodeSnapshotExpired, response.Code)
		require.False(t, response.IsEarlyExpiry)
	})
}

func TestRestartedSecondarySiteServesBothSitesSnapshotRead(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1}, func(c *Cluster) {
		get, learner := c.prepareSnapshotGet()
		heal := c.Network.CutLink()
		for _, p := range c.GetSite(west) {
			p.CutPower()
			p.Start()
		}
		c.RunFor(3 * time.Second)
		get.RequireBothSites = true
		require.Equal(t, command.CodeOK, learner.startRequest(get)(time.Second).Code)
		heal()
	})
}

func TestNewLeaderOutsideSyncBlamesNoSecondarySite(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		c.RunFor(5 * time.Second)
		restarted, countsByCode := c.FindLeader(1), map[command.Code]int{}
		get := command.Request{Shard: 1, RequireBothSites: true, Query: command.Query{Kind: command.QueryGet, Key: c.GetKey(1, 0)}}
		restarted.Kill()
		c.Schedule(time.Second, restarted.Start)
		for range 8000 {
			if leader := c.FindLeader(1); leader != nil {
				leader.submitRequest(get, func(response *command.Response) { countsByCode[response.Code]++ })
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
	runScenario(t, Options{Seed: 1}, func(c *Cluster) {
		const getCount = 1000
		get, learner := c.prepareSnapshotGet()
		foundCount := 0
		for range getCount {
			learner.submitRequest(get, func(response *command.Response) { foundCount += len(response.Page.Items) })
		}
		c.WaitUntil("all values", 5*time.Second, func() bool {
			require.Less(t, len(learner.run.queues[env.QueueHistory]), 100)
			return foundCount == getCount
		})
	})
}
