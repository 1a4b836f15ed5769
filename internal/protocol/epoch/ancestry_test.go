package epoch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// connectedNode can reach peerNode.
type connectedNode struct{ *testNode }

func (connectedNode) ListReachableNodes() []base.NodeID { return []base.NodeID{peerNode} }

func (n *testNode) addSnapshots(first, last base.Epoch) {
	var records []record
	for epoch := first; epoch <= last; epoch++ {
		records = append(records, record{epoch: epoch, unixMilli: int64(1000 * epoch)})
	}
	n.machine.catalog.addRecords(n, records)
}

func TestNodeCopiesAncestryInPagesAndKeepsIt(t *testing.T) {
	const firstEnd, secondEnd = 2*maxAncestryPageCount + 10, 3 * maxAncestryPageCount
	promoted, rejoined := startNode(t), startNode(t)
	promoted.addSnapshots(1, firstEnd+5)
	promoted.machine.SetIdentity(1, 2, 1)
	promoted.machine.UpdateAncestry(1, topology.RetainedEpochs{firstEnd})
	promoted.addSnapshots(firstEnd+10, secondEnd)
	promoted.machine.SetIdentity(1, 3, 1)
	promoted.machine.UpdateAncestry(1, topology.RetainedEpochs{secondEnd + 1, firstEnd})
	require.False(t, promoted.machine.lineage.HasAncestry(), "its catalog ends below the retained epoch")
	retained := topology.RetainedEpochs{secondEnd, firstEnd}
	promoted.machine.UpdateAncestry(1, retained)

	rejoined.machine.host = connectedNode{rejoined}
	rejoined.machine.SetIdentity(1, 3, 1)
	rejoined.machine.UpdateAncestry(1, retained)
	for requests := rejoined.sent; len(requests) > 0; {
		require.False(t, rejoined.machine.lineage.HasAncestry())
		page := promoted.deliverMessages(t, requests[0])[0]
		requests = rejoined.deliverMessages(t, page)
		require.Empty(t, rejoined.deliverMessages(t, page), "a duplicate must be ignored")
	}
	rejoined.syncRecords()
	rejoined.restartNode(t).machine.SetIdentity(1, 3, 2)

	lineage := rejoined.machine.GetLineage()
	require.True(t, lineage.HasAncestry())
	require.Equal(t, promoted.machine.lineage.ancestry, lineage.ancestry)
	require.Len(t, lineage.FindCatalog(1).records, firstEnd)
	require.EqualValues(t, secondEnd, lineage.FindCatalog(2).GetNewest().Epoch)
}
