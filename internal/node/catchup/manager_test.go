package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// All durations in these tests are virtual, so they do not depend on the machine.

const testBudget = 2 << 20

// newLaggingCluster returns a cluster whose secondary site lacks entryCounts[i] writes of shard i, half
// of them archived, and the data size of those writes.
func newLaggingCluster(t require.TestingT, entryCounts []int, emptyNodes ...base.NodeID) (c *testCluster, backlogSize int) {
	c = newTestCluster(t, len(entryCounts), emptyNodes...)
	for i, count := range entryCounts {
		shard := base.ShardID(i)
		backlogSize += c.commitEntries(shard, count/2, 700)
		c.nodes[leaderNode].archiveLog(shard)
		c.nodes[followerNode].archiveLog(shard)
		backlogSize += c.commitEntries(shard, count-count/2, 700)
	}
	c.nodes[voterNode].manager.SetBudget(testBudget)
	c.nodes[learnerNode].manager.SetBudget(testBudget)
	c.runFor(2 * time.Second) // A window is limited by its highest budget.
	return c, backlogSize
}

func TestBacklogCrossesLinkOnceAtBudget(t *testing.T) {
	for name, entryCounts := range map[string][]int{
		"small shards":   slices.Repeat([]int{8}, 1000),
		"one huge shard": {8000},
		"mixed":          append(slices.Repeat([]int{40}, 100), 4000),
	} {
		t.Run(name, func(t *testing.T) {
			c, backlogSize := newLaggingCluster(t, entryCounts)
			c.startCatchUp(learnerNode)
			c.runFor(100 * time.Millisecond)
			c.startCatchUp(voterNode)
			duration := c.requireCaughtUp(voterNode)
			c.requireCaughtUp(learnerNode)

			require.Zero(t, c.sumLinkSize(learnerNode))
			require.Less(t, c.sumLinkSize(voterNode), backlogSize*105/100)
			require.LessOrEqual(t, c.computeMaxWindowSize(), testBudget)
			require.Greater(t, float64(c.sumLinkSize(voterNode))/duration.Seconds(), 0.93*testBudget)
			require.Zero(t, c.nodes[voterNode].installCount+c.nodes[learnerNode].installCount)
			require.Len(t, c.nodes[learnerNode].finishedShards, len(entryCounts))
			require.Equal(t, Report{ReceivedBytes: int64(c.sumLinkSize(voterNode))}, c.nodes[voterNode].manager.GetReport())
		})
	}
}

func TestPausedSourceDoesNotExceedBudget(t *testing.T) {
	c, _ := newLaggingCluster(t, []int{8000})
	c.startCatchUp(voterNode)
	c.runFor(300 * time.Millisecond)
	c.nodes[leaderNode].pausedUntil = c.now.Add(700 * time.Millisecond)
	c.requireCaughtUp(voterNode)
	require.LessOrEqual(t, c.computeMaxWindowSize(), testBudget)
}

func TestBudgetChangesAtRunTime(t *testing.T) {
	c, backlogSize := newLaggingCluster(t, slices.Repeat([]int{100}, 50))
	c.nodes[voterNode].manager.SetBudget(0)
	c.runFor(2 * time.Second)
	c.startCatchUp(voterNode)
	c.runFor(3 * time.Second)
	require.LessOrEqual(t, c.computeMaxWindowSize(), MinBytesPerSecond)
	report := c.nodes[voterNode].manager.GetReport()
	require.Equal(t, 50-len(c.nodes[voterNode].finishedShards), report.ShardCount)
	require.InEpsilon(t, backlogSize, report.RemainingBytes, 0.05)
	c.nodes[voterNode].manager.SetBudget(8 * testBudget)
	require.Less(t, c.requireCaughtUp(voterNode), 300*time.Millisecond)
}

func TestLargestBacklogStartsFirst(t *testing.T) {
	c, _ := newLaggingCluster(t, []int{100, 400, 2000, 200})
	c.startCatchUp(voterNode)
	c.requireCaughtUp(voterNode)
	require.Equal(t, []base.ShardID{2, 1, 3, 0}, c.nodes[voterNode].finishedShards)
}

func TestBackpressureStopsPulls(t *testing.T) {
	c, _ := newLaggingCluster(t, []int{100})
	c.nodes[voterNode].isBackpressured = true
	c.startCatchUp(voterNode)
	c.runFor(time.Second)
	require.EqualValues(t, 1, c.nodes[voterNode].groups[0].GetCommitIndex())
	c.nodes[voterNode].isBackpressured = false
	c.requireCaughtUp(voterNode)
}

