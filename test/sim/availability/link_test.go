package availability

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// The first elections of these four nodes need more than async_after at 60 bytes/s for each shard.
func TestBootstrapOnSlowLinkStaysInSync(t *testing.T) {
	t.Parallel()
	const shardCount = 256
	for _, bytesPerSecond := range []time.Duration{1250 * shardCount, 60 * shardCount} {
		simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: shardCount}, func(c *sim.Cluster) {
			busyUntil := map[base.SiteID]time.Duration{}
			c.Network.GetExtraDelay = func(frame *sim.Frame) time.Duration {
				site := frame.From.Spec.Site
				if site == frame.To.Spec.Site || frame.Lane != env.LaneForeground {
					return 0
				}
				busyUntil[site] = max(busyUntil[site], c.GetTime()) + time.Second*time.Duration(len(frame.Data))/bytesPerSecond
				return busyUntil[site] - c.GetTime()
			}
			c.RunFor(20 * time.Second)
			c.WaitUntilSettled()
			require.Equal(t, base.InitialStateID, c.GetStateID(), "bytesPerSecond=%d", bytesPerSecond)
			c.Network.GetExtraDelay = nil
		})
	}
}

// The link passes heartbeats, but no entry.
func TestNewShardWithoutFirstCommitStartsAsync(t *testing.T) {
	for name, hasClient := range map[string]bool{"for a client": true, "after the timeout": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
				c.Network.Filter = func(frame *sim.Frame) bool {
					return frame.From.Spec.Site == frame.To.Spec.Site || frame.Lane != env.LaneForeground
				}
				c.RunFor(15 * time.Second)
				require.Equal(t, base.InitialStateID, c.GetStateID())
				if hasClient {
					startedAt := c.GetTime()
					require.Equal(t, command.CodeOK, simtest.RunAttempt(c, c.NewPut(0, 0)))
					require.Less(t, c.GetTime()-startedAt, 5*time.Second)
				} else {
					c.RunFor(timing.FirstCommitTimeout)
				}
				require.Greater(t, c.GetStateID(), base.InitialStateID)
				c.Network.Filter = nil
			})
		})
	}
}

// After real packet loss each lane reconnects separately. A foreground lane whose handshake times out returns a second
// after the control lanes, which is later than the expiry of the leases.
func TestShortDropsWithSlowReconnectionKeepSync(t *testing.T) {
	runAvailabilityTest(t, "30 drops", 5200*time.Millisecond, 1, func(c *sim.Cluster) {
		var reconnectedAt time.Duration
		c.Network.Filter = func(frame *sim.Frame) bool {
			return frame.Lane == env.LaneControl || frame.From.Spec.Site == frame.To.Spec.Site || c.GetTime() >= reconnectedAt
		}
		for range 30 {
			heal := c.Network.CutLink()
			c.RunFor(3 * time.Second)
			heal()
			reconnectedAt = c.GetTime() + c.DrawDuration(0, 1300*time.Millisecond)
			c.RunFor(c.DrawDuration(7*time.Second, 8*time.Second))
		}
	})
}

// TestLearnerSwapsOfAllShardsFitASlowLink stops a secondary node, so half of the shards swap their voter.
func TestLearnerSwapsOfAllShardsFitASlowLink(t *testing.T) {
	t.Parallel()
	const linkBytesPerSecond = 125_000
	settings := topology.MakeDefaultSettings()
	settings.LinkBitsPerSecond = 8 * linkBytesPerSecond
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 400, Settings: settings}, func(c *sim.Cluster) {
		c.RunFor(3 * time.Second)
		c.Network.LinkBytesPerSecond = linkBytesPerSecond
		sizesByInterval := map[time.Duration]int{}
		c.Network.Filter = func(frame *sim.Frame) bool {
			if frame.From.Spec.Site == 0 && frame.To.Spec.Site == 1 {
				sizesByInterval[c.GetTime().Truncate(time.Second/10)] += len(frame.Data)
			}
			return true
		}
		stopping := c.GetSiteNodes(1)[0]
		require.Positive(t, stopping.GetNode().CountVotingDuties())
		stopping.Call(stopping.GetNode().BeginHandover)
		c.PollUntil("the handover", time.Minute, func() bool { return stopping.GetNode().CountVotingDuties() == 0 })
		require.Equal(t, base.InitialStateID, c.GetStateID())
		require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(sizesByInterval))), linkBytesPerSecond/10)
	})
}

