package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/net/connlimit"
	"github.com/puvela/twinkv/internal/net/dial"
	"github.com/puvela/twinkv/internal/net/poller/pollertest"
)

const testTimeout = 20 * time.Second

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type testPeer struct {
	*Transport
	node topology.Node
	// A test that does not receive from frames applies backpressure.
	frames [env.LaneCount]chan []byte
	stop   func()
}

func startPeer(tb testing.TB, id base.NodeID, adjust ...func(*Options)) *testPeer {
	p := &testPeer{}
	for lane := range p.frames {
		p.frames[lane] = make(chan []byte, 1<<10)
	}
	ctx, cancel := context.WithCancel(tb.Context())
	options := Options{
		Self: topology.Node{ID: id, Addresses: topology.Addresses{Peer: "127.0.0.1:0"}}, ClusterName: "test",
		Poller:  pollertest.Start(tb),
		Receive: func(lane env.Lane, frame []byte) { p.frames[lane] <- frame },
		WaitForCapacity: func(lane env.Lane) {
			for len(p.frames[lane]) > 0 && ctx.Err() == nil {
				time.Sleep(time.Millisecond)
			}
		},
	}
	for _, change := range adjust {
		change(&options)
	}
	var err error
	p.Transport, err = Listen(options)
	require.NoError(tb, err)
	p.node = options.Self
	p.node.Addresses.Peer = p.GetAddress()
	p.stop = func() { cancel(); p.Close() }
	tb.Cleanup(p.stop)
	return p
}

func startPair(tb testing.TB) (first, second *testPeer) {
	first, second = startPeer(tb, 1), startPeer(tb, 2)
	first.SetPeer(second.node)
	second.SetPeer(first.node)
	return first, second
}

func (p *testPeer) receiveFrame(tb testing.TB, lane env.Lane) []byte {
	select {
	case frame := <-p.frames[lane]:
		return frame
	case <-time.After(testTimeout):
		require.FailNow(tb, "no frame arrived", "lane=%d", lane)
		return nil
	}
}

// sendUntilReceived repeats marker, because frames may be lost while there is no connection.
func sendUntilReceived(tb testing.TB, from, to *testPeer, lane env.Lane, marker string) {
	for deadline := time.After(testTimeout); ; {
		from.SendFrame(to.node.ID, lane, []byte(marker))
		select {
		case frame := <-to.frames[lane]:
			if string(frame) == marker {
				return
			}
		case <-time.After(100 * time.Millisecond):
		case <-deadline:
			require.FailNow(tb, "no frame arrived", "marker=%q", marker)
		}
	}
}

// receiveData skips the markers of sendUntilReceived.
func (p *testPeer) receiveData(tb testing.TB, lane env.Lane) []byte {
	for {
		if frame := p.receiveFrame(tb, lane); !bytes.HasPrefix(frame, []byte("marker")) {
			return frame
		}
	}
}

func makeFrame(sequence, size int) []byte {
	frame := bytes.Repeat([]byte{byte(sequence)}, size+4)
	binary.LittleEndian.PutUint32(frame, uint32(sequence))
	return frame
}

func TestFramesArriveInOrderOnOneConnection(t *testing.T) {
	first, second := startPeer(t, 1), startPeer(t, 2)
	first.SetPeer(second.node)
	sendUntilReceived(t, first, second, env.LaneForeground, "marker")
	sizes := []int{0, 1, 700, readBufferSize - 8, readBufferSize - 7, 1 << 20, 3, wire.MaxFrameSize - 4, 5}
	// The second peer has no address of the first, so it can answer only on the same connection.
	for _, pair := range [][2]*testPeer{{first, second}, {second, first}} {
		for i, size := range sizes {
			pair[0].SendFrame(pair[1].node.ID, env.LaneForeground, makeFrame(i, size))
		}
		for i, size := range sizes {
			require.True(t, bytes.Equal(makeFrame(i, size), pair[1].receiveData(t, env.LaneForeground)), "frame %d", i)
		}
	}
	require.Equal(t, uint64(1), second.GetStatistics()[env.LaneForeground].ConnectionCount)
}

func TestLargeControlFrameIsSentInParts(t *testing.T) {
	first, second := startPeer(t, 1), startPeer(t, 2)
	first.SetPeer(second.node)
	for index, size := range []int{wire.MaxFrameSize - 3, 2*wire.MaxFrameSize - 4, 2*wire.MaxFrameSize + 1<<20, 5} {
		sendUntilReceived(t, first, second, env.LaneControl, "marker")
		frame := makeFrame(index, size)
		first.SendFrame(second.node.ID, env.LaneControl, frame)
		require.True(t, bytes.Equal(frame, second.receiveData(t, env.LaneControl)), "frame %d", index)
	}
}

func TestSimultaneousDialsConverge(t *testing.T) {
	for range 20 {
		first, second := startPair(t)
		first.SendFrame(2, env.LaneControl, []byte("marker"))
		second.SendFrame(1, env.LaneControl, []byte("marker"))
		for _, marker := range []string{"a", "b", "c"} {
			sendUntilReceived(t, first, second, env.LaneControl, marker)
			sendUntilReceived(t, second, first, env.LaneControl, marker)
		}
		require.LessOrEqual(t, first.GetStatistics()[env.LaneControl].ConnectionCount, uint64(2))
	}
}

