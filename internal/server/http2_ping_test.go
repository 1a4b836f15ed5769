package server

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/net/connlimit"
	"github.com/puvela/twinkv/internal/net/inputage"
)

// sendTimeRecorder is a KV service that records the time at which each put counts as sent, or a slightly earlier one.
type sendTimeRecorder struct {
	twinkvv1.UnimplementedKVServer
	sendTimes chan time.Time
}

func (r *sendTimeRecorder) Put(ctx context.Context, _ *twinkvv1.PutRequest) (*twinkvv1.WriteResponse, error) {
	r.sendTimes <- time.Now().Add(-inputage.GetAge(ctx))
	return &twinkvv1.WriteResponse{}, nil
}

// backlogConn queues its output while isQueuing is set.
type backlogConn struct {
	net.Conn
	isQueuing atomic.Bool
	mutex     sync.Mutex
	backlog   []byte
}

func (c *backlogConn) Write(buffer []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isQueuing.Load() {
		return c.Conn.Write(buffer)
	}
	c.backlog = append(c.backlog, buffer...)
	return len(buffer), nil
}

func (c *backlogConn) getBacklogSize() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.backlog)
}

// sendBacklog sends the first size bytes of the backlog. A negative size sends all, and ends the queuing.
func (c *backlogConn) sendBacklog(t *testing.T, size int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if size < 0 {
		size = len(c.backlog)
		c.isQueuing.Store(false)
	}
	_, err := c.Conn.Write(c.backlog[:size])
	require.NoError(t, err)
	c.backlog = c.backlog[size:]
}

// queuedPuts is a connection whose backlog holds two puts.
type queuedPuts struct {
	socket *backlogConn
	// firstSize is the part of the backlog that ends with the first put.
	firstSize int
	queuedAt  time.Time
	sendTimes <-chan time.Time
	results   <-chan error
	sendPut   func()
}

func queueTwoPuts(t *testing.T) queuedPuts {
	recorder := &sendTimeRecorder{sendTimes: make(chan time.Time, 2)}
	node := &frontend{memory: semaphore.NewWeighted(maxBufferMemory), logger: slog.New(slog.DiscardHandler)}
	addresses, err := node.startServers(topology.Addresses{GRPC: "127.0.0.1:0", HTTP: "127.0.0.1:0"}, connlimit.New(10),
		func(grpcServer *grpc.Server) { node.registerKVService(grpcServer, recorder) }, http.NotFoundHandler())
	require.NoError(t, err)
	t.Cleanup(func() { node.stopServers(time.Second) })
	socket := &backlogConn{}
	connection, err := grpc.NewClient(addresses.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(_ context.Context, address string) (_ net.Conn, err error) {
			socket.Conn, err = net.Dial("tcp", address)
			return socket, err
		}))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	const valueSize = 1000
	results := make(chan error, 2)
	sendPut := func() {
		_, err := twinkvv1.NewKVClient(connection).Put(t.Context(), &twinkvv1.PutRequest{Value: make([]byte, valueSize)})
		results <- err
	}
	sendPut()
	require.NoError(t, <-results)
	<-recorder.sendTimes

	socket.isQueuing.Store(true)
	queuePut := func() int {
		expectedSize := socket.getBacklogSize() + valueSize
		go sendPut()
		require.Eventually(t, func() bool { return socket.getBacklogSize() > expectedSize }, time.Minute, time.Millisecond)
		return socket.getBacklogSize()
	}
	firstSize := queuePut()
	queuePut()
	return queuedPuts{socket, firstSize, time.Now(), recorder.sendTimes, results, sendPut}
}

// deliverPut sends size bytes of the backlog after a delay, and returns the time at which their put counts as sent.
func (p queuedPuts) deliverPut(t *testing.T, size int) time.Time {
	time.Sleep(2 * minPingInterval)
	p.socket.sendBacklog(t, size)
	require.NoError(t, <-p.results)
	return <-p.sendTimes
}

func TestGRPCCallKeepsAgeAcrossSecondPacketLoss(t *testing.T) {
	t.Parallel()
	puts := queueTwoPuts(t)
	for _, size := range []int{puts.firstSize, -1} {
		require.Less(t, puts.deliverPut(t, size), puts.queuedAt, "size=%d", size)
	}

	for deadline, sendTime := time.Now().Add(time.Minute), puts.queuedAt; !sendTime.After(puts.queuedAt); sendTime = <-puts.sendTimes {
		require.Less(t, time.Now(), deadline, "new calls must become younger than the backlog")
		puts.sendPut()
		require.NoError(t, <-puts.results)
	}
}

// Python's library sends the acknowledgment of a ping ahead of the calls that wait behind a full socket.
func TestKnownIssueAcknowledgmentOvertakesDelayedCall(t *testing.T) {
	t.Parallel()
	acknowledgment := pingFrame
	acknowledgment[4] = http2AckFlag
	hasKeptAge := true
	for deadline := time.Now().Add(time.Minute); hasKeptAge && time.Now().Before(deadline); { // Load can increase an age.
		puts := queueTwoPuts(t)
		puts.deliverPut(t, puts.firstSize)
		_, err := puts.socket.Conn.Write(acknowledgment[:])
		require.NoError(t, err)
		hasKeptAge = puts.deliverPut(t, -1).Before(puts.queuedAt)
	}
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.True(t, hasKeptAge) })
}

func TestPingInterruptsNoFrameOrHeaderBlock(t *testing.T) {
	streams, now := makeOpenStreams(), time.Now()
	require.False(t, streams.pings.startPing(&streams.sent, now), "SETTINGS must be first")
	block := appendFrame(appendFrame(nil, http2HeadersFrameType, 3), http2ContinuationFrameType, 3)
	const flagsOffset = 4
	block[len(block)/2+flagsOffset] = http2EndHeadersFlag
	for index := range block {
		streams.scanSent(block[index : index+1])
		require.Equal(t, index == len(block)-1, streams.pings.startPing(&streams.sent, now), "index=%d", index)
	}
}

func TestAcknowledgmentOfLibraryPingProvesNoSendTime(t *testing.T) {
	streams, now := makeOpenStreams(), time.Now()
	streams.scanReceived(make([]byte, http2PrefaceSize))
	streams.pings.startPing(&streams.sent, now)
	streams.scanSent(pingFrame[:])
	require.True(t, streams.pings.startPing(&streams.sent, now))
	acknowledgment := pingFrame
	acknowledgment[4] = http2AckFlag
	for _, expected := range []time.Time{{}, now} {
		streams.scanReceived(acknowledgment[:])
		require.Equal(t, expected, streams.pings.inputSentAfter)
	}
}
