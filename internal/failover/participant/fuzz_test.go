package participant

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/recovery/lineage/lineagetest"
)

// FuzzDecodePlan checks what StartGeneration relies on: an async state, and one layout and choice per shard.
func FuzzDecodePlan(f *testing.F) {
	cluster := &topology.Topology{Generation: 2, Version: 1, Layouts: []topology.Layout{{3, 4}, {}}}
	membership := failoverpb.EncodeMembership(cluster, len(cluster.Layouts), topology.MakeDefaultSettings())
	membership.Topology = controlpb.EncodeTopology(cluster)
	f.Add(controlpb.Marshal(&failoverpb.Plan{
		Membership: membership, Choices: failoverpb.AddChoices(&failoverpb.Choices{}, []lineage.Choice{{Log: lineagetest.MakeLog(3, 0, lineagetest.MakeMarkerEntry(3))}}),
		Report: &twinkvv1.PromotionReport{StateId: 5, Fence: &twinkvv1.Fence{}},
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = (&failoverpb.Proposal{PackedPlan: data}).UnpackPlan()
		original := &failoverpb.Plan{}
		if proto.Unmarshal(data, original) != nil || original.Membership == nil {
			return
		}
		plan, err := failoverpb.NewProposal(1, original).UnpackPlan()
		if err != nil {
			require.ErrorIs(t, err, codec.ErrMalformed)
			return
		}
		require.True(t, proto.Equal(original, plan))
		promotion, err := decodePromotion(plan, nil)
		if err != nil {
			return
		}
		require.Equal(t, base.ModeAsync, promotion.StateID.GetMode())
		if choices, err := failoverpb.DecodeChoices(plan.Choices, plan.GetShardCount()); err == nil {
			require.Len(t, choices, len(promotion.Topology.Layouts))
		}
	})
}
