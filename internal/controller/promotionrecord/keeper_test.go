package promotionrecord

import (
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/consensus"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/controller/session"
	"github.com/puvela/twinkv/internal/controller/stores"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
)

type emptyGroup struct{}

func (emptyGroup) ListPeers() []consensus.PeerView { return nil }

// A promoted node repeats its request until IsPlanMissing is unset.
func TestPromotedNodeSuppliesMissingStores(t *testing.T) {
	promoted := &topology.Topology{
		Generation: 2, ClusterVersion: version.V4, Layouts: make([]topology.Layout, 1),
		Nodes: []topology.Node{{ID: 1, Name: "west-1", Role: topology.RoleStorage, StoreSerial: 2 + base.StoreSerialGap}},
	}
	stored := new(metadata.Spec).MakePromotedState(promoted, &controlpb.Promotion{Event: &twinkvv1.AuditEvent{Generation: 2}})
	stored.Audit[0].CurrentStores = nil
	state, err := metadata.DecodeState(stored)
	require.NoError(t, err)
	record := &controlpb.PromotionRecord{Report: &twinkvv1.PromotionReport{Generation: 2}}
	require.NoError(t, state.ApplyChange(&controlpb.Change{
		ClusterVersion: uint32(version.V5), PromotionPlan: []byte("plan"), Promotion: &controlpb.PromotionState{Record: record},
	}))
	keeper := New(Options{State: state, Sessions: session.NewTable(state, 0), Group: emptyGroup{}, RequestDecision: func() {}})
	request := &controlpb.PromotionRecord{Report: record.Report, PromotedStores: controlpb.ListCurrentStores(promoted.Nodes)}
	require.Equal(t, stores.StatusUnknown, state.GetStores().ClassifyStore(base.MakeStoreID(1, 2), 1))

	require.True(t, keeper.ExchangePromotionRecord(1, request).IsPlanMissing)
	require.NoError(t, state.ApplyChange(keeper.DecidePromotionRecord()))

	require.Equal(t, stores.StatusCurrent, state.GetStores().ClassifyStore(base.MakeStoreID(1, 2), 1))
	require.False(t, keeper.ExchangePromotionRecord(1, request).IsPlanMissing)
	require.Nil(t, keeper.DecidePromotionRecord())
}
