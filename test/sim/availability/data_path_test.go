package availability

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// maxDataPathStall is well below async_after.
const maxDataPathStall = 2500 * time.Millisecond

func TestNodeThatPassesOnlyHeartbeatsCountsAsFailed(t *testing.T) {
	runWithVictim(t, "blocked lane", func(t *testing.T, c *sim.Cluster, victim *sim.Process) {
		c.Network.Filter = func(frame *sim.Frame) bool {
			return frame.From != victim && frame.To != victim || frame.Lane == env.LaneControl
		}
		require.Less(t, measureWriteLatency(c), maxDataPathStall)
		c.RunFor(10 * time.Second)
		for _, node := range simtest.FetchStatusThrough(c.FindLeader(0)).Nodes {
			expectedHealth := controlpb.HealthUp
			if node.Name == victim.Spec.Name {
				expectedHealth = controlpb.HealthNetworkStalled
			}
			require.Equal(t, expectedHealth, node.Health, node.Name)
		}
		require.Less(t, measureWriteLatency(c), 100*time.Millisecond)
		c.Network.Filter = nil
	})
}

func TestNodeWithCongestedPortLosesItsRoles(t *testing.T) {
	runWithVictim(t, "queue", func(t *testing.T, c *sim.Cluster, victim *sim.Process) {
		startedAt := c.GetTime()
		c.Network.GetExtraDelay = func(frame *sim.Frame) time.Duration {
			if frame.To != victim || frame.Lane == env.LaneControl {
				return 0
			}
			return c.GetTime() - startedAt // The port carries half of its load.
		}
		for c.GetTime()-startedAt < 20*time.Second {
			require.Less(t, measureWriteLatency(c), maxDataPathStall)
			c.RunFor(100 * time.Millisecond)
		}
		c.Network.GetExtraDelay = nil
	})
}

// runWithFairNarrowPort offers 640 kB/s to each leader, or with hasIdleNeighbors only to that of shard 0. It limits each connection
// to that shard's secondary voter to 380 kB/s, so heartbeats and the probes within its site stay in time, and no connection falls
// silent. checkLatency gets the latency of a write 3 s later.
func runWithFairNarrowPort(t *testing.T, nodeCount int, hasIdleNeighbors bool, checkLatency func(time.Duration)) {
	t.Parallel()
	const shardsPerLeader, valueSize, writeInterval = 4, 8000, 50 * time.Millisecond
	shardCount := nodeCount * shardsPerLeader
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: nodeCount, ShardCount: shardCount, CheckpointSize: 16 << 20}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunFor(timing.StableAfter)
		victim := c.GetLayout(0)[topology.SlotSecondaryVoter]
		runWrites := func(duration time.Duration) {
			for deadline := c.GetTime() + duration; c.GetTime() < deadline; c.RunFor(writeInterval) {
				for shard := range base.ShardID(shardCount) {
					leader := c.FindLeader(shard)
					if allowance, _ := leader.GetNode().GetAllowances(); allowance.StartSize == 0 || hasIdleNeighbors && leader != c.FindLeader(0) {
						continue
					}
					write := command.Write{Key: fmt.Append(c.GetKey(shard, 0), c.GetTime()), Value: make([]byte, valueSize)}
					c.StartAttempt(leader, c.NewWrite(shard, command.Command{Writes: []command.Write{write}}), c.CompleteOperation)
				}
			}
		}
		runWrites(2 * time.Second)
		limitSelectedConnections(c, 380_000, func(frame *sim.Frame) bool { return frame.To == victim })
		runWrites(3 * time.Second)
		latency := measureWriteLatency(c)
		require.Equal(t, base.InitialStateID, c.GetStateID())
		c.Network.GetExtraDelay = nil
		checkLatency(latency)
	})
}

func TestSecondaryNodeWithFairNarrowPortLosesItsVotes(t *testing.T) {
	for _, nodeCount := range []int{2, 3} {
		t.Run(fmt.Sprint("nodeCount=", nodeCount), func(t *testing.T) {
			runWithFairNarrowPort(t, nodeCount, false, func(latency time.Duration) { require.Less(t, latency, 100*time.Millisecond) })
		})
	}
}

func TestKnownIssueNarrowPortOfBusiestConnectionKeepsVotes(t *testing.T) {
	runWithFairNarrowPort(t, 3, true, func(latency time.Duration) {
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Less(t, latency, 100*time.Millisecond) })
	})
}

