package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
)

// No controller reaches the restarted node, so the answer of a peer is its only source of the revocation.
func TestUnadmittedNodeRevokesNamesInAnswerOfPeer(t *testing.T) {
	peer, admission, settings := newTestNode(), makeAdmission(), topology.MakeDefaultSettings()
	settings.RevokedNames = topology.MakeNameList([]string{"limited"})
	admission.Settings = controlpb.EncodeSettings(settings)
	peer.receiveDirective(1, 1, admission)

	n := newTestNode()
	n.receiveDirective(1, 1, makeAdmission())
	n.syncRecords()
	n.restart()
	var revokedNames []string
	n.agent.options.RevokeNames = func(names []string) { revokedNames = append(revokedNames, names...) }

	header := wire.Header{ClusterID: 9, Generation: 1, From: base.MakeStoreID(1, 1), StateID: 1}
	peer.sent = nil
	peer.agent.ReceiveFrame(header, controlpb.Marshal(&controlpb.Envelope{Query: &controlpb.StateQuery{}}))
	require.Len(t, peer.sent, 1)
	n.agent.ReceiveFrame(header, controlpb.Marshal(peer.sent[0]))
	require.Equal(t, []string{"limited"}, revokedNames)
	require.Equal(t, settings.RevokedNames, n.agent.GetRevokedNames())
}
