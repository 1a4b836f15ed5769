package disks

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func hangQueues(p *sim.Process, first env.Queue, count int) {
	for index := range env.Queue(count) {
		p.HungQueues[first+index] = true
	}
}

func hasReadStallAlarm(c *sim.Cluster) bool {
	return slices.ContainsFunc(c.GetSummary().GetAlarms(), func(raised *twinkvv1.Alarm) bool { return raised.Kind == "disk-read-stalled" })
}

func TestStalledReadOfClientMovesLeadership(t *testing.T) {
	runStorageTest(t, "get", func(t *testing.T, c *sim.Cluster, layout simtest.ShardLayout) {
		hangQueues(layout[0], env.QueueGet, env.GetQueueCount)
		for range 5 {
			c.SubmitAttempt(c.FindLeader(0), c.NewGet(0, 0))
			c.RunFor(time.Second)
		}
		require.Equal(t, command.CodeOK, simtest.RunAttempt(c, c.NewGet(0, 1)))
		require.Equal(t, command.CodeOK, simtest.RunAttempt(c, c.NewPut(0, 1)))
		clear(layout[0].HungQueues)
	})
	runStorageTest(t, "scan", func(t *testing.T, c *sim.Cluster, layout simtest.ShardLayout) {
		hangQueues(layout[0], env.QueueScan, env.ScanQueueCount)
		c.SubmitAttempt(layout[0], c.NewScan(0))
		c.RunFor(2 * timing.ApplyTimeout)
		require.Same(t, layout[0], c.FindLeader(0), "a long scan without a stalled read")
		layout[0].Storage.State.SetPendingRead(true)
		c.RunFor(timing.ApplyTimeout + time.Second)
		require.Same(t, layout[1], c.FindLeader(0))
		layout[0].Storage.State.SetPendingRead(false)
		clear(layout[0].HungQueues)
	})
}

// Behind a cut link, a site of two nodes needs both for every majority.
func TestNodeWithStalledReadStillVotes(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 4, ShardCount: 4}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		heal := c.Network.CutLink()
		c.RunFor(20 * time.Second)
		stalledNode := c.FindLeader(0)
		hangQueues(stalledNode, env.QueueGet, env.GetQueueCount)
		c.SubmitAttempt(stalledNode, c.NewGet(0, 0))
		c.RunFor(2 * timing.ApplyTimeout)
		for shard := range base.ShardID(c.Options.ShardCount) {
			require.Equal(t, command.CodeOK, simtest.RunAttempt(c, c.NewPut(shard, 1)))
			require.Equal(t, command.CodeOK, simtest.RunAttempt(c, c.NewGet(shard, 1)))
		}
		clear(stalledNode.HungQueues)
		heal()
	})
}

func TestStalledBackgroundReadChangesNoRole(t *testing.T) {
	runStorageTest(t, "leader", func(t *testing.T, c *sim.Cluster, layout simtest.ShardLayout) {
		layout[0].Storage.State.SetPendingRead(true)
		for range 10 {
			c.RunOperations(time.Second, c.NewPut(0, 0), c.NewGet(0, 1))
			c.RunFor(time.Second)
			require.Same(t, layout[0], c.FindLeader(0))
		}
		require.True(t, hasReadStallAlarm(c))
		require.InDelta(t, 10*time.Second-timing.ApplyTimeout, layout[0].GetNode().GetDiskStallDuration(), float64(time.Second))
		layout[0].Storage.State.SetPendingRead(false)
		c.RunFor(3 * time.Second)
		require.False(t, hasReadStallAlarm(c))
		require.Zero(t, layout[0].GetNode().GetDiskStallDuration())
	})
}

func TestDiscardOfSlowSectorDelaysNoWrite(t *testing.T) {
	const readDuration = 7 * time.Second
	unneededRange := engine.KeyRange{Start: []byte("d\x00\x00\x00\x07"), End: []byte("d\x00\x00\x00\x08")}
	runStorageTest(t, "the recheck is slow", func(t *testing.T, c *sim.Cluster, layout simtest.ShardLayout) {
		leader, recheckCount := layout[0], 0
		leader.Storage.State.SetRecheckHook(func() {
			queue := leader.RunningQueue
			leader.HungQueues[queue] = true
			recheckCount++
			c.Schedule(readDuration, func() { delete(leader.HungQueues, queue) })
		})
		leader.Storage.State.DamageRange(unneededRange)
		for range 100 {
			c.RunOperations(500*time.Millisecond, c.NewPut(0, 0), c.NewGet(0, 1))
			c.RunFor(300 * time.Millisecond)
		}
		require.Positive(t, recheckCount)
		require.Empty(t, leader.GetNode().GetStore().RecheckDamagedRanges())
	})
	runStorageTest(t, "a worker never becomes idle", func(_ *testing.T, c *sim.Cluster, layout simtest.ShardLayout) {
		hangQueues(layout[0], env.QueueScan, env.ScanQueueCount)
		c.SubmitAttempt(layout[0], c.NewScan(0))
		c.RunFor(time.Second)
		layout[0].Storage.State.DamageRange(unneededRange)
		c.RunFor(time.Second)
		c.RunOperations(2*timing.ApplyTimeout, c.NewPut(0, 0), c.NewGet(0, 1))
		clear(layout[0].HungQueues)
	})
}
