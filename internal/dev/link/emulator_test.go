package link

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/dial"
)

const (
	testTimeout = 20 * time.Second
	// silenceDuration is how long a test watches a connection that must deliver nothing.
	silenceDuration = 100 * time.Millisecond
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// testLink has the nodes east-1 (ID 1) and east-2 (ID 2), and west-1 (ID 3), which listens.
type testLink struct {
	*Emulator
	west net.Listener
}

func startLink(t *testing.T, options Options) *testLink {
	west, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = west.Close() })
	options.Address, options.LoopCount = "127.0.0.1:0", 2
	emulator, err := Start(options, &config.Cluster{SiteNames: [2]string{"east", "west"}, Nodes: []config.Node{
		{Node: topology.Node{ID: 1, Name: "east-1"}},
		{Node: topology.Node{ID: 2, Name: "east-2"}},
		{Node: topology.Node{ID: 3, Name: "west-1", Site: 1, Addresses: topology.Addresses{Peer: west.Addr().String()}}},
	}})
	require.NoError(t, err)
	t.Cleanup(emulator.Close)
	return &testLink{Emulator: emulator, west: west}
}

func (l *testLink) connectNodes(t *testing.T, from base.NodeID) (east, west net.Conn) {
	east, err := net.Dial("tcp", l.GetAddress())
	require.NoError(t, err)
	t.Cleanup(func() { _ = east.Close() })
	preface := dial.Preface{Lane: env.LaneBulk, From: from, To: 3, ClusterName: "dev"}
	_, err = east.Write(preface.Encode())
	require.NoError(t, err)
	west, err = l.west.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = west.Close() })
	received, err := dial.ReadPreface(west)
	require.NoError(t, err)
	require.Equal(t, preface, received)
	return east, west
}

func sendByte(t *testing.T, conn net.Conn) {
	_, err := conn.Write([]byte{1})
	require.NoError(t, err)
}

func receiveByte(conn net.Conn, timeout time.Duration) error {
	_ = conn.SetReadDeadline(time.Now().Add(timeout))
	_, err := conn.Read(make([]byte, 1))
	return err
}

func requireDelivery(t *testing.T, from, to net.Conn) {
	sendByte(t, from)
	require.NoError(t, receiveByte(to, testTimeout))
}

func requireSilence(t *testing.T, from, to net.Conn) {
	sendByte(t, from)
	require.ErrorIs(t, receiveByte(to, silenceDuration), os.ErrDeadlineExceeded)
}

func TestStreamSurvivesBackpressureAndGrayStalls(t *testing.T) {
	l := startLink(t, Options{RoundTrip: time.Millisecond, Megabits: 10_000})
	require.NoError(t, l.SetFaults(Faults{GrayP99: 5 * time.Millisecond}))
	east, west := l.connectNodes(t, 1)
	sent := make([]byte, 40<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	go func() {
		_, _ = east.Write(sent)
		_ = east.Close()
	}()
	time.Sleep(silenceDuration)
	received, err := io.ReadAll(west)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, received))
	require.Equal(t, LaneBytes{Bulk: int64(len(sent))}, l.GetStatus(0).Directions[0].Total)
}

func TestDelaysAreLowerBounds(t *testing.T) {
	l := startLink(t, Options{RoundTrip: 4 * time.Millisecond, Megabits: 1000})
	roundTrip, err := MeasureRoundTrip(t.Context(), l.GetAddress(), 5)
	require.NoError(t, err)
	require.GreaterOrEqual(t, roundTrip, 4*time.Millisecond)

	east, west := l.connectNodes(t, 1)
	require.NoError(t, l.SetFaults(Faults{NodeDelays: map[string]time.Duration{"west-1": 50 * time.Millisecond}}))
	startedAt := time.Now()
	requireDelivery(t, east, west)
	requireDelivery(t, west, east)
	require.GreaterOrEqual(t, time.Since(startedAt), 54*time.Millisecond)
}

func TestBandwidthIsCappedAndSharedEqually(t *testing.T) {
	const bytesPerSecond = 250_000
	l := startLink(t, Options{Megabits: 10_000})
	require.NoError(t, l.SetFaults(Faults{Megabits: bytesPerSecond * 8 / 1e6}))
	var receivedSizes [4]atomic.Int64
	var goroutines sync.WaitGroup
	var pairs [][2]net.Conn
	for range receivedSizes {
		east, west := l.connectNodes(t, 1)
		pairs = append(pairs, [2]net.Conn{east, west})
	}
	deadline := time.Now().Add(2200 * time.Millisecond)
	for i, pair := range pairs {
		_, _ = pair[0].SetDeadline(deadline), pair[1].SetDeadline(deadline)
		goroutines.Go(func() { _, _ = pair[0].Write(make([]byte, 4<<20)) })
		goroutines.Go(func() {
			size, _ := io.Copy(io.Discard, pair[1])
			receivedSizes[i].Store(size)
		})
	}
	goroutines.Wait()
	seconds := l.GetStatus(10).Directions[0].Seconds
	require.GreaterOrEqual(t, len(seconds), 2)
	for _, second := range seconds {
		require.LessOrEqual(t, second.GetSum(), int64(bytesPerSecond+minTurnSize))
	}
	for i := range receivedSizes {
		require.InEpsilon(t, receivedSizes[0].Load(), receivedSizes[i].Load(), 0.3)
	}
}

