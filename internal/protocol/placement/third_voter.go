package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// maxHostCount bounds the nodes that a leader contacts to find a host for a third voter.
const maxHostCount = 6

// ThirdVoterHosts says which nodes of the primary site may take the temporary third voter of a shard.
type ThirdVoterHosts struct {
	hostsByPair map[pair][]base.NodeID
}

// PlanThirdVoters gives all shards of a leader the same hosts, as far as its partners and the racks allow. The leader can
// then commit a round of writes with one frame to one peer. Every node computes the same result from a topology, so no
// controller is involved.
func PlanThirdVoters(cluster *topology.Topology) *ThirdVoterHosts {
	pairsByLeader, shardCounts, ledCounts := map[base.NodeID][]pair{}, map[pair]int{}, map[base.NodeID]int{}
	for _, layout := range cluster.Layouts {
		holders := getPrimaryPair(layout)
		ledCounts[holders[0]]++
		if shardCounts[holders]++; shardCounts[holders] == 1 {
			pairsByLeader[holders[0]] = append(pairsByLeader[holders[0]], holders)
		}
	}
	// During a switchover some layouts still lead in the other site, so cluster.PrimarySite does not decide.
	siteNodesByID := map[base.NodeID][]topology.Node{}
	for site := range base.SiteID(base.SiteCount) {
		siteNodes := ListStorageNodes(cluster.Nodes, site)
		for _, node := range cluster.Nodes {
			if node.Site == site {
				siteNodesByID[node.ID] = siteNodes
			}
		}
	}
	plan, hostedCounts := &ThirdVoterHosts{hostsByPair: map[pair][]base.NodeID{}}, map[base.NodeID]int{}
	for _, leader := range slices.Sorted(maps.Keys(pairsByLeader)) {
		candidates := sortByLoad(siteNodesByID[leader], leader, ledCounts[leader], hostedCounts)
		for _, holders := range pairsByLeader[leader] {
			if hosts := rankHosts(candidates, holders); len(hosts) > 0 {
				plan.hostsByPair[holders] = hosts[:min(len(hosts), maxHostCount)]
				hostedCounts[hosts[0]] += shardCounts[holders]
			}
		}
	}
	return plan
}

// ListHosts returns the hosts for a shard, best first. It is empty if the primary site has no third node.
func (h *ThirdVoterHosts) ListHosts(layout topology.Layout) []base.NodeID {
	return h.hostsByPair[getPrimaryPair(layout)]
}

func getPrimaryPair(layout topology.Layout) pair {
	return pair{layout[topology.SlotLeader], layout[topology.SlotPrimaryVoter]}
}

// sortByLoad returns nodes with the least loaded first. Loads of up to 40% of ledCount, the number of shards of leader,
// count as equal: a node that took the exceptions of another leader can still take all of these.
func sortByLoad(nodes []topology.Node, leader base.NodeID, ledCount int, hostedCounts map[base.NodeID]int) []topology.Node {
	getLoad := func(id base.NodeID) int { return max(hostedCounts[id], ledCount*2/5) }
	return slices.SortedFunc(slices.Values(nodes), func(a, b topology.Node) int {
		// The subtraction wraps around, so ties go to the nodes that follow the leader in a ring.
		return cmp.Or(getLoad(a.ID)-getLoad(b.ID), cmp.Compare(a.ID-leader, b.ID-leader))
	})
}

// rankHosts returns the nodes other than holders: those in a third rack first, and otherwise in the given order.
func rankHosts(nodes []topology.Node, holders pair) (hosts []base.NodeID) {
	holderCounts, racks := map[string]int{}, map[base.NodeID]string{}
	for _, node := range nodes {
		if slices.Contains(holders[:], node.ID) {
			holderCounts[node.Rack]++
		} else {
			hosts, racks[node.ID] = append(hosts, node.ID), node.Rack
		}
	}
	slices.SortStableFunc(hosts, func(a, b base.NodeID) int { return holderCounts[racks[a]] - holderCounts[racks[b]] })
	return hosts
}