// TestCatchUpDoesNotSaturateLink writes at 70% of the link's capacity, so twice the write rate would exceed it.
func TestCatchUpDoesNotSaturateLink(t *testing.T) {
	t.Parallel()
	const linkBytesPerSecond, secondCount = 250_000, 15
	settings := topology.MakeDefaultSettings()
	settings.LinkBitsPerSecond = 8 * linkBytesPerSecond
	options := sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1, Settings: settings, CheckpointSize: 1 << 20}
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		heal, random := simtest.CutLinkUntilAsync(c), rand.NewChaCha8([32]byte{})
		runWrites := func(duration time.Duration) {
			for deadline := c.GetTime() + duration; c.GetTime() < deadline; c.RunFor(time.Second / 10) {
				write := command.Write{Key: fmt.Append(c.GetKey(0, 0), c.GetTime()), Value: make([]byte, linkBytesPerSecond*7/100)}
				_, _ = random.Read(write.Value) // It never fails.
				c.StartAttempt(c.FindLeader(0), c.NewWrite(0, command.Command{Writes: []command.Write{write}}), nil)
			}
		}
		runWrites(10 * time.Second)
		heal()
		runWrites(5 * time.Second)
		sentSize := 0
		c.Network.Filter = func(frame *sim.Frame) bool {
			if frame.From.Spec.Site == simtest.East && frame.To.Spec.Site == simtest.West {
				sentSize += len(frame.Data)
			}
			return true
		}
		runWrites(secondCount * time.Second)
		require.InDelta(t, 0.875, float64(sentSize)/secondCount/linkBytesPerSecond, 0.1)
	})
}

// TestEveryMemberKeepsUpWithABusyShard writes 40 MiB/s to one shard. No commit waits for two of its members.
func TestEveryMemberKeepsUpWithABusyShard(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1, CheckpointSize: 16 << 20}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		leader := c.FindLeader(0)
		for range 40 {
			c.StartAttempt(leader, simtest.NewLargePut(c, 1<<20-16), c.CompleteOperation)
			c.RunFor(25 * time.Millisecond)
		}
		group := leader.GetGroup(0)
		require.Greater(t, group.GetCommitIndex(), base.LogIndex(40))
		require.LessOrEqual(t, group.GetCommitIndex()-group.GetRetainIndex(), base.LogIndex(1))
	})
}

// TestLargeProbeIsNotRepeatedOnASlowLink has a learner return when it lacks one entry, which needs 4 s to cross.
func TestLargeProbeIsNotRepeatedOnASlowLink(t *testing.T) {
	t.Parallel()
	const valueSize = 500_000
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1, CheckpointSize: 16 << 20}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		learner := c.GetLayout(0)[topology.SlotLearner]
		learner.Kill()
		c.RunFor(time.Second)
		c.RunOperations(time.Second, simtest.NewLargePut(c, valueSize))
		copyCount, arrivesAt := 0, time.Duration(0)
		c.Network.Filter = func(frame *sim.Frame) bool {
			if frame.To != learner || frame.Lane != env.LaneForeground {
				return true
			}
			if len(frame.Data) > valueSize && frame.From.Spec.Site == simtest.East { // The relayed copy is lost.
				copyCount++
				arrivesAt = cmp.Or(arrivesAt, c.GetTime()+4*time.Second)
			}
			return c.GetTime() >= arrivesAt && frame.From.Spec.Site == simtest.East
		}
		learner.Start()
		c.RunFor(4 * time.Second)
		require.Equal(t, 1, copyCount)
	})
}

// TestNoCommitWaitsForANodeThatPulls has a backlog that takes about 20 s, one shard after another.
func TestNoCommitWaitsForANodeThatPulls(t *testing.T) {
	t.Parallel()
	const shardCount = 16
	settings := topology.MakeDefaultSettings()
	settings.LinkBitsPerSecond, settings.RecoverAfter = 1_000_000, time.Second
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: shardCount, Settings: settings}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		heal := c.Network.CutLink()
		simtest.WaitForState(c, 2)
		var backlogEnds [shardCount]base.LogIndex
		for shard := range base.ShardID(shardCount) {
			write := command.Write{Key: c.GetKey(shard, 0), Value: fmt.Append(make([]byte, 100_000), shard)}
			for i := range 100_000 {
				write.Value[i] = byte(c.Random.Uint32())
			}
			c.RunOperations(time.Second, c.NewWrite(shard, command.Command{Writes: []command.Write{write}}))
			backlogEnds[shard] = c.FindLeader(shard).GetGroup(shard).GetCommitIndex()
		}
		heal()
		leader := c.FindLeader(0)
		var ledShards []base.ShardID
		for shard := range base.ShardID(shardCount) {
			if c.FindLeader(shard) == leader {
				ledShards = append(ledShards, shard)
			}
		}
		c.PollUntil("the first shard to commit in both sites", 2*time.Minute, func() bool {
			return slices.ContainsFunc(ledShards, func(shard base.ShardID) bool { return leader.GetGroup(shard).IsTwoSiteRuleActive() })
		})
		for _, shard := range ledShards {
			for _, secondary := range c.GetSiteNodes(1) {
				require.GreaterOrEqual(t, secondary.GetGroup(shard).GetCommitIndex(), backlogEnds[shard], "shard=%d", shard)
			}
		}
		simtest.WaitForState(c, 4)
	})
}
