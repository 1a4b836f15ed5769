package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

func TestThirdVotersAreSpreadOverThirdRacks(t *testing.T) {
	const shardCount = 2000
	rapid.Check(t, func(t *rapid.T) {
		rackCount := rapid.IntRange(1, 6).Draw(t, "rackCount")
		nodeCount := rackCount * rapid.IntRange(2, 10).Draw(t, "rackSize")
		cluster := &topology.Topology{}
		for index := range nodeCount {
			cluster.Nodes = append(cluster.Nodes,
				topology.Node{ID: base.NodeID(index + 1), Role: topology.RoleStorage, Rack: fmt.Sprint(index % rackCount)})
		}
		cluster.Layouts = PlanBootstrap(cluster.Nodes, 0, shardCount, rapid.IntRange(1, 4).Draw(t, "scatterWidth"))
		plan, hostedCounts := PlanThirdVoters(cluster), map[base.NodeID]int{}
		for _, layout := range cluster.Layouts {
			hosts := plan.ListHosts(layout)
			require.Len(t, hosts, min(nodeCount-2, maxHostCount))
			for _, holder := range layout[:topology.SlotSecondaryVoter] {
				require.NotContains(t, hosts, holder)
				if rackCount >= 3 {
					require.NotEqual(t, cluster.FindNode(holder).Rack, cluster.FindNode(hosts[0]).Rack)
				}
			}
			if len(hosts) > 0 {
				hostedCounts[hosts[0]]++
				require.LessOrEqual(t, hostedCounts[hosts[0]], 2*(shardCount/nodeCount+2))
			}
		}
	})
}

// A leader records the site of its layout for the new member. With a host in the other site, one site could then
// satisfy the two-site rule.
func TestThirdVoterStaysInLayoutSiteDuringSwitchover(t *testing.T) {
	cluster := &topology.Topology{}
	for index := range 6 {
		cluster.Nodes = append(cluster.Nodes,
			topology.Node{ID: base.NodeID(index + 1), Role: topology.RoleStorage, Site: base.SiteID(index / 3), Rack: fmt.Sprint(index)})
	}
	cluster.Layouts = append(PlanBootstrap(cluster.Nodes, 0, 6, 2), PlanBootstrap(cluster.Nodes, 1, 6, 2)...)
	cluster.PrimarySite = 1
	plan := PlanThirdVoters(cluster)
	for _, layout := range cluster.Layouts {
		hosts := plan.ListHosts(layout)
		require.Len(t, hosts, 1)
		require.Equal(t, cluster.FindNode(layout[topology.SlotLeader]).Site, cluster.FindNode(hosts[0]).Site)
	}
}

func TestEachLeaderHasItsOwnCommonVoter(t *testing.T) {
	for nodeCount := 5; nodeCount <= 30; nodeCount++ {
		cluster := &topology.Topology{}
		for index := range nodeCount {
			cluster.Nodes = append(cluster.Nodes, topology.Node{ID: base.NodeID(index + 1), Role: topology.RoleStorage})
		}
		cluster.Layouts = PlanBootstrap(cluster.Nodes, 0, 2000, 4)
		plan, commonVoters := PlanThirdVoters(cluster), map[base.NodeID][]base.NodeID{}
		for _, layout := range cluster.Layouts {
			leader, voters := layout[topology.SlotLeader], []base.NodeID{layout[topology.SlotPrimaryVoter], plan.ListHosts(layout)[0]}
			if previous, exists := commonVoters[leader]; exists {
				voters = slices.DeleteFunc(voters, func(id base.NodeID) bool { return !slices.Contains(previous, id) })
			}
			commonVoters[leader] = voters
		}
		distinctVoters := map[base.NodeID]bool{}
		for _, voters := range commonVoters {
			require.Len(t, voters, 1, "nodeCount=%d", nodeCount)
			distinctVoters[voters[0]] = true
		}
		require.Len(t, distinctVoters, nodeCount)
	}
}
