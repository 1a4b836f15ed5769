package partition

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCatchUpFrameRequiresMessageExchange(t *testing.T) {
	c := newTestCluster(t)
	m, peerNode := c.leader, testTopology.Nodes[1]
	for _, exchangesMessages := range []bool{false, true} {
		m.SetPeer(peerNode.ID, PeerState{Store: peerNode.GetStore(), ExchangesMessages: exchangesMessages})
		catchUpHost{m.Partition}.SendBulk(peerNode.ID, []byte("payload"))
		require.Equal(t, exchangesMessages, len(m.driver.Frames) > 0)
	}
}
