package sim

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
	"github.com/puvela/twinkv/internal/core/topology"
)

// newLargePut returns a write of a unique value of at least size bytes.
func (c *Cluster) newLargePut(size int) *Operation {
	value := fmt.Append(make([]byte, size), len(c.Operations))
	return c.NewWrite(0, command.Command{Writes: []command.Write{{Key: c.GetKey(0, 0), Value: value}}})
}

// TestLearnerSwapsOfAllShardsFitASlowLink stops a secondary node, so half of the shards swap their voter.
func TestLearnerSwapsOfAllShardsFitASlowLink(t *testing.T) {
	t.Parallel()
	const linkBytesPerSecond = 125_000
	settings := topology.MakeDefaultSettings()
	settings.LinkBitsPerSecond = 8 * linkBytesPerSecond
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 400, Settings: settings}, func(c *Cluster) {
		c.RunFor(3 * time.Second)
		c.Network.LinkBytesPerSecond = linkBytesPerSecond
		sizesByInterval := map[time.Duration]int{}
		c.Network.Filter = func(frame *Frame) bool {
			if frame.From.Spec.Site == 0 && frame.To.Spec.Site == 1 {
				sizesByInterval[c.now.Truncate(time.Second/10)] += len(frame.data)
			}
			return true
		}
		stopping := c.GetSiteNodes(1)[0]
		require.True(t, stopping.GetNode().HasVotingDuties())
		stopping.Call(stopping.GetNode().BeginShutdown)
		c.PollUntil("the handover", time.Minute, func() bool { return !stopping.GetNode().HasVotingDuties() })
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
	options := Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 1, Settings: settings, CheckpointSize: 1 << 20}
	runScenario(t, options, func(c *Cluster) {
		c.WaitUntilSettled()
		heal, random := c.cutLinkUntilAsync(), rand.NewChaCha8([32]byte{})
		runWrites := func(duration time.Duration) {
			for deadline := c.now + duration; c.now < deadline; c.RunFor(time.Second / 10) {
				write := command.Write{Key: fmt.Append(c.GetKey(0, 0), c.now), Value: make([]byte, linkBytesPerSecond*7/100)}
				_, _ = random.Read(write.Value) // It never fails.
				c.StartAttempt(c.FindLeader(0), c.NewWrite(0, command.Command{Writes: []command.Write{write}}), nil)
			}
		}
		runWrites(10 * time.Second)
		heal()
		runWrites(5 * time.Second)
		sentSize := 0
		c.Network.Filter = func(frame *Frame) bool {
			if frame.From.Spec.Site == east && frame.To.Spec.Site == west {
				sentSize += len(frame.data)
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
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 1, CheckpointSize: 16 << 20}, func(c *Cluster) {
		c.WaitUntilSettled()
		leader := c.FindLeader(0)
		for range 40 {
			c.StartAttempt(leader, c.newLargePut(1<<20-16), c.CompleteOperation)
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
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 1, CheckpointSize: 16 << 20}, func(c *Cluster) {
		c.WaitUntilSettled()
		learner := c.GetLayout(0)[topology.SlotLearner]
		learner.Kill()
		c.RunFor(time.Second)
		c.RunOperations(time.Second, c.newLargePut(valueSize))
		copyCount, arrivesAt := 0, time.Duration(0)
		c.Network.Filter = func(frame *Frame) bool {
			if frame.To != learner || frame.Lane != env.LaneForeground {
				return true
			}
			if len(frame.data) > valueSize {
				copyCount++
				arrivesAt = cmp.Or(arrivesAt, c.now+4*time.Second)
			}
			return c.now >= arrivesAt
		}
		learner.Start()
		c.RunFor(4 * time.Second)
		require.Equal(t, 1, copyCount)
	})
}
