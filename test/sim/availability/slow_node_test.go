package availability

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

var commitSlots = map[string]int{"leader": topology.SlotLeader, "secondary voter": topology.SlotSecondaryVoter}

// runWithVictim runs script on a settled cluster, once for each node that the commits of shard 0 wait for.
func runWithVictim(t *testing.T, name string, script func(t *testing.T, c *sim.Cluster, victim *sim.Process)) {
	for role, slot := range commitSlots {
		t.Run(name+" of "+role, func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2 + 2*int(*simtest.FirstSeed%2), ShardCount: 16}, func(c *sim.Cluster) {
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
func measureWriteLatency(c *sim.Cluster) (latency time.Duration) {
	for start := c.GetTime(); latency == 0; c.RunFor(5 * time.Millisecond) {
		if c.GetTime()-start > time.Minute {
			c.Failf("shard 0 accepts no write")
		}
		if leader := c.FindLeader(0); leader != nil && !leader.Run.IsPaused {
			c.StartAttempt(leader, c.NewPut(0, 0), func(attempt *sim.Attempt) {
				if c.CompleteOperation(attempt); attempt.Response.Code == command.CodeOK && latency == 0 {
					latency = c.GetTime() - start
				}
			})
		}
	}
	return latency
}

// describeRoles returns a value that changes with every election and every membership change of shard 0.
func describeRoles(c *sim.Cluster) []any {
	group := c.FindLeader(0).GetGroup(0)
	return []any{group.GetTerm(), group.GetConfig()}
}

// pauseRepeatedly stops p for pause in every period, until the result is called.
func pauseRepeatedly(c *sim.Cluster, p *sim.Process, pause, period time.Duration) (end func()) {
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
func delayFrames(c *sim.Cluster, p *sim.Process, share float64, delay time.Duration) (end func()) {
	c.Network.GetExtraDelay = func(frame *sim.Frame) time.Duration {
		if (frame.From == p || frame.To == p) && c.DrawChance(share) {
			return delay
		}
		return 0
	}
	return func() { c.Network.GetExtraDelay = nil }
}

func TestSlowNodeLosesItsRoles(t *testing.T) {
	for name, startFault := range map[string]func(*sim.Cluster, *sim.Process) (end func()){
		"delay": func(c *sim.Cluster, p *sim.Process) func() { return delayFrames(c, p, 1, 40*time.Millisecond) },
		// TCP sends a lost segment again once the next heartbeat has been acknowledged.
		"packet loss": func(c *sim.Cluster, p *sim.Process) func() { return delayFrames(c, p, 0.05, timing.HeartbeatInterval) },
		"starved CPU": func(c *sim.Cluster, p *sim.Process) func() {
			return pauseRepeatedly(c, p, 60*time.Millisecond, 70*time.Millisecond)
		},
		"slow disk": func(_ *sim.Cluster, p *sim.Process) func() {
			p.DiskLatency = 60 * time.Millisecond
			return func() { p.DiskLatency = 0 }
		},
	} {
		runWithVictim(t, name, func(t *testing.T, c *sim.Cluster, victim *sim.Process) {
			c.StartClients(2, 50*time.Millisecond)
			defer startFault(c, victim)()
			c.RunFor(3 * time.Second)
			if name == "packet loss" { // With three peers, only about one episode occurs in a second.
				c.RunFor(timing.SlownessWindow)
			}
			roles := describeRoles(c)
			for range 50 {
				// A snapshot round may hold a response.
				require.Less(t, min(measureWriteLatency(c), measureWriteLatency(c)), 20*time.Millisecond)
				c.RunFor(200 * time.Millisecond)
			}
			require.True(t, slices.Equal(roles, describeRoles(c)), "the roles changed again")
			require.NotSame(t, victim, c.FindLeader(0))
			require.Equal(t, victim.Spec.Site == 0, simtest.IsVoterIn(c.FindLeader(0).GetGroup(0), victim))
		})
	}
}

func TestSilentNodeIsReplacedQuickly(t *testing.T) {
	runWithVictim(t, "pause", func(t *testing.T, c *sim.Cluster, victim *sim.Process) {
		measureWriteLatency(c)
		victim.Pause()
		defer victim.Resume()
		require.Less(t, measureWriteLatency(c), 350*time.Millisecond)
	})
}

// A node that has its roles back must suspect a silent peer, and be suspected, as early as any other.
func TestSilentNodeIsReplacedQuicklyAfterSlowness(t *testing.T) {
	for slot, role := range []string{
		topology.SlotLeader: "leader", topology.SlotPrimaryVoter: "primary voter", topology.SlotSecondaryVoter: "secondary voter",
	} {
		runWithVictim(t, "slow "+role+", then pause", func(t *testing.T, c *sim.Cluster, victim *sim.Process) {
			endDelay := delayFrames(c, c.GetLayout(0)[slot], 1, 40*time.Millisecond)
			c.RunFor(2 * timing.SlownessWindow)
			endDelay()
			c.RunFor(3*timing.SlownessWindow + timing.StableAfter)
			measureWriteLatency(c)
			victim.Pause()
			defer victim.Resume()
			require.Less(t, measureWriteLatency(c), 350*time.Millisecond)
		})
	}
}

// measureRoutedLatency returns the duration of one write of client to shard.
func measureRoutedLatency(c *sim.Cluster, client *sim.RoutedClient, shard base.ShardID) (latency time.Duration) {
	start, isFinished := c.GetTime(), false
	client.SubmitOperation(c.NewPut(shard, 0), func() { latency, isFinished = c.GetTime()-start, true })
	for !isFinished {
		c.RunFor(time.Millisecond)
	}
	return latency
}

func TestClientLeavesSecondSilentNodeQuickly(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 4, ShardCount: 16}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		client := c.NewRoutedClient()
		client.LossRate = 0
		defer client.StopRouter()
		// For timing.FastDetectionBackoff after its own pause, a node applies timing.SuspectTimeout to all its peers.
		otherShard := base.ShardID(1)
		for c.FindLeader(0).GetGroup(otherShard) != nil {
			otherShard++
		}
		for _, shard := range []base.ShardID{0, otherShard} {
			c.RunFor(4 * timing.StableAfter)
			for range 2 { // The client has up to two connections to a node, and a handshake has a longer timeout.
				measureRoutedLatency(c, client, shard)
			}
			victim := c.FindLeader(shard)
			victim.Pause()
			require.Less(t, measureRoutedLatency(c, client, shard), 350*time.Millisecond, "shard=%d", shard)
			victim.Resume()
		}
		require.Equal(t, 6, c.Counts["routed success"])
	})
}

func TestSlowLeaderHandsOverToRecoveredNode(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 16}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunFor(timing.StableAfter)
		layout := c.GetLayout(0)
		endDelay := delayFrames(c, layout[topology.SlotPrimaryVoter], 1, 40*time.Millisecond)
		c.RunFor(2 * timing.SlownessWindow)
		endDelay()
		c.RunFor(3*timing.SlownessWindow + timing.StableAfter)
		defer delayFrames(c, layout[topology.SlotLeader], 1, 40*time.Millisecond)()
		c.RunFor(3 * time.Second)
		require.Equal(t, layout[topology.SlotPrimaryVoter].Spec.ID, c.FindLeader(0).Spec.ID)
	})
}

