package floor

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/controller/metadata/metadatatest"
	"github.com/puvela/twinkv/internal/controller/session"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

func newTestTracker(t *testing.T) *Tracker {
	state := metadatatest.NewState(t)
	return NewTracker(state, session.NewTable(state, env.Instant(time.Minute)))
}

func TestSecondarySnapshotAcceptsHighestNodeID(t *testing.T) {
	tracker := newTestTracker(t)
	current := tracker.state.Topology
	current.Nodes = append(current.Nodes, topology.Node{ID: math.MaxUint16, Site: current.PrimarySite.GetOther(), Role: topology.RoleStorage})
	current.Version = 0 // It then equals the version in the empty reports.
	require.Zero(t, tracker.GetSnapshot())
}

func TestFloorNeedsPrimaryNodesThatMissedEndOfSwitchover(t *testing.T) {
	tracker := newTestTracker(t)
	current, state := tracker.state.Topology, &tracker.state.Mode
	state.Sets = [base.SiteCount]mode.NodeSet{}
	isSecondary := func(id base.NodeID) bool { return current.FindNode(id).Site != current.PrimarySite }
	for node := range tracker.sessions.IterateStorageNodes {
		if isSecondary(node.ID) {
			state.Sets[node.Site].Nodes = append(state.Sets[node.Site].Nodes, node.ID)
		} else {
			state.LeaseLimits = append(state.LeaseLimits, mode.LeaseLimit{Node: node.ID, Duration: time.Second})
		}
	}
	require.False(t, tracker.intersectsEveryPromotion(isSecondary))
	state.LeaseLimits = state.LeaseLimits[:1]
	require.True(t, tracker.intersectsEveryPromotion(isSecondary))
}
