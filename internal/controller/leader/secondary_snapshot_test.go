package leader

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

func TestSecondarySnapshotAcceptsHighestNodeID(t *testing.T) {
	f := startTestTerm(t)
	current := f.state.Topology
	current.Nodes = append(current.Nodes, topology.Node{ID: math.MaxUint16, Site: current.PrimarySite.GetOther(), Role: topology.RoleStorage})
	current.Version = 0 // It then equals the version in the empty reports.
	require.Zero(t, f.leader.getSecondarySnapshot().snapshot)
}

func TestFloorNeedsPrimaryNodesThatMissedEndOfSwitchover(t *testing.T) {
	f := startTestTerm(t)
	current, state := f.state.Topology, &f.state.Mode
	state.Sets = [base.SiteCount]mode.NodeSet{}
	isSecondary := func(id base.NodeID) bool { return current.FindNode(id).Site != current.PrimarySite }
	for node := range f.leader.iterateStorageNodes {
		if isSecondary(node.ID) {
			state.Sets[node.Site].Nodes = append(state.Sets[node.Site].Nodes, node.ID)
		} else {
			state.LeaseLimits = append(state.LeaseLimits, mode.LeaseLimit{Node: node.ID, Duration: time.Second})
		}
	}
	require.False(t, f.leader.intersectsEveryPromotion(isSecondary))
	state.LeaseLimits = state.LeaseLimits[:1]
	require.True(t, f.leader.intersectsEveryPromotion(isSecondary))
}
