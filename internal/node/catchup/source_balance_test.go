package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

const balancedShardCount = 400

// startBalancedCatchUp returns the time that the budget needs for the backlog, which is about 11 s.
func startBalancedCatchUp(t *testing.T, prepare func(*testCluster)) (c *testCluster, backlogSize int, minDuration time.Duration) {
	c, backlogSize = newLaggingCluster(t, slices.Repeat([]int{80}, balancedShardCount))
	prepare(c)
	c.startCatchUp(voterNode)
	return c, backlogSize, time.Second * time.Duration(backlogSize) / testBudget
}

func slowDownLeader(c *testCluster) { c.nodes[leaderNode].extraTaskDuration = 100 * time.Millisecond }

func (c *testCluster) countTransfersFrom(node base.NodeID) (count int) {
	for _, t := range c.nodes[voterNode].manager.puller.transfers {
		if t.source != nil && t.source.node == node {
			count++
		}
	}
	return count
}

func TestSlowLeaderDoesNotProlongCatchUp(t *testing.T) {
	c, backlogSize, minDuration := startBalancedCatchUp(t, slowDownLeader)
	require.Less(t, c.requireCaughtUp(voterNode), minDuration*14/10)
	require.Less(t, c.sumLinkSize(voterNode), backlogSize*11/10)
	require.LessOrEqual(t, c.computeMaxWindowSize(), testBudget)
}

func TestShortPausesOfLeaderMoveNoTransfer(t *testing.T) {
	c, _, _ := startBalancedCatchUp(t, func(*testCluster) {})
	for range 8 {
		c.nodes[leaderNode].pausedUntil = c.now.Add(400 * time.Millisecond)
		c.runFor(time.Second)
	}
	require.Nil(t, c.nodes[voterNode].manager.puller.findSource(followerNode))
}

func TestTransfersReturnToRecoveredLeader(t *testing.T) {
	c, _, _ := startBalancedCatchUp(t, slowDownLeader)
	c.nodes[voterNode].manager.SetBudget(testBudget / 2)
	c.runUntil(5*time.Second, func() bool { return c.countTransfersFrom(followerNode) > balancedShardCount/8 })
	require.Greater(t, c.countTransfersFrom(followerNode), balancedShardCount/8)
	c.nodes[leaderNode].extraTaskDuration = 0
	c.runFor(2 * minRefreshInterval)
	require.Less(t, c.countTransfersFrom(followerNode), 3)
	require.Greater(t, c.countTransfersFrom(leaderNode), balancedShardCount/4)
}

func TestTrimmedAlternativeSourceCausesNoImage(t *testing.T) {
	c, _, _ := startBalancedCatchUp(t, func(c *testCluster) {
		slowDownLeader(c)
		for shard := range base.ShardID(balancedShardCount) {
			c.nodes[followerNode].discardLog(shard)
		}
	})
	c.requireCaughtUp(voterNode)
	require.Zero(t, c.nodes[voterNode].installCount)
}

// The leader answers less often than the refreshes of the waiting transfers become due.
func TestProbesDoNotStarveOnlySlowSource(t *testing.T) {
	c, backlogSize, _ := startBalancedCatchUp(t, slowDownLeader)
	c.nodes[followerNode].isDown = true
	c.runFor(2 * minRefreshInterval)
	earlierSize := c.sumLinkSize(voterNode)
	c.runFor(10 * time.Second)
	require.Less(t, c.sumLinkSize(voterNode), backlogSize)
	require.Greater(t, c.sumLinkSize(voterNode)-earlierSize, 70*efficientChunkSize/2, "expected a slice in 70 of the 100 responses")
}

func TestWaitDurationsNameTheBottleneck(t *testing.T) {
	for reason, prepare := range map[WaitReason]func(*testCluster){
		WaitLinkBudget: func(*testCluster) {},
		WaitOwnStorage: func(c *testCluster) { c.nodes[voterNode].isBackpressured = true },
		WaitRemoteSource: func(c *testCluster) {
			slowDownLeader(c)
			c.nodes[followerNode].isDown = true
		},
	} {
		c, _, _ := startBalancedCatchUp(t, prepare)
		c.runFor(5 * time.Second)
		require.InEpsilon(t, 5*time.Second, c.nodes[voterNode].manager.GetWaitDurations()[reason], 0.1, "reason=%s", reason)
	}
	c, _, _ := startBalancedCatchUp(t, func(c *testCluster) {
		c.nodes[leaderNode].manager.server.entryPacer.Rates.Idle = 1
		c.nodes[followerNode].isDown = true
		c.nodes[voterNode].manager.SetBudget(8 * testBudget)
	})
	c.runFor(5 * time.Second)
	require.InEpsilon(t, 5*time.Second, c.nodes[leaderNode].manager.GetWaitDurations()[WaitEntryPacer], 0.1)
}

func TestSourceServesOldestPullerFirstWithoutStarvingOthers(t *testing.T) {
	const turnDuration, turnCount = 10 * time.Millisecond, 1000
	newer, older := &peer{}, &peer{}
	newer.observeSentEpoch([]result{{entries: []raft.Entry{{Epoch: 9}}}})
	older.observeSentEpoch([]result{{entries: []raft.Entry{{Epoch: 5}}}})
	queue := admissionQueue{waiting: []*peer{newer, older}, reason: WaitEntryPacer}
	newerTurnCount := 0
	for turn := range turnCount {
		now := env.Instant(time.Second).Add(time.Duration(turn) * turnDuration)
		next := queue.takeNextPeer(now)
		if next == newer {
			newerTurnCount++
		}
		queue.waiting = append(queue.waiting, next)
		require.Less(t, now.Sub(newer.admittedAt), maxTurnDuration)
	}
	require.Less(t, newerTurnCount, turnCount/20)
}

// Each source changes its speed every second, and the follower lacks the entries of some shards.
func TestCatchUpFromUnevenSourcesFinishesWithoutImages(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const budget, backlogEntryCount = 128 << 10, 1200
		shardCount := rapid.IntRange(1, 150).Draw(t, "shardCount")
		c, backlogSize := newLaggingCluster(t, slices.Repeat([]int{backlogEntryCount / shardCount}, shardCount))
		for shard := range base.ShardID(rapid.IntRange(0, shardCount).Draw(t, "trimmedCount")) {
			c.nodes[followerNode].discardLog(shard)
		}
		c.limitLink(budget)
		c.startCatchUp(voterNode)
		delays := rapid.SampledFrom([]time.Duration{0, 30 * time.Millisecond, 200 * time.Millisecond})
		for second := 0; len(c.nodes[voterNode].manager.puller.transfers) > 0; second++ {
			require.Less(t, second, 120, "transfers did not finish")
			c.nodes[leaderNode].extraTaskDuration = delays.Draw(t, "leaderDelay")
			c.nodes[followerNode].extraTaskDuration = delays.Draw(t, "followerDelay")
			c.runFor(time.Second)
		}
		c.requireCaughtUp(voterNode)
		require.Zero(t, c.nodes[voterNode].installCount)
		require.LessOrEqual(t, c.sumLinkSize(voterNode), backlogSize*13/10)
		require.LessOrEqual(t, c.computeMaxWindowSize(), budget)
	})
}
