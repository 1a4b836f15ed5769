package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
)

var commitSlots = map[string]int{"leader": topology.SlotLeader, "secondary voter": topology.SlotSecondaryVoter}

// runWithVictim runs script on a settled cluster, once for each node that the commits of shard 0 wait for.
func runWithVictim(t *testing.T, name string, script func(t *testing.T, c *Cluster, victim *Process)) {
	for role, slot := range commitSlots {
		t.Run(name+" of "+role, func(t *testing.T) {
			t.Parallel()
			runScenario(t, Options{Seed: *firstSeed, NodeCount: 2 + 2*int(*firstSeed%2), ShardCount: 16}, func(c *Cluster) {
				c.WaitUntilSettled()
				c.RunFor(timing.StableAfter + c.DrawDuration(0, timing.HeartbeatInterval))
				script(t, c, c.GetLayout(0)[slot])
				require.Equal(t, base.InitialStateID, c.GetStateID())
				c.Converge()
			})
		})
	}
}

// measureWriteLatency writes to the leader of shard 0 every 5 ms, until one write succeeds.
func (c *Cluster) measureWriteLatency() (latency time.Duration) {
	for start := c.now; latency == 0; c.RunFor(5 * time.Millisecond) {
		if c.now-start > time.Minute {
			c.Failf("shard 0 accepts no write")
		}
		if leader := c.FindLeader(0); leader != nil && !leader.run.isPaused {
			c.StartAttempt(leader, c.NewPut(0, 0), func(attempt *Attempt) {
				if c.CompleteOperation(attempt); attempt.Response.Code == command.CodeOK && latency == 0 {
					latency = c.now - start
				}
			})
		}
	}
	return latency
}

// describeRoles returns a value that changes with every election and every membership change of shard 0.
func (c *Cluster) describeRoles() []any {
	group := c.FindLeader(0).GetGroup(0)
	return []any{group.GetTerm(), group.GetConfig()}
}

// pauseRepeatedly stops p for pause in every period, until the result is called.
func (c *Cluster) pauseRepeatedly(p *Process, pause, period time.Duration) (end func()) {
	isOver := false
	var runCycle func()
	runCycle = func() {
		if !isOver {
			p.Pause()
			c.Schedule(pause, p.Resume)
			c.Schedule(period+c.DrawDuration(0, period/8), runCycle)
		}
	}
	runCycle()
	return func() { isOver = true }
}

// delayFrames delays the given share of the frames from and to p, until the result is called.
func (c *Cluster) delayFrames(p *Process, share float64, delay time.Duration) (end func()) {
	c.Network.GetExtraDelay = func(frame *Frame) time.Duration {
		if (frame.From == p || frame.To == p) && c.DrawChance(share) {
			return delay
		}
		return 0
	}
	return func() { c.Network.GetExtraDelay = nil }
}

func TestSlowNodeLosesItsRoles(t *testing.T) {
	for name, startFault := range map[string]func(*Cluster, *Process) (end func()){
		"delay": func(c *Cluster, p *Process) func() { return c.delayFrames(p, 1, 40*time.Millisecond) },
		// TCP sends a lost segment again once the next heartbeat has been acknowledged.
		"packet loss": func(c *Cluster, p *Process) func() { return c.delayFrames(p, 0.05, timing.HeartbeatInterval) },
		"starved CPU": func(c *Cluster, p *Process) func() {
			return c.pauseRepeatedly(p, 60*time.Millisecond, 70*time.Millisecond)
		},
		"slow disk": func(_ *Cluster, p *Process) func() {
			p.DiskLatency = 60 * time.Millisecond
			return func() { p.DiskLatency = 0 }
		},
	} {
		runWithVictim(t, name, func(t *testing.T, c *Cluster, victim *Process) {
			c.StartClients(2, 50*time.Millisecond)
			defer startFault(c, victim)()
			c.RunFor(3 * time.Second)
			if name == "packet loss" { // With three peers, only about one episode occurs in a second.
				c.RunFor(timing.SlownessWindow)
			}
			roles := c.describeRoles()
			for range 50 {
				// A snapshot round may hold a response.
				require.Less(t, min(c.measureWriteLatency(), c.measureWriteLatency()), 20*time.Millisecond)
				c.RunFor(200 * time.Millisecond)
			}
			require.True(t, slices.Equal(roles, c.describeRoles()), "the roles changed again")
			require.NotSame(t, victim, c.FindLeader(0))
			require.Equal(t, victim.Spec.Site == 0, isVoterIn(c.FindLeader(0).GetGroup(0), victim))
		})
	}
}

func TestSilentNodeIsReplacedQuickly(t *testing.T) {
	runWithVictim(t, "pause", func(t *testing.T, c *Cluster, victim *Process) {
		c.measureWriteLatency()
		victim.Pause()
		defer victim.Resume()
		require.Less(t, c.measureWriteLatency(), 350*time.Millisecond)
	})
}

// A node that has its roles back must suspect a silent peer, and be suspected, as early as any other.
func TestSilentNodeIsReplacedQuicklyAfterSlowness(t *testing.T) {
	for slot, role := range []string{
		topology.SlotLeader: "leader", topology.SlotPrimaryVoter: "primary voter", topology.SlotSecondaryVoter: "secondary voter",
	} {
		runWithVictim(t, "slow "+role+", then pause", func(t *testing.T, c *Cluster, victim *Process) {
			endDelay := c.delayFrames(c.GetLayout(0)[slot], 1, 40*time.Millisecond)
			c.RunFor(2 * timing.SlownessWindow)
			endDelay()
			c.RunFor(3*timing.SlownessWindow + timing.StableAfter)
			c.measureWriteLatency()
			victim.Pause()
			defer victim.Resume()
			require.Less(t, c.measureWriteLatency(), 350*time.Millisecond)
		})
	}
}

