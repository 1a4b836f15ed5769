package placement

import (
	"cmp"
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

// PlanThirdVoters gives all shards with the same primary nodes, in the same order, the same hosts. A leader thus gains
// one peer for each partner. Every node computes the same result from a topology, so no controller is involved.
func PlanThirdVoters(cluster *topology.Topology) *ThirdVoterHosts {
	var pairs []pair
	shardCounts := map[pair]int{}
	for _, layout := range cluster.Layouts {
		holders := getPrimaryPair(layout)
		if shardCounts[holders]++; shardCounts[holders] == 1 {
			pairs = append(pairs, holders)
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
	for _, holders := range pairs {
		if hosts := rankHosts(siteNodesByID[holders[0]], holders, hostedCounts); len(hosts) > 0 {
			plan.hostsByPair[holders] = hosts[:min(len(hosts), maxHostCount)]
			hostedCounts[hosts[0]] += shardCounts[holders]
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

// rankHosts orders the nodes other than holders: those in a third rack first, and then the least loaded.
func rankHosts(nodes []topology.Node, holders pair, hostedCounts map[base.NodeID]int) (hosts []base.NodeID) {
	holderCounts, racks := map[string]int{}, map[base.NodeID]string{}
	for _, node := range nodes {
		if slices.Contains(holders[:], node.ID) {
			holderCounts[node.Rack]++
		} else {
			hosts, racks[node.ID] = append(hosts, node.ID), node.Rack
		}
	}
	slices.SortFunc(hosts, func(a, b base.NodeID) int {
		// The subtraction wraps around, so ties go to the nodes that follow the leader in a ring.
		return cmp.Or(holderCounts[racks[a]]-holderCounts[racks[b]], hostedCounts[a]-hostedCounts[b],
			cmp.Compare(a-holders[0], b-holders[0]))
	})
	return hosts
}
