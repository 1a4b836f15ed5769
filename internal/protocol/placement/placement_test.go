package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// makeNodes deals the nodes of each site to rackCount racks. A node's ID is its index plus one.
func makeNodes(counts [base.SiteCount]int, rackCount int) (nodes []topology.Node) {
	for site, count := range counts {
		for index := range count {
			nodes = append(nodes, topology.Node{
				ID: base.NodeID(len(nodes) + 1), Role: topology.RoleStorage, Site: base.SiteID(site), Rack: fmt.Sprint(index % rackCount),
			})
		}
	}
	return nodes
}

func requireValidLayouts(t require.TestingT, layouts []topology.Layout, nodes []topology.Node) {
	for shard, layout := range layouts {
		for slot, id := range layout {
			if id == 0 || nodes[id-1].Site != base.SiteID(slot/2) || layout[slot^1] != 0 && nodes[id-1].Rack == nodes[layout[slot^1]-1].Rack {
				require.Failf(t, "invalid layout", "shard=%d layout=%v", shard, layout)
			}
		}
	}
}

// countBySlots returns the lowest and highest number of the given slots that a node holds.
func countBySlots(layouts []topology.Layout, slots ...int) (lowest, highest int) {
	counts := map[base.NodeID]int{}
	for _, layout := range layouts {
		for _, slot := range slots {
			counts[layout[slot]]++
		}
	}
	values := slices.Collect(maps.Values(counts))
	return slices.Min(values), slices.Max(values)
}

// countPartners returns the highest number of nodes that a leader has in slot.
func countPartners(layouts []topology.Layout, slot int) (highest int) {
	partners := map[base.NodeID]map[base.NodeID]bool{}
	for _, layout := range layouts {
		if partners[layout[0]] == nil {
			partners[layout[0]] = map[base.NodeID]bool{}
		}
		partners[layout[0]][layout[slot]] = true
		highest = max(highest, len(partners[layout[0]]))
	}
	return highest
}

func TestBootstrapIsValidAndEven(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		counts := [...]int{rapid.IntRange(2, 13).Draw(t, "primary"), rapid.IntRange(2, 13).Draw(t, "secondary")}
		rackCount := rapid.IntRange(2, 13).Draw(t, "racks")
		nodes := makeNodes(counts, rackCount)
		layouts := PlanBootstrap(nodes, 0, rapid.SampledFrom([]int{1, 7, 5000}).Draw(t, "shards"), rapid.IntRange(1, 15).Draw(t, "width"))
		requireValidLayouts(t, layouts, nodes)
		// With two racks and an odd count, one rack has most of the nodes.
		if len(layouts) == 5000 && rackCount > 2 {
			for _, slots := range [][]int{{0}, {0, 1}, {2}, {2, 3}} {
				lowest, highest := countBySlots(layouts, slots...)
				require.InEpsilon(t, lowest, highest, 0.05, "slots=%v", slots)
			}
		}
	})
}

func TestLeaderHasOneSecondaryVoter(t *testing.T) {
	nodes := makeNodes([...]int{30, 30}, 5)
	for _, width := range []int{1, 2, 3, 4, 8} {
		layouts := PlanBootstrap(nodes, 0, 20_000, width)
		require.Equal(t, width, countPartners(layouts, topology.SlotPrimaryVoter))
		require.Equal(t, 1, countPartners(layouts, topology.SlotSecondaryVoter))
	}
}

func TestFillSecondaryRestoresCopysets(t *testing.T) {
	nodes := makeNodes([...]int{7, 7}, 7)
	original := PlanBootstrap(nodes, 0, 700, 2)
	promoted := make([]topology.Layout, len(original))
	for shard, layout := range original[1:] {
		promoted[shard+1] = topology.Layout{layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner]}
	}
	moves := FillSecondary(promoted, nodes, 1, 2)
	require.Len(t, moves, 699, "shard 0 has no survivor, so it must stay without nodes")
	differentCount := 0
	for _, move := range moves {
		if move.Layout != ExchangeSites(original[move.Shard]) {
			differentCount++
		}
	}
	require.Less(t, differentCount, 7)
}

// converge applies plans, whose moves finish at once, until one is empty. It returns the number of replicas copied.
func converge(t require.TestingT, layouts []topology.Layout, nodes []Node) (copyCount int) {
	for round := 0; ; round++ {
		require.Less(t, round, 500, "the plans do not converge")
		for index := range nodes {
			nodes[index].CurrentCount = 0
		}
		for _, layout := range layouts {
			for _, id := range layout {
				if id != 0 {
					nodes[id-1].CurrentCount++
				}
			}
		}
		plan := PlanMoves(layouts, nodes, 0, true, isNeverServed)
		if len(plan.Moves) == 0 {
			require.False(t, plan.IsBalancing)
			return copyCount
		}
		incoming := map[base.NodeID]int{}
		for _, move := range plan.Moves {
			added := slices.DeleteFunc(slices.Clone(move.Layout[:]), func(id base.NodeID) bool { return slices.Contains(layouts[move.Shard][:], id) })
			require.LessOrEqual(t, len(added), 1, "a move replaces one replica")
			for _, id := range added {
				copyCount, incoming[id] = copyCount+1, incoming[id]+1
				require.LessOrEqual(t, incoming[id], MaxIncomingCount)
			}
			layouts[move.Shard] = move.Layout
		}
	}
}