// Each leader keeps a majority with its secondary voter.
func TestSlowPathsWithinSiteFailNoNode(t *testing.T) {
	for name, site := range map[string]base.SiteID{"primary": simtest.East, "secondary": simtest.West} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 4, ShardCount: 16}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				c.RunFor(timing.StableAfter)
				c.Network.Filter = func(frame *sim.Frame) bool {
					return frame.From.Spec.Site != site || frame.To.Spec.Site != site || frame.Lane == env.LaneControl
				}
				for range 100 {
					require.Less(t, measureWriteLatency(c), maxDataPathStall)
					c.RunFor(100 * time.Millisecond)
				}
				require.Equal(t, base.InitialStateID, c.GetStateID())
				c.Network.Filter = nil
				c.Converge()
			})
		})
	}
}

// A link that is shared by connection delays only the busy connections.
func TestUnequalBacklogsOnLinkChangeNoRole(t *testing.T) {
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunFor(timing.StableAfter)
		leader, voter, roles, startedAt := c.FindLeader(0), c.GetLayout(0)[topology.SlotSecondaryVoter], describeRoles(c), c.GetTime()
		c.Network.GetExtraDelay = func(frame *sim.Frame) time.Duration {
			if frame.From != leader || frame.To != voter || frame.Lane == env.LaneControl {
				return 0
			}
			return min((c.GetTime()-startedAt)/2, time.Second)
		}
		for range 10 {
			require.Less(t, measureWriteLatency(c), maxDataPathStall)
			c.RunFor(300 * time.Millisecond)
			require.Equal(t, roles, describeRoles(c))
		}
	})
}

func TestSecondaryVoterWithBlockedPathAcrossLinkIsReplaced(t *testing.T) {
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunFor(timing.StableAfter)
		voter := c.GetLayout(0)[topology.SlotSecondaryVoter]
		c.Network.Filter = func(frame *sim.Frame) bool {
			return frame.From.Spec.Site == simtest.West || frame.To != voter || frame.Lane == env.LaneControl
		}
		require.Less(t, measureWriteLatency(c), maxDataPathStall)
		require.Equal(t, base.InitialStateID, c.GetStateID())
	})
}

// The voter acknowledges an entry every 250 ms, which is a fifth of its load. No other connection rules out the link.
func TestSecondaryVoterThatAcknowledgesSlowlyIsReplaced(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunFor(3 * timing.StableAfter)
		leader, voter := c.FindLeader(0), c.GetLayout(0)[topology.SlotSecondaryVoter]
		limitSelectedConnections(c, 16_000, func(frame *sim.Frame) bool { return frame.From == leader && frame.To == voter })
		var attempts []*sim.Attempt
		for deadline := c.GetTime() + maxDataPathStall; c.GetTime() < deadline; c.RunFor(50 * time.Millisecond) {
			attempts = append(attempts, c.StartAttempt(leader, simtest.NewIncompressibleShardPut(c, 0, 4000), c.CompleteOperation))
		}
		for index, attempt := range attempts {
			require.NotNil(t, attempt.Response, "index=%d", index)
			require.Equal(t, command.CodeOK, attempt.Response.Code)
		}
		require.Equal(t, base.InitialStateID, c.GetStateID())
		c.Network.GetExtraDelay = nil
	})
}

// maxPacketSize is the largest payload that passes a path with a wrong MTU.
const maxPacketSize = 1400

func dropLargePacketsAcrossLink(c *sim.Cluster, victim *sim.Process) {
	c.Network.Filter = func(frame *sim.Frame) bool {
		isAffected := (frame.From == victim || frame.To == victim) && frame.From.Spec.Site != frame.To.Spec.Site
		// Under load, each frame of the other lanes waits behind a large one.
		return !isAffected || frame.Lane == env.LaneControl && len(frame.Payload) <= maxPacketSize
	}
}

func TestNodeWithWrongMTUAcrossLinkLosesItsRoles(t *testing.T) {
	runWithVictim(t, "route", func(t *testing.T, c *sim.Cluster, victim *sim.Process) {
		dropLargePacketsAcrossLink(c, victim)
		require.Less(t, measureWriteLatency(c), 1500*time.Millisecond)
		c.RunFor(10 * time.Second)
		roles := describeRoles(c)
		for range 50 {
			require.Less(t, measureWriteLatency(c), 100*time.Millisecond)
			c.RunFor(time.Second)
		}
		require.Equal(t, roles, describeRoles(c))
		c.Network.Filter = nil
	})
}

func TestWrongMTUOfWholeLinkMovesNoLeader(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, ShardCount: 16}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunFor(timing.StableAfter)
		leader := c.FindLeader(0)
		term := leader.GetGroup(0).GetTerm()
		c.Network.Filter = func(frame *sim.Frame) bool {
			// Only leader has load, so the small frames of the other nodes wait behind no large one.
			isBlocked := frame.From == leader && frame.Lane != env.LaneControl
			return frame.From.Spec.Site == frame.To.Spec.Site || !isBlocked && len(frame.Payload) <= maxPacketSize
		}
		for range 30 {
			c.RunFor(100 * time.Millisecond)
			require.Equal(t, term, leader.GetGroup(0).GetTerm())
		}
		c.Network.Filter = nil
		c.Converge()
	})
}