func TestSlowReceiverBoundsTheQueueAndSparesOtherLanes(t *testing.T) {
	first, second := startPair(t)
	sendUntilReceived(t, first, second, env.LaneBulk, "marker")
	acceptedCount := 0
	for ; first.GetStatistics()[env.LaneBulk].RefusedFrameCount == 0; acceptedCount++ {
		require.Less(t, acceptedCount, 128, "MiB accepted without a reader")
		first.SendFrame(2, env.LaneBulk, makeFrame(acceptedCount, 1<<20))
	}
	sendUntilReceived(t, first, second, env.LaneControl, "marker")
	// A full receive window is not packet loss, so the connection and its frames must survive it.
	time.Sleep(2 * queueLifetime)
	for i := range acceptedCount - 1 {
		require.Equal(t, uint32(i), binary.LittleEndian.Uint32(second.receiveData(t, env.LaneBulk)))
	}
}

func TestRestartedPeerIsReachedAtItsNewAddress(t *testing.T) {
	first, second := startPair(t)
	sendUntilReceived(t, first, second, env.LaneControl, "before")
	second.stop()
	first.SendFrame(2, env.LaneControl, []byte("during"))
	restarted := startPeer(t, 2)
	first.SetPeer(restarted.node)
	sendUntilReceived(t, first, restarted, env.LaneControl, "after")
}

func TestQueuedFramesExpire(t *testing.T) {
	first := startPeer(t, 1)
	// An unreachable peer: it has connected once, and its address is unknown.
	waiting := &first.ensurePeer(2).channels[env.LaneControl]
	first.SendFrame(2, env.LaneControl, []byte("stale"))
	require.Eventually(t, func() bool {
		waiting.mutex.Lock()
		defer waiting.mutex.Unlock()
		return len(waiting.queue)+len(waiting.oldQueue) == 0 && waiting.cancelDial == nil
	}, testTimeout, 20*time.Millisecond)
}

func TestCrossSiteAddressIsUsedOnlyAcrossSites(t *testing.T) {
	first := startPeer(t, 1)
	local, remote := startPeer(t, 2), startPeer(t, 3)
	local.node.Addresses.CrossSitePeer = remote.GetAddress()
	remote.node.Site = 1
	remote.node.Addresses = topology.Addresses{Peer: local.GetAddress(), CrossSitePeer: remote.GetAddress()}
	for _, target := range []*testPeer{local, remote} {
		first.SetPeer(target.node)
		sendUntilReceived(t, first, target, env.LaneControl, "marker")
	}
}

func TestHandshakeRefusalsNameTheCause(t *testing.T) {
	first, second := startPair(t)
	foreign := startPeer(t, 3, func(options *Options) { options.ClusterName = "other" })
	listener, err := ListenStream(topology.Node{ID: 4, Addresses: topology.Addresses{Stream: "127.0.0.1:0"}}, nil, connlimit.New(16), pollertest.Start(t))
	require.NoError(t, err)
	defer listener.Close()
	for expected, node := range map[string]topology.Node{
		`this is cluster \"other\"`: foreign.node,
		"this is node ID=2":         {ID: 5, Addresses: second.node.Addresses},
		"not a peer_address":        {ID: 4, Addresses: topology.Addresses{Peer: listener.Addr().String()}},
	} {
		first.SetPeer(node)
		_, err := first.dialPeer(t.Context(), first.findPeer(node.ID), env.LaneControl, dial.HandshakeTimeout)
		require.ErrorIs(t, err, dial.ErrRefused)
		require.ErrorContains(t, err, expected)
	}
	_, err = dial.OpenStream(t.Context(), nil, topology.Node{ID: 2, Addresses: topology.Addresses{Stream: second.GetAddress()}}, nil)
	require.ErrorContains(t, err, "not a stream_address")
}

func TestAbandonedHandshakeKeepsTheWorkingConnection(t *testing.T) {
	first, second := startPair(t)
	sendUntilReceived(t, first, second, env.LaneControl, "marker")
	abandoned, err := net.Dial("tcp", second.GetAddress())
	require.NoError(t, err)
	defer abandoned.Close()
	_, err = abandoned.Write(dial.Preface{HandshakeRevision: dial.PeerHandshakeRevision, From: 1, To: 2, ClusterName: "test"}.Encode())
	require.NoError(t, err)
	require.NoError(t, dial.ReadVerdict(abandoned))
	second.SendFrame(1, env.LaneControl, []byte("reply"))
	require.Equal(t, "reply", string(first.receiveFrame(t, env.LaneControl)))
}

func TestSilentStreamClientDelaysNoOther(t *testing.T) {
	node := topology.Node{ID: 1, Addresses: topology.Addresses{Stream: "127.0.0.1:0"}}
	listener, err := ListenStream(node, nil, connlimit.New(16), pollertest.Start(t))
	require.NoError(t, err)
	defer listener.Close()
	node.Addresses.Stream = listener.Addr().String()
	silent, err := net.Dial("tcp", node.Addresses.Stream)
	require.NoError(t, err)
	defer silent.Close()
	client, err := dial.OpenStream(t.Context(), nil, node, nil)
	require.NoError(t, err)
	_, err = client.Write([]byte("request"))
	require.NoError(t, err)
	require.NoError(t, client.Close())
	server, err := listener.Accept()
	require.NoError(t, err)
	defer server.Close()
	received, err := io.ReadAll(server)
	require.NoError(t, err)
	require.Equal(t, "request", string(received))
}

func BenchmarkRoundTrip(b *testing.B) {
	first, second := startPair(b)
	frame := make([]byte, 800)
	b.ReportAllocs()
	for b.Loop() {
		first.SendFrame(2, env.LaneForeground, frame)
		second.SendFrame(1, env.LaneForeground, <-second.frames[env.LaneForeground])
		<-first.frames[env.LaneForeground]
	}
}