func makePlannerNodes(nodes []topology.Node) (planned []Node) {
	for _, node := range nodes {
		planned = append(planned, Node{ID: node.ID, Site: node.Site, Rack: node.Rack, IsUp: true})
	}
	return planned
}

func TestMovesConvergeAfterLeaveAndJoin(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		count := rapid.IntRange(4, 9).Draw(t, "nodes")
		nodes := makeNodes([...]int{count, count}, count)
		joining := rapid.IntRange(0, 2*count-1).Draw(t, "joining")
		layouts := PlanBootstrap(slices.Delete(slices.Clone(nodes), joining, joining+1), 0, 600, rapid.IntRange(1, 4).Draw(t, "width"))
		planned := makePlannerNodes(nodes)
		require.LessOrEqual(t, converge(t, layouts, planned), 1200/count+count, "only the new node's share moves")

		leaving := &planned[rapid.IntRange(0, 2*count-1).Draw(t, "leaving")]
		leaving.IsLeaving, leaving.IsUp = true, rapid.Bool().Draw(t, "isUp")
		converge(t, layouts, planned)
		require.Zero(t, leaving.CurrentCount)
		requireValidLayouts(t, layouts, nodes)
		for _, slots := range [][]int{{0, 1}, {2, 3}} {
			lowest, highest := countBySlots(layouts, slots...)
			require.InEpsilon(t, lowest, highest, 0.05)
		}
		lowest, highest := countBySlots(layouts, topology.SlotLeader)
		require.InEpsilon(t, lowest, highest, 0.25)
	})
}

func TestRepairOfPartialLayouts(t *testing.T) {
	nodes := makePlannerNodes(makeNodes([...]int{4, 2}, 4))
	nodes[2].IsUp, nodes[2].IsLeaving, nodes[3].IsUp, nodes[3].IsLeaving = false, true, false, true
	layouts := []topology.Layout{{}, {1}, {3, 4, 5, 6}}
	converge(t, layouts, nodes)
	require.Equal(t, []topology.Layout{{}, {1, 2}, {3, 4, 5, 6}}, layouts, "only a shard with a majority gets a new node")
	nodes[2].IsRetired, nodes[3].IsRetired = true, true
	converge(t, layouts, nodes)
	require.ElementsMatch(t, []base.NodeID{1, 2, 5, 6}, layouts[2])
}

func TestUnfinishedMovesUseCapacity(t *testing.T) {
	nodes := makePlannerNodes(makeNodes([...]int{3, 2}, 3))
	nodes[0].IsLeaving = true
	layouts := slices.Repeat([]topology.Layout{{1, 2, 4, 5}}, 100)
	nodes[1].CurrentCount = len(layouts)
	plan := PlanMoves(layouts, nodes, 0, true, isNeverServed)
	require.Len(t, plan.Moves, MaxIncomingCount)
	for _, move := range plan.Moves {
		layouts[move.Shard] = move.Layout
	}
	require.Equal(t, Plan{IncomingCount: 3 * MaxIncomingCount, RepairCount: 100 - MaxIncomingCount}, PlanMoves(layouts, nodes, 0, true, isNeverServed))
}

func TestShardsWithoutReplicaInSiteAreRepairedFirst(t *testing.T) {
	members := makeNodes([base.SiteCount]int{4, 4}, 4)
	layouts, nodes := PlanBootstrap(members, 0, 1200, 3), makePlannerNodes(members)
	isLost := func(id base.NodeID) bool { return id == layouts[0][0] || id == layouts[0][1] }
	for index := range nodes {
		nodes[index].CurrentCount = 600
		if isLost(nodes[index].ID) {
			nodes[index].IsUp, nodes[index].IsLeaving, nodes[index].IsRetired = false, true, true
		}
	}
	plan := PlanMoves(layouts, nodes, 0, false, isNeverServed)
	require.NotEmpty(t, plan.Moves)
	require.Equal(t, 1200, plan.RepairCount)
	for _, move := range plan.Moves {
		require.True(t, isLost(layouts[move.Shard][0]) && isLost(layouts[move.Shard][1]), "shard=%d", move.Shard)
	}
}

func isNeverServed(base.ShardID) bool { return false }
