package placement

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/topology"
)

const sharedShardCount = 600

// addLastNode returns the layouts and nodes of a primary site with one node for each letter of racks. The last has no replica yet.
func addLastNode(racks string) ([]topology.Layout, []Node) {
	nodes := makeNodes([...]int{len(racks), 2}, 2)
	for index := range racks {
		nodes[index].Rack = racks[index : index+1]
	}
	layouts := PlanBootstrap(slices.Delete(slices.Clone(nodes), len(racks)-1, len(racks)), 0, sharedShardCount, 2)
	return layouts, makePlannerNodes(nodes)
}

func countSharedRacks(layouts []topology.Layout, nodes []Node) (count int) {
	for _, layout := range layouts {
		if nodes[layout[0]-1].Rack == nodes[layout[1]-1].Rack {
			count++
		}
	}
	return count
}

func TestAddedNodeGetsShareOfItsRackAndDisk(t *testing.T) {
	for _, test := range []struct {
		racks               string
		limit               int
		expectedCounts      []int
		expectedSharedCount int
	}{
		{"aaaabba", 0, []int{120, 120, 120, 120, 300, 300, 120}, 0},
		{"aaabbba", 0, []int{150, 150, 150, 200, 200, 200, 150}, 0},
		{"aaaa", 0, []int{300, 300, 300, 300}, sharedShardCount},
		{"aab", 0, []int{300, 300, 600}, 0},
		{"abcd", 120, []int{380, 380, 380, 60}, 0},
		{"aab", 110, []int{550, 550, 100}, 500},
	} {
		layouts, nodes := addLastNode(test.racks)
		added := &nodes[len(test.racks)-1]
		added.HasReplicaLimit, added.ReplicaLimit = test.limit > 0, test.limit
		converge(t, layouts, nodes)
		for index, expected := range test.expectedCounts {
			require.InEpsilon(t, expected, nodes[index].CurrentCount, 0.04, "racks=%s limit=%d index=%d", test.racks, test.limit, index)
		}
		require.InDelta(t, test.expectedSharedCount, countSharedRacks(layouts, nodes), float64(test.expectedSharedCount)/100, test.racks)
	}
}

func TestMovesConvergeWithinReplicaLimits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		racks := rapid.StringMatching("[a-d]{3,8}").Draw(t, "racks")
		layouts, nodes := addLastNode(racks)
		for index := range racks {
			nodes[index].HasReplicaLimit, nodes[index].ReplicaLimit = true, rapid.IntRange(0, 3*sharedShardCount).Draw(t, "limit")
		}
		startCounts := make([]int, len(nodes))
		for _, layout := range layouts {
			startCounts[layout[0]-1]++
			startCounts[layout[1]-1]++
		}
		converge(t, layouts, nodes)
		for index := range racks {
			require.LessOrEqual(t, nodes[index].CurrentCount, max(startCounts[index], nodes[index].ReplicaLimit))
		}
		require.False(t, slices.ContainsFunc(layouts, func(layout topology.Layout) bool { return layout[0] == layout[1] }))
	})
}

func TestFillingDiskGivesUpReplicas(t *testing.T) {
	layouts, nodes := addLastNode("abcd")
	converge(t, layouts, nodes)
	nodes[0].HasReplicaLimit, nodes[0].ReplicaLimit = true, Disk{300, 300 << 20, -100 << 20}.ComputeReplicaLimit(1<<20, sharedShardCount)
	converge(t, layouts, nodes)
	require.InEpsilon(t, 100, nodes[0].CurrentCount, 0.04)
	require.Zero(t, countSharedRacks(layouts, nodes))
}

func TestRepairAvoidsSmallDisk(t *testing.T) {
	layouts, nodes := addLastNode("abcd")
	nodes[0].IsLeaving, nodes[3].HasReplicaLimit, nodes[3].ReplicaLimit = true, true, 50
	converge(t, layouts, nodes)
	require.Zero(t, nodes[0].CurrentCount)
	require.LessOrEqual(t, nodes[3].CurrentCount, 50)
}

// The rack of the other replica can forbid every direct move to a node below its share.
func TestAddedNodeGetsEqualShareWithAnyRacks(t *testing.T) {
	checkShares := func(t rapid.TB, racks string) {
		layouts, nodes := addLastNode(racks)
		converge(t, layouts, nodes)
		require.Zero(t, countSharedRacks(layouts, nodes))
		lowest, highest := countBySlots(layouts, topology.SlotLeader, topology.SlotPrimaryVoter)
		require.LessOrEqual(t, highest-lowest, 2*max(2, highest/50)+1, "racks=%s lowest=%d", racks, lowest)
	}
	checkShares(t, "abcab")
	checkShares(t, strings.Repeat("abc", 10)+"a")
	rapid.Check(t, func(t *rapid.T) {
		checkShares(t, rapid.StringMatching("[a-d]{4,16}").Filter(func(racks string) bool {
			return !strings.ContainsFunc(racks, func(rack rune) bool { return 2*strings.Count(racks, string(rack)) > len(racks) })
		}).Draw(t, "racks"))
	})
}
