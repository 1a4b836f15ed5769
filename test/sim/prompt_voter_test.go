package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
)

// runWithThirdVoters runs script behind a cut link, once all shards have a third voter.
func runWithThirdVoters(t *testing.T, nodeCount int, script func(c *Cluster)) {
	runScenario(t, Options{Seed: *firstSeed, NodeCount: nodeCount, ShardCount: 8 * nodeCount}, func(c *Cluster) {
		c.WaitUntilSettled()
		heal := c.Network.CutLink()
		c.waitForThirdVoter()
		c.RunFor(timing.StableAfter + c.DrawDuration(0, timing.HeartbeatInterval))
		script(c)
		heal()
		c.Converge()
	})
}

func TestAsyncRoundsGoToOnePeer(t *testing.T) {
	t.Parallel()
	for nodeCount := 3; nodeCount <= 6; nodeCount++ {
		runWithThirdVoters(t, nodeCount, func(c *Cluster) {
			leader, frameCounts := c.FindLeader(0), map[*Process]int{}
			c.Network.Filter = func(frame *Frame) bool {
				// The first byte has the flags. Without any, the receiver syncs at once.
				if frame.From == leader && frame.Header.Kind == wire.KindShardMessages && frame.Payload[0] == 0 {
					frameCounts[frame.To]++
				}
				return true
			}
			for index := range 25 * c.Options.ShardCount {
				if shard := base.ShardID(index % c.Options.ShardCount); c.FindLeader(shard) == leader {
					c.StartAttempt(leader, c.NewPut(shard, 0), c.CompleteOperation)
					c.RunFor(5 * time.Millisecond)
				}
			}
			c.Network.Filter = nil
			promptPeerCount := 0
			for _, frameCount := range frameCounts {
				if frameCount > 40 { // Hedges and snapshot rounds send a few. The leader has 200 writes.
					promptPeerCount++
				}
			}
			require.Equal(t, 1, promptPeerCount, "nodeCount=%d", nodeCount)
		})
	}
}

func TestLogOnlySuccessorHandsOverWithoutTick(t *testing.T) {
	t.Parallel()
	runWithThirdVoters(t, 6, func(c *Cluster) {
		layout := c.GetLayout(0)
		leader, partner := layout[topology.SlotLeader], layout[topology.SlotPrimaryVoter]
		for partner.GetGroup(0).GetLastID().Index+2 >= leader.GetGroup(0).GetCommitIndex() {
			c.measureWriteLatency()
		}
		term := leader.GetGroup(0).GetTerm()
		defer c.Network.Block([]*Process{leader}, c.Processes)()
		leader.Pause()
		defer leader.Resume()
		require.Less(t, c.measureWriteLatency(), 350*time.Millisecond)
		require.Equal(t, term+2, partner.GetGroup(0).GetTerm(), "the third voter must lead the term in between")
	})
}

func TestPausedVoterDelaysNoAsyncWrite(t *testing.T) {
	t.Parallel()
	runWithThirdVoters(t, 4, func(c *Cluster) {
		for _, member := range c.getLeaderConfig().Members {
			if voter := c.GetProcess(member.ID.GetNode()); member.Voter && voter != c.FindLeader(0) {
				voter.Pause()
				// A snapshot round may hold a response.
				require.Less(t, min(c.measureWriteLatency(), c.measureWriteLatency()), 20*time.Millisecond)
				voter.Resume()
				c.RunFor(time.Second)
			}
		}
	})
}
