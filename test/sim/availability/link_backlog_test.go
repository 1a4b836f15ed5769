package availability

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// TestMarkerWaitsForBacklogInConnections ends a maintenance while 8 s of writes are queued for the link.
func TestMarkerWaitsForBacklogInConnections(t *testing.T) {
	t.Parallel()
	settings := topology.MakeDefaultSettings()
	settings.RecoverAfter = time.Second
	options := sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1, Settings: settings, CheckpointSize: 16 << 20}
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		simtest.WaitForState(c, 2)
		c.RunFor(2 * time.Second)
		limitConnections(c, c.FindLeader(0))
		for range 32 {
			c.RunOperations(time.Second, simtest.NewIncompressiblePut(c, 50_000))
		}
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
		for deadline := c.GetTime() + 15*time.Second; c.GetTime() < deadline; c.RunFor(200 * time.Millisecond) {
			startedAt := c.GetTime()
			c.RunOperations(time.Minute, c.NewPut(0, 1))
			require.Less(t, c.GetTime()-startedAt, 3*time.Second)
		}
		require.EqualValues(t, 4, c.GetStateID())
	})
}

// limitConnections gives each foreground connection from leader to the other site a fixed bandwidth.
func limitConnections(c *sim.Cluster, leader *sim.Process) { limitConnectionsTo(c, leader, 200_000) }

func limitConnectionsTo(c *sim.Cluster, leader *sim.Process, connectionBytesPerSecond int) {
	limitSelectedConnections(c, connectionBytesPerSecond, func(frame *sim.Frame) bool { return frame.From == leader && frame.To.Spec.Site != simtest.East })
}

// limitSelectedConnections gives each foreground connection whose frames are selected a fixed bandwidth.
func limitSelectedConnections(c *sim.Cluster, connectionBytesPerSecond int, isSelected func(*sim.Frame) bool) {
	busyUntil := map[[2]*sim.Process]time.Duration{}
	c.Network.GetExtraDelay = func(frame *sim.Frame) time.Duration {
		if !isSelected(frame) || frame.Lane != env.LaneForeground {
			return 0
		}
		ends := [2]*sim.Process{frame.From, frame.To}
		busyUntil[ends] = max(busyUntil[ends], c.GetTime()) + time.Second*time.Duration(len(frame.Data))/time.Duration(connectionBytesPerSecond)
		return busyUntil[ends] - c.GetTime()
	}
}

// TestLargeWritesOnSlowLinkStayInSync has writes that take 2 s each to cross.
func TestLargeWritesOnSlowLinkStayInSync(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1, CheckpointSize: 16 << 20}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Second, c.NewPut(0, 1))
		limitConnections(c, c.FindLeader(0))
		for range 5 {
			attempt := c.StartAttempt(c.FindLeader(0), simtest.NewIncompressiblePut(c, 400_000), c.CompleteOperation)
			c.PollUntil("the acknowledgment", 5*time.Second, func() bool {
				require.Zero(t, c.GetSummary().BlockedShardCount)
				return attempt.Response != nil
			})
		}
		require.EqualValues(t, 1, c.GetStateID())
	})
}

// TestBlockedShardDoesNotFillByteWindow checks the allowance of the queue that all shards of a node share.
func TestBlockedShardDoesNotFillByteWindow(t *testing.T) {
	t.Parallel()
	settings := topology.MakeDefaultSettings()
	settings.AsyncPolicy = topology.AsyncManual
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1, Settings: settings, CheckpointSize: 16 << 20}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		heal := c.Network.CutLink()
		c.RunFor(settings.MaxWriteStall + 2*time.Second)
		leader := c.FindLeader(0)
		getStartSize := func() int {
			writes, _ := leader.GetNode().GetAllowances()
			return writes.StartSize
		}
		idleSize := getStartSize()
		for range 10 {
			attempt := c.StartAttempt(leader, simtest.NewIncompressiblePut(c, 100_000), c.CompleteOperation)
			c.RunFor(100 * time.Millisecond)
			require.Nil(t, attempt.Response)
			require.Equal(t, idleSize, getStartSize())
		}
		c.PollUntil("the blocked shard", 2*time.Second, func() bool { return c.GetSummary().BlockedShardCount == 1 })
		heal()
		c.WaitUntilSettled()
		c.RunFor(10 * time.Second)
		require.Equal(t, idleSize, getStartSize())
	})
}