func TestCutIsSilentAndHealClosesOnlyConnectionsWithLoss(t *testing.T) {
	l := startLink(t, Options{Megabits: 1000})
	east, west := l.connectNodes(t, 1)
	idleEast, idleWest := l.connectNodes(t, 1)
	closedEast, closedWest := l.connectNodes(t, 1)
	require.NoError(t, l.SetFaults(Faults{Cuts: []Cut{{}}}))
	requireSilence(t, east, west)
	requireSilence(t, west, east)
	require.NoError(t, closedEast.Close())
	requireSilence(t, closedWest, closedWest)
	ctx, cancel := context.WithTimeout(t.Context(), silenceDuration)
	defer cancel()
	_, err := MeasureRoundTrip(ctx, l.GetAddress(), 1)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	require.NoError(t, l.SetFaults(Faults{}))
	for _, conn := range []net.Conn{east, west, closedWest} {
		require.ErrorIs(t, receiveByte(conn, testTimeout), io.EOF)
	}
	requireDelivery(t, idleEast, idleWest)
}

func TestConnectionAbandonedDuringCutIsNotForwarded(t *testing.T) {
	l := startLink(t, Options{Megabits: 1000})
	require.NoError(t, l.SetFaults(Faults{Cuts: []Cut{{}}}))
	abandoned, err := net.Dial("tcp", l.GetAddress())
	require.NoError(t, err)
	_, err = abandoned.Write(dial.Preface{Lane: env.LaneBulk, From: 2, To: 3, ClusterName: "dev"}.Encode())
	require.NoError(t, err)
	require.NoError(t, abandoned.Close())
	require.NoError(t, l.SetFaults(Faults{}))
	require.NoError(t, l.west.(*net.TCPListener).SetDeadline(time.Now().Add(silenceDuration)))
	_, err = l.west.Accept()
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestPartialCuts(t *testing.T) {
	l := startLink(t, Options{Megabits: 1000})
	firstEast, firstWest := l.connectNodes(t, 1)
	secondEast, secondWest := l.connectNodes(t, 2)
	require.NoError(t, l.SetFaults(Faults{Cuts: []Cut{{FromSite: "west", Nodes: []string{"east-1"}}}}))
	requireSilence(t, firstWest, firstEast)
	requireDelivery(t, firstEast, firstWest)
	requireDelivery(t, secondWest, secondEast)
}

func TestFlapEndsByItself(t *testing.T) {
	l := startLink(t, Options{Megabits: 1000})
	cut := Cut{Down: 300 * time.Millisecond, Period: time.Hour, StartedAt: time.Now()}
	require.NoError(t, l.SetFaults(Faults{Cuts: []Cut{cut}}))
	l.connectNodes(t, 1)
	require.GreaterOrEqual(t, time.Since(cut.StartedAt), cut.Down)

	isDown, remaining := cut.getPhase(cut.StartedAt.Add(2*time.Hour + 100*time.Millisecond))
	require.True(t, isDown)
	require.Equal(t, 200*time.Millisecond, remaining)
}

func TestGrayDelayHasTheRequestedPercentile(t *testing.T) {
	const roundTrip, p99 = 1500 * time.Microsecond, 40 * time.Millisecond
	stall := computeGrayStall(p99, roundTrip)
	random := rand.New(rand.NewPCG(1, 2))
	samples := make([]time.Duration, 200_000)
	for i := range samples {
		flowID, sentAt := 2*random.Uint64N(1000), time.Duration(random.Int64N(int64(time.Hour)))
		arrivedAt := sentAt + roundTrip/2 + computeGrayDelay(flowID, sentAt, stall)
		samples[i] = arrivedAt + roundTrip/2 + computeGrayDelay(flowID+1, arrivedAt, stall) - sentAt
	}
	slices.Sort(samples)
	require.Equal(t, roundTrip, samples[len(samples)/2])
	require.InEpsilon(t, p99, samples[len(samples)*99/100], 0.02)
}

func TestInvalidFaultsAreRefused(t *testing.T) {
	l := startLink(t, Options{RoundTrip: time.Second, Megabits: 1000})
	err := l.SetFaults(Faults{Cuts: []Cut{{FromSite: "north", Nodes: []string{"east-9"}, Down: 2, Period: 1}}, GrayP99: time.Millisecond, Megabits: -1})
	for _, expected := range []string{`"north"`, `"east-9"`, "down=2ns", "p99=1ms", "bandwidth=-1"} {
		require.ErrorContains(t, err, expected)
	}
	require.Zero(t, l.GetStatus(0).Faults)
}
