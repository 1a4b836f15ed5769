package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// runCheckpoint archives the log of every shard in the primary site, and limits each node's archive to maxSize.
func (c *testCluster) runCheckpoint(maxSize, unflushedSize int) {
	for _, id := range []base.NodeID{leaderNode, followerNode} {
		node := c.nodes[id]
		for shard := range base.ShardID(len(node.groups)) {
			node.archiveLog(shard)
		}
		node.SubmitOrdered(0, func() error { return nil }, func() {
			var archives []ArchiveExtent
			for shard := range base.ShardID(len(node.groups)) {
				if state, _ := node.store.GetShardState(shard); state.ArchiveFirst != 0 {
					archives = append(archives, ArchiveExtent{
						Shard: shard, First: state.ArchiveFirst, Last: state.ArchiveLast, Size: state.ArchiveSize,
					})
				}
			}
			trimArchive := func(shard base.ShardID, through base.LogIndex) {
				node.updateStore(func(batch *kv.Batch) error { return batch.TrimArchive(shard, through) })
			}
			node.manager.LimitArchives(archives, int64(maxSize), int64(unflushedSize), trimArchive)
		})
	}
}

// limitLink gives the voter a budget of bytesPerSecond, which is 70% of the link.
func (c *testCluster) limitLink(bytesPerSecond int) {
	c.linkBytesPerSecond = float64(bytesPerSecond) / 0.7
	c.nodes[voterNode].manager.SetBudget(int64(bytesPerSecond))
	c.runFor(2 * time.Second) // A window is limited by its highest budget.
}

const terminationBacklogSize = 600 << 10

// terminationCase is a backlog that is spread over shardCount shards, of which the first busyShardCount
// share new writes at writePercent of the budget.
type terminationCase struct {
	budget, valueSize, shardCount, maxArchiveSize, busyShardCount, writePercent int
}

// checkTermination continues writes and checkpoints until the last transfer has finished.
func (test terminationCase) checkTermination(t require.TestingT) {
	const checkpointInterval = 200 * time.Millisecond
	writeRate := test.budget * test.writePercent / 100
	writeCount := int(float64(writeRate)*checkpointInterval.Seconds()/700) / test.busyShardCount
	c, dataSize := newTestCluster(t, test.shardCount), 0
	for shard := range base.ShardID(test.shardCount) {
		dataSize += c.commitEntries(shard, terminationBacklogSize/test.valueSize/test.shardCount, test.valueSize)
	}
	c.runCheckpoint(test.maxArchiveSize, test.budget)
	c.limitLink(test.budget)
	c.startCatchUp(voterNode)
	isCaughtUp := make([]bool, test.busyShardCount)
	deadline := c.now.Add(3 * time.Second * time.Duration(1+terminationBacklogSize/(test.budget-writeRate)))
	for puller := c.nodes[voterNode].manager.puller; len(puller.transfers) > 0; c.runFor(checkpointInterval) {
		require.Less(t, c.now, deadline, "transfers did not finish")
		for shard := range base.ShardID(test.busyShardCount) {
			switch {
			case isCaughtUp[shard]:
			case puller.transfersByShard[shard] != nil:
				dataSize += c.commitEntries(shard, writeCount, 700)
			default:
				// A leader would now replicate the writes that arrived during the last response.
				isCaughtUp[shard] = true
				c.nodes[voterNode].receiveCatchUpMessage(shard)
			}
		}
		c.runCheckpoint(test.maxArchiveSize, test.budget)
	}
	c.startCatchUp(voterNode) // The same for the last shard.
	c.requireCaughtUp(voterNode)
	require.LessOrEqual(t, c.sumLinkSize(voterNode), dataSize*13/10)
	require.LessOrEqual(t, c.computeMaxWindowSize(), test.budget)
}

func TestTransferThatOutpacesWritesFinishes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		valueSize := rapid.SampledFrom([]int{700, 5000, 30_000, 200_000}).Draw(t, "valueSize")
		shardCount := rapid.IntRange(1, min(terminationBacklogSize/valueSize, 200)).Draw(t, "shardCount")
		archiveSizes := []int{0, terminationBacklogSize / 4, terminationBacklogSize * 11 / 10, 1 << 30}
		terminationCase{
			budget:         rapid.IntRange(MinBytesPerSecond, 256<<10).Draw(t, "budget"),
			valueSize:      valueSize,
			shardCount:     shardCount,
			busyShardCount: rapid.IntRange(1, min(shardCount, 3)).Draw(t, "busyShardCount"),
			maxArchiveSize: rapid.SampledFrom(archiveSizes).Draw(t, "maxArchiveSize"),
			writePercent:   rapid.IntRange(0, 60).Draw(t, "writePercent"),
		}.checkTermination(t)
	})
}

func TestPipelinedPullsWithoutASessionFinish(t *testing.T) {
	terminationCase{
		budget: 256 << 10, valueSize: 5000, shardCount: 79, maxArchiveSize: 150 << 10, busyShardCount: 1,
	}.checkTermination(t)
}

func TestOversizedResultResumesAtAnotherSource(t *testing.T) {
	for name, emptyNodes := range map[string][]base.NodeID{"log": nil, "image": {voterNode, learnerNode}} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, emptyNodes...)
			dataSize := c.commitEntries(0, 1, 1<<20)
			c.limitLink(128 << 10)
			c.startCatchUp(voterNode)
			c.runUntil(time.Minute, func() bool { return c.sumLinkSize(voterNode) > dataSize/2 })
			c.nodes[leaderNode].isDown = true
			c.requireCaughtUp(voterNode)
			require.Less(t, c.sumLinkSize(voterNode), dataSize*11/10)
		})
	}
}

func TestOutpacedTransferLosesItsPin(t *testing.T) {
	const unflushedSize = 64 << 10
	c := newTestCluster(t, 1, voterNode, learnerNode)
	imageSize := c.commitEntries(0, 1000, 700)
	c.limitLink(MinBytesPerSecond)
	c.startCatchUp(voterNode)
	c.runFor(time.Second)
	var peakSize, archiveSize int64
	for range 50 {
		c.commitEntries(0, 100, 700)
		c.runCheckpoint(0, unflushedSize)
		c.runFor(100 * time.Millisecond)
		state, _ := c.nodes[leaderNode].store.GetShardState(0)
		peakSize, archiveSize = max(peakSize, state.ArchiveSize), state.ArchiveSize
	}
	require.Greater(t, peakSize, int64(unflushedSize))
	require.LessOrEqual(t, peakSize, int64(maxPinGrowth*(imageSize+unflushedSize)))
	require.Zero(t, archiveSize)
}