func TestEntryLargerThanBudgetIsTransferred(t *testing.T) {
	c := newTestCluster(t, 1)
	c.commitEntries(0, 3, 1<<20)
	c.nodes[voterNode].manager.SetBudget(256 << 10)
	c.startCatchUp(voterNode)
	c.requireCaughtUp(voterNode)
}

// A log of version.V5 can have such an entry.
func TestEntryLargerThanFrameIsTransferred(t *testing.T) {
	c := newTestCluster(t, 1)
	previous := c.nodes[followerNode].groups[0].GetLastID()
	entries := c.makeEntries(previous, 3, 1, 1)
	entries[0].Data = command.AppendCommand(nil, &command.Command{Writes: []command.Write{{Key: []byte("key"), Value: make([]byte, wire.MaxFrameSize)}}})
	for _, id := range []base.NodeID{leaderNode, followerNode} {
		require.NoError(t, c.nodes[id].AppendCommitted(0, 3, 0, previous, entries))
	}
	c.startCatchUp(voterNode)
	c.requireCaughtUp(voterNode)
}

func TestLearnerCrossesOnlyWithoutVoter(t *testing.T) {
	t.Run("voter is down, then returns", func(t *testing.T) {
		c, backlogSize := newLaggingCluster(t, []int{8000})
		c.nodes[learnerNode].manager.SetBudget(testBudget / 8)
		c.nodes[voterNode].manager.SetBudget(testBudget / 8)
		c.nodes[voterNode].isDown = true
		c.startCatchUp(learnerNode)
		c.runFor(4 * time.Second)
		require.Greater(t, c.sumLinkSize(learnerNode), testBudget/4)
		c.nodes[voterNode].isDown = false
		c.startCatchUp(voterNode)
		c.requireCaughtUp(voterNode, learnerNode)
		require.Less(t, c.sumLinkSize(voterNode, learnerNode), backlogSize*11/10)
	})
	t.Run("voter of many shards restarts", func(t *testing.T) {
		c, backlogSize := newLaggingCluster(t, slices.Repeat([]int{8}, 1500))
		c.startCatchUp(voterNode, learnerNode)
		c.runFor(500 * time.Millisecond)
		c.nodes[voterNode].isDown = true
		c.nodes[voterNode].restartManager(testBudget)
		c.runFor(500 * time.Millisecond)
		require.Greater(t, c.sumLinkSize(learnerNode), testBudget/4)
		c.nodes[voterNode].isDown = false
		c.startCatchUp(voterNode)
		c.requireCaughtUp(voterNode, learnerNode)
		require.Less(t, c.sumLinkSize(voterNode, learnerNode), backlogSize*106/100)
	})
	t.Run("voter never pulls", func(t *testing.T) {
		c, _ := newLaggingCluster(t, []int{100})
		c.startCatchUp(learnerNode)
		require.Greater(t, c.requireCaughtUp(learnerNode), inSiteSourceTimeout)
	})
}

func TestLearnerFollowsNoticesInsteadOfPolling(t *testing.T) {
	const shardCount = 1000
	for name, test := range map[string]struct {
		dropsNotices bool
		maxDelay     time.Duration
	}{
		"notices arrive":   {maxDelay: 2 * sweepInterval},
		"notices are lost": {dropsNotices: true, maxDelay: 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := newLaggingCluster(t, slices.Repeat([]int{8}, shardCount))
			c.dropsNotices = test.dropsNotices
			c.startCatchUp(voterNode)
			c.runFor(100 * time.Millisecond)
			c.startCatchUp(learnerNode)
			c.requireCaughtUp(voterNode)
			require.Less(t, c.requireCaughtUp(learnerNode), test.maxDelay)
			require.Less(t, c.nodes[learnerNode].pullCount, 4*shardCount)
			require.Zero(t, c.sumLinkSize(learnerNode))
		})
	}
}