func TestToleratedPausesChangeNoRole(t *testing.T) {
	runWithVictim(t, "pauses", func(t *testing.T, c *sim.Cluster, victim *sim.Process) {
		roles := describeRoles(c)
		// The period lets the extension of the timeouts end, which each pause causes.
		defer pauseRepeatedly(c, victim, timing.ToleratedPause, 12*time.Second)()
		c.RunFor(2 * time.Minute)
		require.True(t, slices.Equal(roles, describeRoles(c)))
	})
}

func TestBusyHostChangesNoRole(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 4, ShardCount: 16}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunFor(timing.StableAfter)
		term := c.FindLeader(0).GetGroup(0).GetTerm()
		for range 600 {
			if p := sim.DrawItem(c, c.GetNodes()); !p.Run.IsPaused {
				p.Pause()
				c.Schedule(c.DrawDuration(0, timing.ToleratedPause), p.Resume)
			}
			c.RunFor(100 * time.Millisecond)
		}
		require.Equal(t, term, c.FindLeader(0).GetGroup(0).GetTerm())
	})
}

// The pauses have the distribution of TestBusyHostChangesNoRole. Their schedule is fixed, and does not depend on the simulation's seed.
func TestKnownIssuePausesOfBusyHostMoveLeaders(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 4, ShardCount: 16}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunFor(timing.StableAfter)
		listTerms := func() (terms []base.Term) {
			for shard := range base.ShardID(c.Options.ShardCount) {
				terms = append(terms, c.FindLeader(shard).GetGroup(shard).GetTerm())
			}
			return terms
		}
		initialTerms, nodes, schedule := listTerms(), c.GetNodes(), rand.New(rand.NewPCG(115, 0))
		for range 50 {
			if p, pause := nodes[schedule.IntN(len(nodes))], time.Duration(schedule.Int64N(int64(timing.ToleratedPause))); !p.Run.IsPaused {
				p.Pause()
				c.Schedule(pause, p.Resume)
			}
			c.RunFor(100 * time.Millisecond)
		}
		c.RunFor(2 * time.Second)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, initialTerms, listTerms()) })
	})
}

func TestStallOfAllDisksCausesNoSuspicion(t *testing.T) {
	t.Parallel()
	var log strings.Builder
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 4, ShardCount: 16, Log: &log}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunFor(timing.StableAfter)
		roles := describeRoles(c)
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
		require.True(t, slices.Equal(roles, describeRoles(c)))
		require.Equal(t, base.InitialStateID, c.GetStateID())
	})
}

