package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
)

const offloadedShardCount = 64

// startRebuild rebuilds the learner, whose only source in its site is slow.
func startRebuild(t *testing.T, hasSpareLink bool, budget int64) *testCluster {
	c := newTestCluster(t, offloadedShardCount, learnerNode)
	for shard := range base.ShardID(offloadedShardCount) {
		c.commitEntries(shard, 64, 1000)
	}
	c.startCatchUp(voterNode)
	c.requireCaughtUp(voterNode)
	require.NoError(t, c.nodes[voterNode].store.Flush()) // Only files have an estimated size.
	c.link = nil
	c.nodes[learnerNode].restartManager(budget)
	c.hasSpareLink, c.nodes[voterNode].extraTaskDuration = hasSpareLink, 20*time.Millisecond
	c.nodes[learnerNode].manager.puller.inSiteLimiter.setRate(c.now, 4<<20) // Each shard takes several chunks.
	c.startCatchUp(learnerNode)
	return c
}

func TestImagesAreOffloadedOnlyOverSpareLink(t *testing.T) {
	withoutLink, withLink := startRebuild(t, false, 1<<30), startRebuild(t, true, 1<<30)
	require.Less(t, withLink.requireCaughtUp(learnerNode), withoutLink.requireCaughtUp(learnerNode)/3)
	require.Zero(t, withoutLink.sumLinkSize(learnerNode))
	require.Equal(t, offloadedShardCount, withLink.nodes[learnerNode].installCount)
}

func TestOffloadedImagesReturnAfterLinkFailure(t *testing.T) {
	c := startRebuild(t, true, 1<<20)
	c.runFor(time.Second)
	require.Positive(t, c.sumLinkSize(learnerNode))
	require.LessOrEqual(t, c.computeMaxWindowSize(), 1<<20)
	c.nodes[leaderNode].isDown, c.nodes[followerNode].isDown = true, true
	c.requireCaughtUp(learnerNode)
}

func TestBusySourceIsNotAskedTwice(t *testing.T) {
	c := startRebuild(t, false, 1<<30)
	c.nodes[voterNode].extraTaskDuration = 2 * minRequestTimeout
	puller := c.nodes[learnerNode].manager.puller
	hasTimedOut := func() bool { return len(puller.sources) > 0 && puller.sources[0].timeoutCount > 0 }
	c.runUntil(time.Minute, hasTimedOut)
	require.False(t, hasTimedOut())
	require.Positive(t, c.nodes[learnerNode].installCount)
}
