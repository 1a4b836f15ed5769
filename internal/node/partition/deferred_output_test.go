package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

func TestHeldResponseCarriesStateIDOfRelease(t *testing.T) {
	c := newTestCluster(t)
	m := c.leader
	for _, expectedMode := range []base.Mode{base.ModeAsync, base.ModeSyncRecover, base.ModeSync} {
		m.snapshots.heldResponses = []heldResponse{{waiter: waiter{responder: c}, response: *m.makeResponse(command.CodeOK)}}
		identity := m.identity
		identity.StateID++
		m.SetIdentity(identity)
		m.SetBarrierPhase(identity.StateID, mode.BarrierNone)
		response := c.takeResponse()
		require.Equal(t, command.CodeOK, response.Code)
		require.Equal(t, identity.StateID, response.StateID)
		require.Equal(t, expectedMode == base.ModeSync, response.BothSites)
	}
}

func TestCatchUpFrameRequiresMessageExchange(t *testing.T) {
	c := newTestCluster(t)
	m, peerNode := c.leader, testTopology.Nodes[1]
	for _, exchangesMessages := range []bool{false, true} {
		m.SetPeer(peerNode.ID, PeerState{Store: peerNode.GetStore(), ExchangesMessages: exchangesMessages})
		catchUpHost{m.Partition}.SendBulk(peerNode.ID, []byte("payload"))
		require.Equal(t, exchangesMessages, len(m.driver.Frames) > 0)
	}
}
