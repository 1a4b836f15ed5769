package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
)

func (n *testNode) RaiseCompleteEpoch(shard base.ShardID, epoch base.Epoch) {
	view, _ := n.GetReplica(shard)
	require.LessOrEqual(n.cluster.t, epoch, base.Epoch(view.Commit+1), "the epoch of each entry is its index")
}

func TestLowestEpochFollowsCatchUp(t *testing.T) {
	t.Run("voter", func(t *testing.T) { checkLowestEpoch(t, voterNode, 100, 700, 70) })
	t.Run("learner of small shards", func(t *testing.T) { checkLowestEpoch(t, learnerNode, 2000, 100, 50) })
}

// checkLowestEpoch requires that every replica of node has reached minEpoch of 100 when the voter has pulled 80%.
func checkLowestEpoch(t *testing.T, node base.NodeID, shardCount, entrySize int, minEpoch base.Epoch) {
	const entryCount = 100
	c := newTestCluster(t, shardCount)
	for shard := range base.ShardID(shardCount) {
		view, _ := c.nodes[leaderNode].GetReplica(shard)
		entries := c.makeEntries(view.Applied.EntryID, view.Applied.Term, entryCount, entrySize)
		for index := range entries {
			entries[index].Epoch = base.Epoch(entries[index].Index)
		}
		for _, id := range []base.NodeID{leaderNode, followerNode} {
			require.NoError(t, c.nodes[id].AppendCommitted(shard, view.Term, 0, view.Applied.EntryID, entries))
			c.nodes[id].archiveLog(shard)
		}
	}
	c.nodes[voterNode].manager.SetBudget(testBudget)
	c.startCatchUp(voterNode)
	c.startCatchUp(node)
	listEpochs := func(id base.NodeID) (epochs []base.Epoch, sum base.Epoch) {
		for shard := range base.ShardID(shardCount) {
			view, _ := c.nodes[id].GetReplica(shard)
			epochs, sum = append(epochs, view.Applied.Epoch), sum+view.Applied.Epoch
		}
		return epochs, sum
	}
	c.runUntil(time.Minute, func() bool {
		_, sum := listEpochs(voterNode)
		return int(sum) >= shardCount*entryCount*80/100
	})
	epochs, _ := listEpochs(node)
	require.GreaterOrEqual(t, slices.Min(epochs), minEpoch)
}

func TestRoundOfSlicesIsBoundedForLongBacklog(t *testing.T) {
	const transferCount, backlogSize = 1000, 50 << 20
	c, _ := newLaggingCluster(t, []int{1})
	p := c.nodes[voterNode].manager.puller
	p.transfers = make([]*transfer, transferCount)
	for _, isRemote := range []bool{true, false} {
		long := &transfer{source: &source{isRemote: isRemote}, priority: backlogSize, remainingSize: backlogSize}
		p.updateSlicing(long, &ReplicaView{}, &result{})
		require.EqualValues(t, maxSliceRoundSize/transferCount, long.getPullableSize(), "isRemote=%t", isRemote)
	}
	short := &transfer{source: &source{}, priority: 100 << 10, remainingSize: 100 << 10}
	p.updateSlicing(short, &ReplicaView{}, &result{})
	require.Equal(t, short.remainingSize, short.getPullableSize())
}