// TestForegroundIncreaseDisplacesCatchUp keeps the budget constant, like a controller that has not measured the increase.
func TestForegroundIncreaseDisplacesCatchUp(t *testing.T) {
	const frameInterval = 10 * time.Millisecond
	c, _ := newLaggingCluster(t, []int{30_000})
	measureShare := func(foregroundRate int) float64 {
		before := c.sumLinkSize(voterNode)
		for range time.Second / frameInterval {
			c.nodes[voterNode].manager.ObserveForeground(c.now, foregroundRate/int(time.Second/frameInterval))
			c.runFor(frameInterval)
		}
		return float64(c.sumLinkSize(voterNode)-before) / testBudget
	}
	c.startCatchUp(voterNode)
	require.InDelta(t, 1, measureShare(0), 0.05)
	require.InDelta(t, 0.5, measureShare(testBudget/2), 0.05)
	measureShare(testBudget / 2)
	measureShare(testBudget / 2)
	require.InDelta(t, 1, measureShare(testBudget/2), 0.05, "a steady rate is the controller's to subtract")
	require.Less(t, measureShare(10*testBudget), 0.2)
	require.Greater(t, measureShare(100*testBudget), 0.05, "catch-up never stops")
}

func TestSilentSourceIsReplaced(t *testing.T) {
	c, _ := newLaggingCluster(t, slices.Repeat([]int{50}, 40))
	c.startCatchUp(voterNode)
	c.runFor(200 * time.Millisecond)
	c.nodes[leaderNode].pausedUntil = c.now.Add(time.Hour)
	require.Less(t, c.requireCaughtUp(voterNode), 5*time.Second)
}

func TestInterruptionCostsOnlyChunksInFlight(t *testing.T) {
	for name, emptyNodes := range map[string][]base.NodeID{"log": nil, "image": {voterNode, learnerNode}} {
		t.Run(name, func(t *testing.T) {
			c, backlogSize := newLaggingCluster(t, []int{8000}, emptyNodes...)
			c.startCatchUp(voterNode)
			c.runFor(700 * time.Millisecond)
			c.nodes[leaderNode].isDown, c.nodes[followerNode].isDown = true, true
			c.runFor(30 * time.Second)
			c.nodes[leaderNode].isDown, c.nodes[followerNode].isDown = false, false
			c.runFor(time.Second)
			c.nodes[leaderNode].restartManager(0)
			c.requireCaughtUp(voterNode)
			require.Less(t, c.sumLinkSize(voterNode), backlogSize*11/10)
		})
	}
}

func TestTrimmedEntriesFallBackToImage(t *testing.T) {
	c, _ := newLaggingCluster(t, []int{200, 200, 200})
	c.nodes[leaderNode].discardLog(1)
	c.nodes[leaderNode].discardLog(2)
	c.nodes[followerNode].discardLog(2)
	c.startCatchUp(voterNode, learnerNode)
	c.requireCaughtUp(voterNode, learnerNode)
	require.Equal(t, 1, c.nodes[voterNode].installCount, "only shard 2 has no log on any source")
	require.Zero(t, c.sumLinkSize(learnerNode))
}

func TestUncommittedEntriesAreNotPulledAgain(t *testing.T) {
	for name, test := range map[string]struct {
		heldCount            int
		isDivergent          bool
		isTrimmed            bool
		expectedInstallCount int
	}{
		"matching":              {heldCount: 900},
		"matching and trimmed":  {heldCount: 900, isTrimmed: true},
		"complete and trimmed":  {heldCount: 1000, isTrimmed: true},
		"divergent":             {heldCount: 900, isDivergent: true},
		"divergent and trimmed": {heldCount: 900, isDivergent: true, isTrimmed: true, expectedInstallCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1)
			backlogSize := c.commitEntries(0, 1000, 700)
			previous, held := c.nodes[leaderNode].GetMemoryEntries(0, 2, 2*backlogSize)
			if held = held[:test.heldCount]; test.isDivergent {
				held = c.makeEntries(previous, 2, test.heldCount, 10)
			}
			voter := c.nodes[voterNode]
			voter.groups[0].Step(&raft.Message{
				Type: raft.MessageAppend, From: makeReplicaID(leaderNode), To: makeReplicaID(voterNode), Term: held[0].Term,
				Index: previous.Index, LogTerm: previous.Term, Entries: held,
			})
			for _, id := range []base.NodeID{leaderNode, followerNode} {
				require.NoError(t, c.nodes[id].AppendCommitted(0, 4, 0, previous, nil)) // A later term, so the voter cannot infer its commit index.
				if test.isTrimmed {
					c.nodes[id].groups[0].Compact(base.LogIndex(test.heldCount + 1))
				}
			}
			c.startCatchUp(voterNode)
			c.requireCaughtUp(voterNode)
			require.Equal(t, test.expectedInstallCount, voter.installCount)
			if !test.isDivergent {
				require.Less(t, c.sumLinkSize(voterNode), backlogSize/8)
			}
		})
	}
}

