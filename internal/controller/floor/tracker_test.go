package floor

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata/metadatatest"
	"github.com/puvela/twinkv/internal/controller/session"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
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

func reportSnapshot(t *testing.T, tracker *Tracker, completeEpoch base.Epoch, topologyVersion uint64) {
	current := tracker.state.Topology
	tracker.sessions.SetNow(tracker.sessions.GetNow().Add(time.Second))
	token := base.Snapshot{Cluster: current.ClusterID, Generation: current.Generation, Epoch: completeEpoch}.String()
	for _, s := range tracker.sessions.IterateStorageNodes {
		report := &controlpb.Report{Load: &controlpb.Load{CompleteSnapshot: token, SnapshotTopologyVersion: topologyVersion}}
		tracker.sessions.RecordReport(s, &wire.Header{}, report)
		s.IsAdmitted = true
		require.True(t, tracker.sessions.IsUp(s))
	}
}

// A drain, a repair or a rebalance changes the topology up to four times a second, so the reports are rarely all current.
// Requests that require both sites wait for this snapshot outside sync.
func TestSecondarySnapshotAdvancesDuringMoves(t *testing.T) {
	tracker := newTestTracker(t)
	current := tracker.state.Topology
	reportSnapshot(t, tracker, 1, current.Version)
	require.EqualValues(t, 1, tracker.GetSnapshot().Epoch)
	for completeEpoch := base.Epoch(2); completeEpoch <= 20; completeEpoch++ {
		reportSnapshot(t, tracker, completeEpoch, current.Version)
		layout := &current.Layouts[0]
		layout[topology.SlotLeader], layout[topology.SlotPrimaryVoter] = layout[topology.SlotPrimaryVoter], layout[topology.SlotLeader]
		current.Version++
		tracker.refresh()
	}
	require.EqualValues(t, 20, tracker.GetSnapshot().Epoch)
}

func TestEarlierReportProvesNothingOfLaterAssignment(t *testing.T) {
	for _, observesEachVersion := range []bool{true, false} {
		tracker := newTestTracker(t)
		current := tracker.state.Topology
		reportedVersion, original := current.Version, current.Layouts[0]
		reportSnapshot(t, tracker, 1, reportedVersion)
		require.EqualValues(t, 1, tracker.GetSnapshot().Epoch)
		for _, layout := range []topology.Layout{{original[0], original[1]}, original} {
			current.Layouts[0] = layout
			if current.Version++; observesEachVersion {
				tracker.refresh()
			}
		}
		reportSnapshot(t, tracker, 2, reportedVersion)
		require.Less(t, tracker.GetSnapshot().Epoch, base.Epoch(2))
		reportSnapshot(t, tracker, 2, current.Version)
		require.EqualValues(t, 2, tracker.GetSnapshot().Epoch)
	}
}