// smallPacketSize replaces maxPacketSize for controllers, because the status of a simulated cluster is short.
const smallPacketSize = 400

func TestControllerLeaderWithWrongMTUIsReplaced(t *testing.T) {
	for name, site := range map[string]base.SiteID{"port": simtest.East, "route across the link": simtest.West} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, ShardCount: 4}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				victim, node := c.GetControllerLeader(), c.GetSiteNodes(site)[0]
				c.Network.Filter = func(frame *sim.Frame) bool {
					isAffected := (frame.From == victim || frame.To == victim) && (site == simtest.East || frame.From.Spec.Site != frame.To.Spec.Site)
					return !isAffected || len(frame.Payload) <= smallPacketSize
				}
				require.True(t, simtest.FetchStatusThrough(node).Stale)
				c.RunFor(4 * time.Second)
				successor := c.GetControllerLeader()
				for range 20 {
					require.False(t, simtest.FetchStatusThrough(node).Stale)
					require.Equal(t, successor.Spec.Name, c.GetControllerLeader().Spec.Name)
					c.RunFor(time.Second)
				}
				require.Equal(t, base.InitialStateID, c.GetStateID())
				c.Network.Filter = nil
				c.Converge()
			})
		})
	}
}

func TestWrongMTUOfAllControllersChangesNoLeader(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, ShardCount: 4}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		leader := c.GetControllerLeader()
		c.Network.Filter = func(frame *sim.Frame) bool {
			return frame.From.GetNode() != nil || len(frame.Payload) <= smallPacketSize
		}
		for range 20 {
			require.True(t, simtest.FetchStatusThrough(c.GetNodes()[0]).Stale)
			require.Equal(t, leader.Spec.Name, c.GetControllerLeader().Spec.Name)
		}
		c.Network.Filter = nil
	})
}

func TestSwitchoverRefusesNodeWithWrongMTU(t *testing.T) {
	for site, name := range sim.SiteNames {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 16}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				victim := c.GetSiteNodes(base.SiteID(site))[0]
				dropLargePacketsAcrossLink(c, victim)
				for range 4 {
					c.RunFor(10 * time.Second)
					_, err := c.GetSiteNodes(simtest.East)[0].CallAdmin(&twinkvv1.SwitchoverRequest{Site: sim.SiteNames[simtest.West]})
					require.ErrorContains(t, err, victim.Spec.Name+" reaches only 0 of its")
					require.False(t, c.GetSummary().SwitchoverRunning)
				}
				c.Network.Filter = nil
				simtest.StartSwitchoverToWest(c)
				simtest.WaitForSwitchoverEnd(c, simtest.West)
				c.Converge()
			})
		})
	}
}

func TestWrongMTUOfOneNodePerSiteKeepsSync(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 3, ShardCount: 16}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunFor(timing.StableAfter)
		stateID := c.GetSummary().StateId
		dropLargePacketsAcrossLink(c, c.GetSiteNodes(simtest.East)[0])
		eastFilter := c.Network.Filter
		dropLargePacketsAcrossLink(c, c.GetSiteNodes(simtest.West)[0])
		westFilter := c.Network.Filter
		c.Network.Filter = func(frame *sim.Frame) bool { return eastFilter(frame) && westFilter(frame) }
		latency := measureWriteLatency(c)
		c.RunFor(10 * time.Second)
		require.Equal(t, stateID, c.GetSummary().StateId, "latency=%s", latency)
		c.Network.Filter = nil
		c.Converge()
	})
}

// The voter is also the learner of another shard of the same leader, and gets those entries through that shard's relay.
func TestRelayedAcknowledgmentsHideNoBlockedPath(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 24}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: c.FindLeader(0).Spec.Name}) // The sites become unequal.
		c.RunFor(20 * time.Second)
		c.WaitUntilSettled()
		leader, voter, other := c.FindLeader(0), c.GetLayout(0)[topology.SlotSecondaryVoter], base.ShardID(1)
		for c.FindLeader(other) != leader || c.GetLayout(other)[topology.SlotLearner] != voter {
			other++
			require.Less(t, int(other), c.Options.ShardCount)
		}
		c.Network.Filter = func(frame *sim.Frame) bool {
			return frame.From != leader || frame.To != voter || frame.Lane == env.LaneControl
		}
		blocked, startedAt := c.SubmitAttempt(leader, c.NewPut(0, 0)), c.GetTime()
		for ; blocked.Response == nil; c.RunFor(20 * time.Millisecond) {
			c.SubmitAttempt(leader, c.NewPut(other, 0))
		}
		require.Equal(t, command.CodeOK, blocked.Response.Code)
		require.Less(t, c.GetTime()-startedAt, timing.FailoverInterval)
	})
}