func TestBlockedShardShedsNoOtherWrites(t *testing.T) {
	t.Parallel()
	const shardCount = 32
	settings := topology.MakeDefaultSettings()
	settings.AsyncPolicy = topology.AsyncManual
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 5, ShardCount: shardCount, Settings: settings}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		leader, layout := c.FindLeader(0), c.GetLayout(0)
		stopped := []*sim.Process{layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner]}
		isBlocked := func(shard base.ShardID) bool {
			other := c.GetLayout(shard)
			return slices.Contains(stopped, other[topology.SlotSecondaryVoter]) && slices.Contains(stopped, other[topology.SlotLearner])
		}
		healthyShard := base.ShardID(1)
		for c.FindLeader(healthyShard) != leader || isBlocked(healthyShard) {
			healthyShard++
			require.Less(t, int(healthyShard), shardCount)
		}
		for _, process := range stopped {
			process.Kill()
		}
		c.RunFor(settings.MaxWriteStall + 2*time.Second)
		for range 512 {
			c.StartAttempt(leader, simtest.NewIncompressiblePut(c, 8), c.CompleteOperation)
			c.RunFor(15 * time.Millisecond)
		}
		var attempts []*sim.Attempt
		for range 100 {
			attempts = append(attempts, c.StartAttempt(leader, c.NewPut(healthyShard, 1), c.CompleteOperation))
			c.RunFor(50 * time.Millisecond)
		}
		c.RunFor(time.Second)
		for _, attempt := range attempts {
			require.Equal(t, command.CodeOK, attempt.Response.Code)
		}
		for _, process := range stopped {
			process.Start()
		}
		c.WaitUntilSettled()
	})
}

// The writes use 60% and 80% of each connection, so the outage's backlog needs seconds to cross.
func TestShortCutOnBusyLinkStaysInSync(t *testing.T) {
	t.Parallel()
	for _, valueSize := range []int{12_000, 16_000} {
		simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1, CheckpointSize: 16 << 20}, func(c *sim.Cluster) {
			c.WaitUntilSettled()
			leader := c.FindLeader(0)
			limitConnections(c, leader)
			var attempts []*sim.Attempt
			runWrites := func(duration time.Duration) {
				for deadline := c.GetTime() + duration; c.GetTime() < deadline; c.RunFor(100 * time.Millisecond) {
					attempts = append(attempts, c.StartAttempt(leader, simtest.NewIncompressiblePut(c, valueSize), c.CompleteOperation))
				}
			}
			runWrites(5 * time.Second)
			require.EqualValues(t, 1, c.GetStateID())
			heal := c.Network.CutLink()
			runWrites(2800 * time.Millisecond)
			heal()
			runWrites(8 * time.Second)
			c.RunFor(3 * time.Second)
			require.EqualValues(t, 1, c.GetStateID(), "valueSize=%d", valueSize)
			for _, attempt := range attempts {
				require.Equal(t, command.CodeOK, attempt.Response.Code)
			}
		})
	}
}

func TestBacklogOfShortCutCrossesLinkOnce(t *testing.T) {
	t.Parallel()
	const writeCount, valueSize, remoteReplicaCount = 25, 4000, 2
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1, CheckpointSize: 16 << 20}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		leader, sentSize := c.FindLeader(0), 0
		heal := c.Network.CutLink()
		for range writeCount {
			c.StartAttempt(leader, simtest.NewIncompressiblePut(c, valueSize), c.CompleteOperation)
			c.RunFor(100 * time.Millisecond)
		}
		c.Network.GetExtraDelay = func(frame *sim.Frame) time.Duration {
			if frame.From == leader && frame.To.Spec.Site != simtest.East && len(frame.Data) >= valueSize {
				sentSize += len(frame.Data)
			}
			return 0
		}
		heal()
		c.RunFor(2 * time.Second)
		require.LessOrEqual(t, sentSize, remoteReplicaCount*writeCount*valueSize*11/10)
		require.GreaterOrEqual(t, sentSize, writeCount*valueSize)
	})
}

