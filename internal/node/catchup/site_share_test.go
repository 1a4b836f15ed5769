package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
)

// simulateRepairRates feeds one of 28 pullers its part of the bytes of four sources in each site, for 30 s. The
// remote ones send remoteRate together. It returns the final total rate of the in-site ones.
func simulateRepairRates(c *testCluster, id base.NodeID, remoteRate float64) (inSiteRate float64) {
	const pullerCount, sourcesPerSite = 28, 4
	p := c.nodes[id].manager.puller
	for range 30 * time.Second / sweepInterval {
		c.now, p.sources = c.now.Add(sweepInterval), nil
		for index := range 2 * sourcesPerSite {
			p.sources = append(p.sources, &source{isRemote: index >= sourcesPerSite, progressAt: c.now})
		}
		p.siteShare.advanceTo(c.now)
		inSiteRate = sourcesPerSite * repairBytesPerSecond / float64(p.computeSourceCount(c.now, p.sources[0]))
		p.siteShare.recordResponse(false, int64(inSiteRate*sweepInterval.Seconds()/pullerCount))
		p.siteShare.recordResponse(true, int64(remoteRate*sweepInterval.Seconds()/pullerCount))
	}
	return inSiteRate
}

func TestPrimarySourcesSendOnlyRemainderOfRepairRate(t *testing.T) {
	c := newTestCluster(t, 1)
	for _, remoteShare := range []float64{0.5, 0.9, 0, 0.1} {
		remoteRate := remoteShare * repairBytesPerSecond
		totalRate := remoteRate + simulateRepairRates(c, followerNode, remoteRate)
		require.GreaterOrEqual(t, totalRate, 0.95*repairBytesPerSecond, "remoteShare=%v", remoteShare)
		require.LessOrEqual(t, totalRate, 1.2*repairBytesPerSecond, "remoteShare=%v", remoteShare)
	}
}

func TestOnlyPrimarySourceWithReducedRateHasShortPipeline(t *testing.T) {
	c := newTestCluster(t, 1)
	isSaturated := func(id base.NodeID, remoteRate float64, isRemote bool) bool {
		simulateRepairRates(c, id, remoteRate)
		target := &source{isRemote: isRemote, requests: make([]*pendingRequest, minRequestCount)}
		return c.nodes[id].manager.puller.isSaturated(target)
	}
	require.True(t, isSaturated(followerNode, repairBytesPerSecond, false))
	require.False(t, isSaturated(followerNode, repairBytesPerSecond, true))
	require.False(t, isSaturated(followerNode, 0, false))
	require.False(t, isSaturated(learnerNode, repairBytesPerSecond, false))
}

func TestPrimaryReplicasAreRebuiltFromBothSites(t *testing.T) {
	for _, isLinkFailing := range []bool{false, true} {
		c := newTestCluster(t, offloadedShardCount)
		for shard := range base.ShardID(offloadedShardCount) {
			c.commitEntries(shard, 64, 1000)
		}
		c.startCatchUp(voterNode, learnerNode)
		c.requireCaughtUp(voterNode, learnerNode)
		rebuilt := newTestCluster(t, offloadedShardCount, followerNode).nodes[followerNode]
		rebuilt.cluster, c.nodes[followerNode], c.link = c, rebuilt, nil
		c.hasSpareLink, c.nodes[leaderNode].extraTaskDuration = true, 20*time.Millisecond
		rebuilt.manager.puller.inSiteLimiter.setRate(c.now, 4<<20)
		c.startCatchUp(followerNode)
		c.runFor(200 * time.Millisecond)
		require.Less(t, rebuilt.manager.puller.siteShare.computeInSiteShare(), 0.5)
		c.nodes[voterNode].isDown, c.nodes[learnerNode].isDown = isLinkFailing, isLinkFailing
		c.requireCaughtUp(followerNode, leaderNode)
		require.Equal(t, offloadedShardCount, rebuilt.installCount)
	}
}