// The delays are those of loaded virtual machines: a p99 of 40 ms, and now and then up to 200 ms or a slow sync.
func TestOrdinaryJitterChangesNoRole(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.Network.GetExtraDelay = func(*sim.Frame) time.Duration {
			switch {
			case c.DrawChance(0.001):
				return c.DrawDuration(0, timing.ToleratedPause)
			case c.DrawChance(0.01):
				return c.DrawDuration(0, 50*time.Millisecond)
			default:
				return c.DrawDuration(0, 4*time.Millisecond)
			}
		}
		roles := describeRoles(c)
		for range 20 {
			p := sim.DrawItem(c, c.GetNodes())
			p.DiskLatency = 100 * time.Millisecond
			measureWriteLatency(c)
			p.DiskLatency = 0
			for range 100 {
				measureWriteLatency(c)
			}
			c.RunFor(5 * time.Second)
		}
		require.True(t, slices.Equal(roles, describeRoles(c)))
	})
}

// runWithSlowNode runs script once for each site. slow and source are in that site, and slow is slow throughout script.
func runWithSlowNode(t *testing.T, nodeCount int, script func(t *testing.T, c *sim.Cluster, slow, source *sim.Process)) {
	for site := range base.SiteID(base.SiteCount) {
		t.Run(fmt.Sprintf("site=%d nodeCount=%d", site, nodeCount), func(t *testing.T) {
			t.Parallel()
			options := sim.Options{Seed: *simtest.FirstSeed, NodeCount: nodeCount, ShardCount: 24, Settings: topology.MakeDefaultSettings()}
			options.Settings.RepairAfter = 3 * time.Second
			simtest.RunScenario(t, options, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				c.HasChangedNodes = true
				c.StartClients(2, 200*time.Millisecond)
				nodes := c.GetSiteNodes(site)
				endDelay := delayFrames(c, nodes[0], 1, 40*time.Millisecond)
				c.RunFor(timing.SlownessWindow)
				script(t, c, nodes[0], nodes[1])
				endDelay()
				c.Converge()
			})
		})
	}
}

// countAssignedReplicas returns the number of layouts that contain p.
func countAssignedReplicas(c *sim.Cluster, p *sim.Process) (count int) {
	for _, layout := range c.GetTopology().Layouts {
		if slices.Contains(layout[:], p.Spec.ID) {
			count++
		}
	}
	return count
}

// isLayoutReplicated reports whether every node in the layout of shard is a member that has finished its catch-up.
func isLayoutReplicated(c *sim.Cluster, shard base.ShardID) bool {
	leader := c.FindLeader(shard)
	for _, p := range c.GetLayout(shard) {
		if leader == nil || p.GetGroup(shard) == nil || p.GetGroup(shard).IsLogOnly() {
			return false
		}
		progress, _ := leader.GetGroup(shard).GetProgress(p.GetGroup(shard).GetID())
		if progress.State != raft.ProgressReplicate {
			return false
		}
	}
	return true
}

// waitForMoves waits until every layout is replicated, and no shard has a member on a node in removed.
func waitForMoves(c *sim.Cluster, removed ...*sim.Process) {
	isRemoved := func(m raft.Member) bool { return slices.Contains(removed, c.GetProcess(m.ID.GetNode())) }
	c.PollUntil("the replica moves to finish", 30*time.Second, func() bool {
		for shard := range base.ShardID(c.Options.ShardCount) {
			if !isLayoutReplicated(c, shard) ||
				slices.ContainsFunc(c.FindLeader(shard).GetGroup(shard).GetConfig().Members, isRemoved) {
				return false
			}
		}
		return simtest.FetchStatusThrough(c.FindLeader(0)).GetOperation() == ""
	})
}

// With 3 nodes in the site, the slow node is the only destination for some shards. With 5, it is never required.
func TestSlowNodeDoesNotBlockRepair(t *testing.T) {
	for _, nodeCount := range []int{3, 5} {
		runWithSlowNode(t, nodeCount, func(t *testing.T, c *sim.Cluster, slow, source *sim.Process) {
			initialCount := countAssignedReplicas(c, slow)
			source.Kill()
			waitForMoves(c, source)
			require.Equal(t, nodeCount == 3, countAssignedReplicas(c, slow) > initialCount)
		})
	}
}

func TestSlowNodeDoesNotBlockDrain(t *testing.T) {
	runWithSlowNode(t, 3, func(_ *testing.T, c *sim.Cluster, _, source *sim.Process) {
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: source.Spec.Name})
		waitForMoves(c, source)
	})
}

func TestSlowNodeDoesNotBlockRebalance(t *testing.T) {
	runWithSlowNode(t, 4, func(t *testing.T, c *sim.Cluster, slow, source *sim.Process) {
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: source.Spec.Name})
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: slow.Spec.Name})
		waitForMoves(c, source, slow)
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: slow.Spec.Name, Cancel: true})
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: source.Spec.Name, Cancel: true})
		c.PollUntil("the rebalance to start", 30*time.Second, func() bool { return countAssignedReplicas(c, source) > 0 })
		waitForMoves(c)
		require.GreaterOrEqual(t, countAssignedReplicas(c, source), 10)
	})
}
