package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

// maxDataPathStall is well below async_after.
const maxDataPathStall = 2500 * time.Millisecond

func TestNodeThatPassesOnlyHeartbeatsCountsAsFailed(t *testing.T) {
	runWithVictim(t, "blocked lane", func(t *testing.T, c *Cluster, victim *Process) {
		c.Network.Filter = func(frame *Frame) bool {
			return frame.From != victim && frame.To != victim || frame.Lane == env.LaneControl
		}
		require.Less(t, c.measureWriteLatency(), maxDataPathStall)
		c.RunFor(10 * time.Second)
		for _, node := range fetchStatusThrough(c.FindLeader(0)).Nodes {
			expectedHealth := controlpb.HealthUp
			if node.Name == victim.Spec.Name {
				expectedHealth = controlpb.HealthNetworkStalled
			}
			require.Equal(t, expectedHealth, node.Health, node.Name)
		}
		require.Less(t, c.measureWriteLatency(), 100*time.Millisecond)
		c.Network.Filter = nil
	})
}

func TestNodeWithCongestedPortLosesItsRoles(t *testing.T) {
	runWithVictim(t, "queue", func(t *testing.T, c *Cluster, victim *Process) {
		startedAt := c.now
		c.Network.GetExtraDelay = func(frame *Frame) time.Duration {
			if frame.To != victim || frame.Lane == env.LaneControl {
				return 0
			}
			return c.now - startedAt // The port carries half of its load.
		}
		for c.now-startedAt < 20*time.Second {
			require.Less(t, c.measureWriteLatency(), maxDataPathStall)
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
	runScenario(t, Options{Seed: *firstSeed, NodeCount: nodeCount, ShardCount: shardCount, CheckpointSize: 16 << 20}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunFor(timing.StableAfter)
		victim := c.GetLayout(0)[topology.SlotSecondaryVoter]
		runWrites := func(duration time.Duration) {
			for deadline := c.now + duration; c.now < deadline; c.RunFor(writeInterval) {
				for shard := range base.ShardID(shardCount) {
					leader := c.FindLeader(shard)
					if allowance, _ := leader.GetNode().GetAllowances(); allowance.StartSize == 0 || hasIdleNeighbors && leader != c.FindLeader(0) {
						continue
					}
					write := command.Write{Key: fmt.Append(c.GetKey(shard, 0), c.now), Value: make([]byte, valueSize)}
					c.StartAttempt(leader, c.NewWrite(shard, command.Command{Writes: []command.Write{write}}), c.CompleteOperation)
				}
			}
		}
		runWrites(2 * time.Second)
		c.limitSelectedConnections(380_000, func(frame *Frame) bool { return frame.To == victim })
		runWrites(3 * time.Second)
		latency := c.measureWriteLatency()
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
	for name, site := range map[string]base.SiteID{"primary": east, "secondary": west} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, Options{Seed: *firstSeed, NodeCount: 4, ShardCount: 16}, func(c *Cluster) {
				c.WaitUntilSettled()
				c.RunFor(timing.StableAfter)
				c.Network.Filter = func(frame *Frame) bool {
					return frame.From.Spec.Site != site || frame.To.Spec.Site != site || frame.Lane == env.LaneControl
				}
				for range 100 {
					require.Less(t, c.measureWriteLatency(), maxDataPathStall)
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
	runScenario(t, Options{Seed: *firstSeed, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunFor(timing.StableAfter)
		leader, voter, roles, startedAt := c.FindLeader(0), c.GetLayout(0)[topology.SlotSecondaryVoter], c.describeRoles(), c.now
		c.Network.GetExtraDelay = func(frame *Frame) time.Duration {
			if frame.From != leader || frame.To != voter || frame.Lane == env.LaneControl {
				return 0
			}
			return min((c.now-startedAt)/2, time.Second)
		}
		for range 10 {
			require.Less(t, c.measureWriteLatency(), maxDataPathStall)
			c.RunFor(300 * time.Millisecond)
			require.Equal(t, roles, c.describeRoles())
		}
	})
}

func TestSecondaryVoterWithBlockedPathAcrossLinkIsReplaced(t *testing.T) {
	runScenario(t, Options{Seed: *firstSeed, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunFor(timing.StableAfter)
		voter := c.GetLayout(0)[topology.SlotSecondaryVoter]
		c.Network.Filter = func(frame *Frame) bool {
			return frame.From.Spec.Site == west || frame.To != voter || frame.Lane == env.LaneControl
		}
		require.Less(t, c.measureWriteLatency(), maxDataPathStall)
		require.Equal(t, base.InitialStateID, c.GetStateID())
	})
}
