package metadata

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/stores"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
)

var fencedStore = base.MakeStoreID(1, 2)

// makeStateAfterPromotion returns the first state of generation 2, whose plan names fencedStore.
func makeStateAfterPromotion(t *testing.T, clusterVersion version.Version) *State {
	promoted := &topology.Topology{
		Generation: 2, ClusterVersion: clusterVersion, Layouts: make([]topology.Layout, 1),
		Nodes: []topology.Node{{ID: 1, Name: "west-1", Role: topology.RoleStorage, StoreSerial: 2 + base.StoreSerialGap}},
	}
	event := &twinkvv1.AuditEvent{Kind: controlpb.EventPromotion, Generation: 2}
	state, err := DecodeState(new(Spec).MakePromotedState(promoted, &controlpb.Promotion{Event: event}))
	require.NoError(t, err)
	return state
}

func admitNextStore(t *testing.T, state *State, events ...*twinkvv1.AuditEvent) {
	record := proto.CloneOf(state.FindRecord(1))
	record.Node.StoreSerial++
	record.DiskId++
	require.NoError(t, state.ApplyChange(&controlpb.Change{Nodes: []*controlpb.NodeRecord{record}, Events: events}))
}

// trimAuditLog replaces every event of state, and returns the result of decoding its image.
func trimAuditLog(t *testing.T, state *State) *State {
	require.NoError(t, state.ApplyChange(&controlpb.Change{Events: slices.Repeat([]*twinkvv1.AuditEvent{{Generation: 2}}, MaxAuditCount)}))
	decoded, err := DecodeState(proto.CloneOf(state.Encode()))
	require.NoError(t, err)
	return decoded
}

func TestStoreStatusOutlastsAuditLog(t *testing.T) {
	state := makeStateAfterPromotion(t, version.V5)
	admitNextStore(t, state)
	admitNextStore(t, state)
	table := trimAuditLog(t, state).GetStores()
	require.Equal(t, stores.StatusCurrent, table.ClassifyStore(fencedStore, 1))
	require.Equal(t, stores.StatusSuperseded, table.ClassifyStore(fencedStore-1, 1))
}

func TestFinalizationConvertsAdmissionEvents(t *testing.T) {
	for detail, expected := range map[string]stores.Status{
		"west-1 joined with a new disk, epoch 11":  stores.StatusCurrent,
		"west-11 joined with a new disk, epoch 11": stores.StatusUnknown,
	} {
		state := makeStateAfterPromotion(t, version.V4)
		state.Stored.Audit[0].CurrentStores = nil // A controller of cluster version 3 records none.
		admitNextStore(t, state, &twinkvv1.AuditEvent{Kind: controlpb.EventNode, Generation: 2, Detail: detail})
		admitNextStore(t, state)
		require.Nil(t, state.Stored.Stores, "a controller of version 4 would not update the table")
		require.Equal(t, expected, state.GetStores().ClassifyStore(fencedStore, 1), detail)
		require.NoError(t, state.ApplyChange(&controlpb.Change{ClusterVersion: uint32(version.V5)}))
		table := trimAuditLog(t, state).GetStores()
		require.Equal(t, expected, table.ClassifyStore(fencedStore, 1), detail)
		require.Equal(t, stores.StatusUnknown, table.ClassifyStore(fencedStore-1, 1), detail)
	}
}

// `dr readmit` refuses a store with stores.StatusUnknown.
func TestPlanRestoresStoreStatusAfterTrimmedAuditLog(t *testing.T) {
	state := makeStateAfterPromotion(t, version.V4)
	promotedStores := controlpb.ListCurrentStores(state.Topology.Nodes)
	state.Stored.Audit[0].CurrentStores = nil // A controller of cluster version 3 records none.
	admitNextStore(t, state, &twinkvv1.AuditEvent{Kind: controlpb.EventNode, Generation: 2, Detail: "west-1 joined with a new disk, epoch 11"})
	admitNextStore(t, state)
	require.Equal(t, stores.StatusCurrent, state.GetStores().ClassifyStore(fencedStore, 1))
	state = trimAuditLog(t, state)
	require.NoError(t, state.ApplyChange(&controlpb.Change{ClusterVersion: uint32(version.V5)}))
	require.Equal(t, stores.StatusUnknown, state.GetStores().ClassifyStore(fencedStore, 1))
	require.True(t, state.LacksPromotedStores(promotedStores))
	require.NoError(t, state.ApplyChange(&controlpb.Change{PromotedStores: promotedStores}))
	require.False(t, state.LacksPromotedStores(promotedStores))
	require.Equal(t, stores.StatusCurrent, state.GetStores().ClassifyStore(fencedStore, 1))
	require.Equal(t, stores.StatusSuperseded, state.GetStores().ClassifyStore(fencedStore-1, 1))
}

func TestPromotionCopiesStoresWithoutAuditLog(t *testing.T) {
	state := makeStateAfterPromotion(t, version.V5)
	admitNextStore(t, state)
	replaced := state.Topology.Nodes[0].GetStore()
	admitNextStore(t, state)
	next := proto.CloneOf(makeStateAfterPromotion(t, version.V5).Encode())
	next.Generation, next.Audit[0].Generation = 3, 3
	next.Audit[0].CurrentStores = []uint32{uint32(replaced) + uint32(base.StoreSerialGap)}
	state.CopyHistory(next, nil, state.GetLosses())
	promoted, err := DecodeState(next)
	require.NoError(t, err)
	require.Equal(t, stores.StatusSuperseded, promoted.GetStores().ClassifyStore(replaced, 2))
	require.Equal(t, stores.StatusCurrent, promoted.GetStores().ClassifyStore(replaced+1, 2))
}
