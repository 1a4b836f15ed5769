package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

func TestFirstRepairPlanUsesAllPartnersEqually(t *testing.T) {
	const nodeCount, shardCount, scatterWidth, lostID = 60, 20_000, 4, 1
	var members []topology.Node
	for index := range nodeCount {
		members = append(members, topology.Node{
			ID: base.NodeID(index + 1), Site: base.SiteID(index % 2), Role: topology.RoleStorage, State: topology.NodeActive,
		})
	}
	layouts := PlanBootstrap(members, 0, shardCount, scatterWidth)
	var nodes []Node
	for _, member := range members {
		nodes = append(nodes, Node{
			ID: member.ID, Site: member.Site, IsUp: member.ID != lostID, IsLeaving: member.ID == lostID,
			CurrentCount: shardCount * topology.SlotCount / nodeCount,
		})
	}
	moves, moveCounts := PlanMoves(layouts, nodes, 0, false, isNeverServed).Moves, map[base.NodeID]int{}
	for _, move := range moves {
		holders := getPrimaryPair(layouts[move.Shard])
		moveCounts[holders[0]+holders[1]-lostID]++
	}
	require.Len(t, moveCounts, scatterWidth)
	for partner, count := range moveCounts {
		require.InEpsilon(t, len(moves)/scatterWidth, count, 0.1, "partner=%d", partner)
	}
}