// The clients offer five times the bandwidth of each connection.
func TestFaultOnSaturatedLinkStaysInSync(t *testing.T) {
	t.Parallel()
	cutLinkFor := func(duration time.Duration) func(*sim.Cluster, func(time.Duration)) {
		return func(c *sim.Cluster, runWrites func(time.Duration)) {
			heal := c.Network.CutLink()
			runWrites(duration)
			heal()
		}
	}
	for name, injectFault := range map[string]func(*sim.Cluster, func(time.Duration)){
		"learner fails": func(c *sim.Cluster, _ func(time.Duration)) { c.GetLayout(0)[topology.SlotLearner].Kill() },
		"voter fails":   func(c *sim.Cluster, _ func(time.Duration)) { c.GetLayout(0)[topology.SlotSecondaryVoter].Kill() },
		"cut of 0.6 s":  cutLinkFor(600 * time.Millisecond),
		"cut of 3 s":    cutLinkFor(3 * time.Second),
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1, CheckpointSize: 16 << 20}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				leader := c.FindLeader(0)
				limitConnections(c, leader)
				runWrites := func(duration time.Duration) {
					for deadline := c.GetTime() + duration; c.GetTime() < deadline; c.RunFor(100 * time.Millisecond) {
						if allowance, _ := leader.GetNode().GetAllowances(); allowance.StartSize > 0 {
							c.StartAttempt(leader, simtest.NewIncompressiblePut(c, 100_000), c.CompleteOperation)
						}
					}
				}
				runWrites(20 * time.Second)
				require.Equal(t, base.InitialStateID, c.GetStateID())
				injectFault(c, runWrites)
				runWrites(20 * time.Second)
				require.Equal(t, base.InitialStateID, c.GetStateID())
			})
		})
	}
}

// The write needs 20 s to cross the link, so its shard counts as blocked only after timing.CongestedAfter.
func TestCutAfterCongestionEndsStallBeforeDeadline(t *testing.T) {
	t.Parallel()
	for cutDelay := time.Duration(0); cutDelay <= 7*time.Second; cutDelay += 500 * time.Millisecond {
		t.Run(fmt.Sprint("cutDelay=", cutDelay), func(t *testing.T) {
			simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1, CheckpointSize: 16 << 20}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				c.RunOperations(time.Second, c.NewPut(0, 1))
				leader := c.FindLeader(0)
				limitConnectionsTo(c, leader, 10_000)
				c.Schedule(cutDelay, func() { c.Schedule(2*time.Second, c.Network.CutLink()) })
				startedAt := c.GetTime()
				attempt := c.StartAttempt(leader, simtest.NewIncompressiblePut(c, 200_000), c.CompleteOperation)
				c.PollUntil("the response", 20*time.Second, func() bool { return attempt.Response != nil })
				require.Equal(t, command.CodeOK, attempt.Response.Code)
				require.Less(t, c.GetTime()-startedAt, topology.MakeDefaultSettings().MaxWriteStall*81/100, "the deadline of a gRPC or HTTP call")
			})
		})
	}
}

// A full FIFO queue also drops heartbeats, which TCP retransmits with exponential backoff.
func TestKnownIssueSaturatedLinkWithLossStartsAsync(t *testing.T) {
	t.Parallel()
	const lossRate, retransmissionTimeout = 0.25, 200 * time.Millisecond
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1, CheckpointSize: 16 << 20}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		crossesLink := func(frame *sim.Frame) bool { return frame.From.Spec.Site != frame.To.Spec.Site }
		limitSelectedConnections(c, 200_000, crossesLink)
		getQueueDelay := c.Network.GetExtraDelay
		c.Network.GetExtraDelay = func(frame *sim.Frame) time.Duration {
			delay := getQueueDelay(frame)
			for timeout := retransmissionTimeout; crossesLink(frame) && timeout < time.Second && c.DrawChance(lossRate); timeout *= 2 {
				delay += timeout
			}
			return delay
		}
		for deadline := c.GetTime() + 40*time.Second; c.GetTime() < deadline && c.GetStateID() == base.InitialStateID; c.RunFor(100 * time.Millisecond) {
			if leader := c.FindLeader(0); leader != nil {
				if allowance, _ := leader.GetNode().GetAllowances(); allowance.StartSize > 0 {
					c.StartAttempt(leader, simtest.NewIncompressiblePut(c, 100_000), c.CompleteOperation)
				}
			}
		}
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, base.InitialStateID, c.GetStateID()) })
	})
}
