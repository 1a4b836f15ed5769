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
	const shardCount, entryCount = 100, 100
	c := newTestCluster(t, shardCount)
	for shard := range base.ShardID(shardCount) {
		view, _ := c.nodes[leaderNode].GetReplica(shard)
		entries := c.makeEntries(view.Applied.EntryID, view.Applied.Term, entryCount, 700)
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
	epochs := make([]base.Epoch, shardCount)
	c.runUntil(time.Minute, func() bool {
		var sum base.Epoch
		for shard := range epochs {
			view, _ := c.nodes[voterNode].GetReplica(base.ShardID(shard))
			epochs[shard], sum = view.Applied.Epoch, sum+view.Applied.Epoch
		}
		return sum >= shardCount*entryCount*80/100
	})
	require.GreaterOrEqual(t, slices.Min(epochs), base.Epoch(entryCount*70/100))
}
