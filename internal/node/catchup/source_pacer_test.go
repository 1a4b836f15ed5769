package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/node/maintenance"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

func TestSourceDividesItsShareOfRepairRateAmongPullers(t *testing.T) {
	for _, sourceCount := range []int{1, 9} {
		c := newTestCluster(t, 1)
		c.commitEntries(0, 256, 32<<10)
		leader, startedAt := c.nodes[leaderNode], c.now
		leader.scheduleEvent(0, func() {
			for _, puller := range []base.NodeID{voterNode, learnerNode} {
				for index := range maxRequestCount {
					leader.manager.ReceiveFrame(base.MakeStoreID(puller, 1), encodeRequest(&request{
						sizeLimit: maxChunkSize, sourceCount: sourceCount,
						pulls: []pull{{from: 1, isImage: true, isPipelined: index > 0}},
					}))
				}
			}
		})
		c.runFor(time.Second)
		require.Len(t, c.link, 2*maxRequestCount)
		// The last response is sent before its bytes are paid off.
		last := c.link[len(c.link)-1]
		rate := float64(c.sumLinkSize(voterNode, learnerNode)-last.size) / (last.at.Sub(startedAt) + maintenance.BurstDuration).Seconds()
		require.InEpsilon(t, repairBytesPerSecond/max(sourceCount, minSourceCount), rate, 0.1)
		require.NotEqual(t, last.to, c.link[len(c.link)-2].to, "the pullers alternate")
	}
}

func TestPullerCountsOnlyRecentSources(t *testing.T) {
	c := startRebuild(t, true, 1<<30)
	c.requireCaughtUp(learnerNode)
	puller := c.nodes[learnerNode].manager.puller
	require.Equal(t, 3, puller.computeSourceCount(c.now, puller.sources[0]))
	require.Zero(t, puller.computeSourceCount(c.now.Add(time.Minute), puller.sources[0]))
}

func TestSourceDoesNotPaceEntriesOfLogOnlyLearner(t *testing.T) {
	for member, isPaced := range map[raft.Member]bool{{LogOnly: true}: false, {LogOnly: true, Voter: true}: true, {}: true} {
		c := newTestCluster(t, 1)
		leader := c.nodes[leaderNode]
		meta := leader.groups[0].GetAppliedMeta()
		meta.Config, member.ID = meta.Config.Clone(), makeReplicaID(followerNode)
		*meta.Config.FindNode(followerNode) = member
		leader.groups[0] = raft.NewGroup(makeReplicaID(leaderNode), silentRaftHost{}, raft.InitialState{Applied: meta})
		require.NoError(t, leader.AppendCommitted(0, 3, 0, meta.EntryID, c.makeEntries(meta.EntryID, 3, 128, 32<<10)))
		leader.manager.server.entryPacer.Rates.Idle = 1
		c.startCatchUp(followerNode)
		c.runFor(time.Second)
		require.Equal(t, isPaced, len(c.nodes[followerNode].finishedShards) == 0, "member=%+v", member)
	}
}
