package placement

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// RestoreFormerNodes changes moves of FillSecondary so that each shard returns to the nodes that held it before the
// promotion, where most of its data still is. The secondary slots of formerLayouts name them. siteNodes are the
// usable storage nodes of the secondary site. If none of them held a shard, the moves stay as they are.
func RestoreFormerNodes(moves []Move, formerLayouts []topology.Layout, siteNodes []topology.Node) {
	racks, replicaCounts := map[base.NodeID]string{}, map[base.NodeID]int{}
	for _, node := range siteNodes {
		racks[node.ID] = node.Rack
	}
	holders := make([][]base.NodeID, len(moves))
	for index, move := range moves {
		if int(move.Shard) >= len(formerLayouts) {
			continue
		}
		for _, id := range formerLayouts[move.Shard][topology.SlotSecondaryVoter:] {
			if _, isUsable := racks[id]; isUsable && !slices.Contains(holders[index], id) {
				holders[index] = append(holders[index], id)
				replicaCounts[id]++
			}
		}
	}
	if len(replicaCounts) == 0 {
		return
	}
	for index, chosen := range holders {
		layout := &moves[index].Layout
		if len(chosen) == len(pair{}) {
			orderHolders(chosen, layout)
		}
		// A single holder comes first and so is the voter, which is the replica that pulls across the link.
		for len(chosen) < len(pair{}) {
			added := findLeastLoadedNode(siteNodes, chosen, racks, replicaCounts)
			chosen = append(chosen, added)
			replicaCounts[added]++
		}
		copy(layout[topology.SlotSecondaryVoter:], chosen)
	}
}

// orderHolders puts the voter first. Each leader of a copyset gets one secondary voter for all of its shards.
func orderHolders(holders []base.NodeID, filled *topology.Layout) {
	filledPair := filled[topology.SlotSecondaryVoter:]
	slices.Sort(holders)
	switch {
	case slices.Equal(holders, slices.Sorted(slices.Values(filledPair))):
		copy(holders, filledPair)
	case filled[topology.SlotLeader] > filled[topology.SlotPrimaryVoter]:
		slices.Reverse(holders)
	}
}

// findLeastLoadedNode returns a node that is not in chosen, in another rack if there is one.
func findLeastLoadedNode(
	nodes []topology.Node, chosen []base.NodeID, racks map[base.NodeID]string, replicaCounts map[base.NodeID]int,
) base.NodeID {
	computeConflict := func(node topology.Node) int {
		switch {
		case len(chosen) == 0 || racks[chosen[0]] != node.Rack:
			return 0
		case chosen[0] != node.ID:
			return 1
		default:
			return 2
		}
	}
	return slices.MinFunc(nodes, func(a, b topology.Node) int {
		return cmp.Or(computeConflict(a)-computeConflict(b), replicaCounts[a.ID]-replicaCounts[b.ID])
	}).ID
}
