package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// Move gives a shard a new layout.
type Move struct {
	Shard  base.ShardID
	Layout topology.Layout
}

// pair is the two nodes that hold a shard in one site.
type pair [2]base.NodeID

func (p pair) reverse() pair { return pair{p[1], p[0]} }

// ListStorageNodes returns the active storage nodes of site.
func ListStorageNodes(nodes []topology.Node, site base.SiteID) []topology.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node topology.Node) bool {
		return node.Role != topology.RoleStorage || node.Site != site || node.State != topology.NodeActive
	})
}

// PlanBootstrap returns the layouts of a new cluster. Each site needs two storage nodes. Each node shares
// shards with scatterWidth nodes of its site, or with the closest number that keeps the load even.
func PlanBootstrap(nodes []topology.Node, primarySite base.SiteID, shardCount, scatterWidth int) []topology.Layout {
	pairs := buildPairs(ListStorageNodes(nodes, primarySite), scatterWidth)
	layouts := make([]topology.Layout, shardCount)
	for shard := range layouts {
		chosen := pairs[shard*len(pairs)/shardCount]
		if shard%2 == 1 {
			chosen = chosen.reverse()
		}
		layouts[shard] = topology.Layout{chosen[0], chosen[1]}
	}
	for _, move := range FillSecondary(layouts, nodes, primarySite, scatterWidth) {
		layouts[move.Shard] = move.Layout
	}
	return layouts
}

// FillSecondary assigns secondary nodes to the shards that have a leader and no replica in the secondary site.
func FillSecondary(layouts []topology.Layout, nodes []topology.Node, primarySite base.SiteID, scatterWidth int) []Move {
	secondaryPairs := buildPairs(ListStorageNodes(nodes, primarySite.GetOther()), scatterWidth)
	if len(secondaryPairs) == 0 {
		return nil
	}
	groups := map[pair][]base.ShardID{} // by primary pair, lower ID first
	shardCount := 0
	for shard, layout := range layouts {
		if layout[topology.SlotLeader] != 0 && layout[topology.SlotSecondaryVoter] == 0 && layout[topology.SlotLearner] == 0 {
			key := pair{min(layout[0], layout[1]), max(layout[0], layout[1])}
			groups[key] = append(groups[key], base.ShardID(shard))
			shardCount++
		}
	}
	// The site's regular pairs come first and in their order, so that each meets its counterpart.
	order := buildPairs(ListStorageNodes(nodes, primarySite), scatterWidth)
	order = append(order, slices.SortedFunc(maps.Keys(groups), func(a, b pair) int { return slices.Compare(a[:], b[:]) })...)
	var moves []Move
	for _, primaryPair := range order {
		key := pair{min(primaryPair[0], primaryPair[1]), max(primaryPair[0], primaryPair[1])}
		for _, shard := range groups[key] {
			layout, chosen := layouts[shard], secondaryPairs[len(moves)*len(secondaryPairs)/shardCount]
			if layout[topology.SlotLeader] != primaryPair[0] {
				chosen = chosen.reverse()
			}
			layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner] = chosen[0], chosen[1]
			moves = append(moves, Move{Shard: shard, Layout: layout})
		}
		delete(groups, key)
	}
	return moves
}

// buildPairs arranges nodes in a ring, grouped by rack, and pairs each with the nodes at a few offsets. An
// offset of at least the largest rack's size never stays in one rack, and every node is in equally many pairs.
func buildPairs(nodes []topology.Node, scatterWidth int) []pair {
	count := len(nodes)
	if count < 2 {
		return nil
	}
	rackSizes := map[string]int{}
	for _, node := range nodes {
		rackSizes[node.Rack]++
	}
	slices.SortFunc(nodes, func(a, b topology.Node) int {
		return cmp.Or(cmp.Compare(rackSizes[b.Rack], rackSizes[a.Rack]), cmp.Compare(a.Rack, b.Rack), cmp.Compare(a.ID, b.ID))
	})
	minOffset := rackSizes[nodes[0].Rack]
	if len(rackSizes) == 1 {
		minOffset = 1
	} else if 2*minOffset > count {
		return pairLargestRack(nodes[:minOffset], nodes[minOffset:], scatterWidth)
	}
	var pairs []pair
	offset := count / 2
	if count%2 == 0 && scatterWidth%2 == 0 && offset > minOffset && scatterWidth < count-1 {
		offset-- // Half of the ring adds one partner, and every other offset adds two.
	}
	for width := 0; width < max(scatterWidth, 1) && offset >= minOffset; offset-- {
		pairCount := count
		if width += 2; 2*offset == count {
			pairCount, width = count/2, width-1
		}
		for index := range pairCount {
			pairs = append(pairs, pair{nodes[index].ID, nodes[(index+offset)%count].ID})
		}
	}
	return pairs
}

// pairLargestRack serves a site whose largest rack has most of its nodes. Separate racks outrank even load.
func pairLargestRack(largest, others []topology.Node, scatterWidth int) []pair {
	var pairs []pair
	for round := range min(max(scatterWidth, 1), len(others)) {
		for index, node := range largest {
			pairs = append(pairs, pair{node.ID, others[(index+round)%len(others)].ID})
		}
	}
	return pairs
}

// ExchangeSites returns the layout after a switchover.
func ExchangeSites(layout topology.Layout) topology.Layout {
	return topology.Layout{layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner], layout[topology.SlotLeader], layout[topology.SlotPrimaryVoter]}
}
