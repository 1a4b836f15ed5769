package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// The promoted site has moved all of its replicas, and one node of the old site is absent.
func TestRestoreFormerNodesKeepsEveryHolder(t *testing.T) {
	nodes := makeNodes([...]int{7, 7}, 7)
	original := PlanBootstrap(nodes, 0, 700, 2)
	var former, promoted []topology.Layout
	for shard, otherShard := range rand.New(rand.NewPCG(1, 1)).Perm(len(original)) {
		moved := ExchangeSites(original[otherShard])
		former, promoted = append(former, ExchangeSites(original[shard])), append(promoted, topology.Layout{moved[0], moved[1]})
	}
	siteNodes := ListStorageNodes(nodes, 0)
	absent, moves := siteNodes[0].ID, FillSecondary(promoted, nodes, 1, 2)
	unchanged := slices.Clone(moves)
	RestoreFormerNodes(unchanged, nil, siteNodes)
	require.Equal(t, moves, unchanged)

	RestoreFormerNodes(moves, former, siteNodes[1:])
	replicaCounts := map[base.NodeID]int{}
	for _, move := range moves {
		placed := move.Layout[topology.SlotSecondaryVoter:]
		holders := slices.DeleteFunc(original[move.Shard][:2], func(id base.NodeID) bool { return id == absent })
		require.ElementsMatch(t, holders, placed[:len(holders)])
		require.NotEqual(t, placed[0], placed[1])
		replicaCounts[placed[0]]++
		replicaCounts[placed[1]]++
	}
	for _, node := range siteNodes[1:] {
		require.InEpsilon(t, 2*700/6, replicaCounts[node.ID], 0.1)
	}
	require.Zero(t, replicaCounts[absent])
}
