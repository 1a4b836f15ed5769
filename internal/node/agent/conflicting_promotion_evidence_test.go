package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/wire"
)

func TestOutdatedControllerEvidenceEndsNoSwitchover(t *testing.T) {
	n := newTestNode()
	n.receiveDirective(1, 1, makeAdmission())
	n.receiveDirective(1, 1, &controlpb.Directive{OtherSiteSet: &controlpb.NodeSet{Version: 3, Nodes: []uint32{7}}})
	isPromotableAfterEvidence := func(version uint64, nodes ...uint32) bool {
		evidence := &controlpb.ControllerEvidence{OtherSiteSet: &controlpb.NodeSet{Version: version, Nodes: nodes}}
		n.agent.ReceiveFrame(wire.Header{ClusterID: 9, Generation: 1}, controlpb.Marshal(&controlpb.Envelope{Evidence: evidence}))
		return n.agent.IsOtherSitePromotable()
	}
	require.True(t, isPromotableAfterEvidence(2))
	require.False(t, isPromotableAfterEvidence(4))
	require.True(t, isPromotableAfterEvidence(5, 7))
	require.True(t, isPromotableAfterEvidence(4))
	require.False(t, isPromotableAfterEvidence(6))

	n.now = n.now.Add(2 * timing.DirectiveTimeout)
	n.receiveDirective(1, 1, &controlpb.Directive{})
	require.True(t, n.agent.IsOtherSitePromotable())
	n.receiveDirective(1, 1, &controlpb.Directive{Summary: &twinkvv1.Status{SwitchoverRunning: true}})
	require.True(t, isPromotableAfterEvidence(6))
}