// measureRoutedLatency returns the duration of one write of client to shard.
func (c *Cluster) measureRoutedLatency(client *routedClient, shard base.ShardID) (latency time.Duration) {
	start, isFinished := c.now, false
	client.submitOperation(c.NewPut(shard, 0), func() { latency, isFinished = c.now-start, true })
	for !isFinished {
		c.RunFor(time.Millisecond)
	}
	return latency
}

func TestClientLeavesSecondSilentNodeQuickly(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 4, ShardCount: 16}, func(c *Cluster) {
		c.WaitUntilSettled()
		client := c.newRoutedClient()
		client.lossRate = 0
		defer client.stopRouter()
		// For timing.FastDetectionBackoff after its own pause, a node applies timing.SuspectTimeout to all its peers.
		otherShard := base.ShardID(1)
		for c.FindLeader(0).GetGroup(otherShard) != nil {
			otherShard++
		}
		for _, shard := range []base.ShardID{0, otherShard} {
			c.RunFor(4 * timing.StableAfter)
			for range 2 { // The client has up to two connections to a node, and a handshake has a longer timeout.
				c.measureRoutedLatency(client, shard)
			}
			victim := c.FindLeader(shard)
			victim.Pause()
			require.Less(t, c.measureRoutedLatency(client, shard), 350*time.Millisecond, "shard=%d", shard)
			victim.Resume()
		}
		require.Equal(t, 6, c.counts["routed success"])
	})
}

func TestSlowLeaderHandsOverToRecoveredNode(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 16}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunFor(timing.StableAfter)
		layout := c.GetLayout(0)
		endDelay := c.delayFrames(layout[topology.SlotPrimaryVoter], 1, 40*time.Millisecond)
		c.RunFor(2 * timing.SlownessWindow)
		endDelay()
		c.RunFor(3*timing.SlownessWindow + timing.StableAfter)
		defer c.delayFrames(layout[topology.SlotLeader], 1, 40*time.Millisecond)()
		c.RunFor(3 * time.Second)
		require.Equal(t, layout[topology.SlotPrimaryVoter].Spec.ID, c.FindLeader(0).Spec.ID)
	})
}

func TestToleratedPausesChangeNoRole(t *testing.T) {
	runWithVictim(t, "pauses", func(t *testing.T, c *Cluster, victim *Process) {
		roles := c.describeRoles()
		// The period lets the extension of the timeouts end, which each pause causes.
		defer c.pauseRepeatedly(victim, timing.ToleratedPause, 12*time.Second)()
		c.RunFor(2 * time.Minute)
		require.True(t, slices.Equal(roles, c.describeRoles()))
	})
}

func TestBusyHostChangesNoRole(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 4, ShardCount: 16}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunFor(timing.StableAfter)
		term := c.FindLeader(0).GetGroup(0).GetTerm()
		for range 600 {
			if p := DrawItem(c, c.GetNodes()); !p.run.isPaused {
				p.Pause()
				c.Schedule(c.DrawDuration(0, timing.ToleratedPause), p.Resume)
			}
			c.RunFor(100 * time.Millisecond)
		}
		require.Equal(t, term, c.FindLeader(0).GetGroup(0).GetTerm())
	})
}

func TestStallOfAllDisksCausesNoSuspicion(t *testing.T) {
	t.Parallel()
	var log strings.Builder
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 4, ShardCount: 16, Log: &log}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunFor(timing.StableAfter)
		roles := c.describeRoles()
		for _, p := range c.GetNodes() {
			p.DiskLatency = 2 * timing.DiskTimeout
		}
		for range 30 {
			for shard := range base.ShardID(c.Options.ShardCount) {
				if leader := c.FindLeader(shard); leader != nil {
					c.StartAttempt(leader, c.NewPut(shard, 0), c.CompleteOperation)
				}
			}
			c.RunFor(timing.HeartbeatInterval)
		}
		for _, p := range c.GetNodes() {
			p.DiskLatency = 0
		}
		c.RunFor(timing.StableAfter)
		require.Zero(t, strings.Count(log.String(), "reachable=false"))
		require.True(t, slices.Equal(roles, c.describeRoles()))
		require.Equal(t, base.InitialStateID, c.GetStateID())
	})
}

// The delays are those of loaded virtual machines: a p99 of 40 ms, and now and then up to 200 ms or a slow sync.
func TestOrdinaryJitterChangesNoRole(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.Network.GetExtraDelay = func(*Frame) time.Duration {
			switch {
			case c.DrawChance(0.001):
				return c.DrawDuration(0, timing.ToleratedPause)
			case c.DrawChance(0.01):
				return c.DrawDuration(0, 50*time.Millisecond)
			default:
				return c.DrawDuration(0, 4*time.Millisecond)
			}
		}
		roles := c.describeRoles()
		for range 20 {
			p := DrawItem(c, c.GetNodes())
			p.DiskLatency = 100 * time.Millisecond
			c.measureWriteLatency()
			p.DiskLatency = 0
			for range 100 {
				c.measureWriteLatency()
			}
			c.RunFor(5 * time.Second)
		}
		require.True(t, slices.Equal(roles, c.describeRoles()))
	})
}
