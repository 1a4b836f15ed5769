package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/wire"
)

func TestOnlySyncFramesAcrossLinkShareLargerBacklog(t *testing.T) {
	const frameSize, boundCount, excessCount = 1 << 20, 32, maxExcessSize >> 20
	sender := startPeer(t, 1)
	startReceiver := func(id base.NodeID, site base.SiteID) *testPeer {
		receiver := startPeer(t, id, func(options *Options) { options.Self.Site = site })
		sender.SetPeer(receiver.node)
		sendUntilReceived(t, sender, receiver, env.LaneForeground, "marker")
		return receiver
	}
	// fillBacklog returns the number of frames before the first refusal. Those include the frames in the kernel's buffers.
	fillBacklog := func(receiver *testPeer, stateID base.StateID) (acceptedCount int) {
		frame := wire.EncodeFrame(&wire.Header{StateID: stateID}, make([]byte, frameSize-wire.HeaderSize))
		for earlier := sender.GetStatistics()[env.LaneForeground].RefusedFrameCount; ; acceptedCount++ {
			require.Less(t, acceptedCount, excessCount+4*boundCount, "MiB accepted without a reader")
			if sender.SendFrame(receiver.node.ID, env.LaneForeground, frame); sender.GetStatistics()[env.LaneForeground].RefusedFrameCount > earlier {
				return acceptedCount
			}
		}
	}
	local, first, second := startReceiver(2, 0), startReceiver(3, 1), startReceiver(4, 1)
	require.Less(t, fillBacklog(local, base.InitialStateID), 4*boundCount)
	require.Less(t, fillBacklog(first, base.InitialStateID.GetNextAsync()), 4*boundCount)

	require.Greater(t, fillBacklog(first, base.InitialStateID), excessCount/2)
	require.Less(t, fillBacklog(second, base.InitialStateID), 4*boundCount, "the connections share maxExcessSize")

	first.stop()
	require.Eventually(t, func() bool { return sender.excessSize.Load() < maxExcessSize/2 }, testTimeout, time.Millisecond)
}