func TestEmptyNodesInstallImagesWithFewFlushes(t *testing.T) {
	c, backlogSize := newLaggingCluster(t, slices.Repeat([]int{4}, 1333), voterNode, learnerNode)
	c.nodes[voterNode].manager.SetBudget(16 * testBudget)
	c.startCatchUp(voterNode, learnerNode)
	require.Less(t, c.requireCaughtUp(voterNode, learnerNode), 2*time.Second)
	require.Equal(t, 1333, c.nodes[voterNode].installCount)
	require.Less(t, c.nodes[voterNode].flushCount, 20)
	require.Zero(t, c.sumLinkSize(learnerNode))
	require.Less(t, c.sumLinkSize(voterNode), backlogSize*11/10)
}

func TestImageBelowMinTermIsNotInstalled(t *testing.T) {
	c, _ := newLaggingCluster(t, []int{10}, voterNode)
	term := c.nodes[leaderNode].groups[0].GetAppliedMeta().Term
	c.minImageTerm = term + 1
	c.startCatchUp(voterNode)
	c.runFor(10 * time.Second)
	require.Zero(t, c.nodes[voterNode].groups[0].GetCommitIndex())
	c.minImageTerm = term
	c.requireCaughtUp(voterNode)
}

func TestAbandonedSessionExpires(t *testing.T) {
	c, _ := newLaggingCluster(t, []int{2000}, voterNode, learnerNode)
	c.startCatchUp(voterNode)
	c.runFor(200 * time.Millisecond)
	server := c.nodes[leaderNode].manager.server
	c.nodes[voterNode].manager.Cancel(0)
	c.runFor(time.Second)
	require.Len(t, server.peers[0].sessions, 1)
	c.runFor(sessionTimeout + expiryInterval)
	require.Empty(t, server.peers)
	require.Empty(t, c.events, "an idle Manager has no timers")
	_, err := c.nodes[voterNode].store.OpenImage(0)
	require.ErrorIs(t, err, kv.ErrShardNotFound)
}

// TestRandomFaultsConverge mixes frame loss, outages, restarts, new writes, archiving and trimming.
func TestRandomFaultsConverge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entryCounts := rapid.SliceOfN(rapid.IntRange(1, 120), 1, 4).Draw(t, "entryCounts")
		emptyNodes := rapid.SliceOfN(rapid.SampledFrom([]base.NodeID{voterNode, learnerNode}), 0, 2).Draw(t, "emptyNodes")
		c, _ := newLaggingCluster(t, entryCounts, emptyNodes...)
		c.nodes[voterNode].manager.SetBudget(testBudget / 8)
		c.lossRate = rapid.SampledFrom([]float64{0, 0.05, 0.3}).Draw(t, "lossRate")
		for range rapid.IntRange(0, 30).Draw(t, "stepCount") {
			node := c.nodes[base.NodeID(rapid.IntRange(1, 4).Draw(t, "node"))]
			shard := base.ShardID(rapid.IntRange(0, len(entryCounts)-1).Draw(t, "shard"))
			c.startCatchUp(voterNode, learnerNode)
			isSwitching := slices.ContainsFunc(node.manager.puller.transfers, func(t *transfer) bool { return t.state == stateSwitching })
			switch action := rapid.IntRange(0, 4).Draw(t, "action"); {
			case action == 0:
				node.isDown = !node.isDown
			case action == 1:
				c.commitEntries(shard, 30, 700)
				c.commitEntries(shard, 2, rapid.IntRange(0, 30_000).Draw(t, "valueSize"))
			case isSwitching || node.groups[shard].GetCommitIndex() == 0:
			case action == 2:
				node.restartManager(testBudget / 8)
			case action == 3 && node.id <= followerNode:
				node.archiveLog(shard)
			case action == 4:
				node.discardLog(shard)
			}
			c.runFor(time.Duration(rapid.IntRange(0, 300).Draw(t, "milliseconds")) * time.Millisecond)
		}
		c.lossRate = 0
		for _, node := range c.nodes {
			node.isDown = false
		}
		// An answer from before the last write may be in flight, and ends its transfer. A real leader then sends the
		// rest or another MessageCatchUp, so the final one must follow that answer.
		c.runFor(100 * time.Millisecond)
		c.startCatchUp(voterNode, learnerNode)
		c.requireCaughtUp(voterNode, learnerNode)
		c.runFor(time.Minute)
		for _, node := range c.nodes {
			puller := node.manager.puller
			require.Zero(t, puller.bufferedSize+puller.remoteLimiter.reservedSize+puller.inSiteLimiter.reservedSize)
		}
	})
}
