package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
)

func TestEitherAddressOfPeerMayBeOutdated(t *testing.T) {
	for outdatedIndex := range 2 {
		// The listener accepts nothing, so a handshake with it times out.
		silent, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = silent.Close() })
		second := startPeer(t, 2)
		descriptions := []topology.Node{second.node, second.node}
		descriptions[outdatedIndex].Addresses.Peer = silent.Addr().String()
		first := startPeer(t, 1, func(options *Options) { options.FileNodes = descriptions[:1] })
		first.SetPeer(descriptions[1])
		require.Eventually(t, func() bool {
			first.SendFrame(2, env.LaneControl, []byte("frame"))
			select {
			case frame := <-second.frames[env.LaneControl]:
				return string(frame) == "frame"
			default:
				return false
			}
		}, testTimeout, 20*time.Millisecond, "outdatedIndex=%d", outdatedIndex)
	}
}
