package stream

import (
	"encoding/binary"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sync/semaphore"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const (
	testClusterID  base.ClusterID = 7
	testMemorySize                = 3 << 20
	testTimeout                   = 20 * time.Second
)

var testTopology = &topology.Topology{ClusterID: testClusterID, Layouts: make([]topology.Layout, 1)}

// backendFunc is a Backend with one shard.
type backendFunc func([]command.Request)

func (f backendFunc) SubmitRequests(requests []command.Request) { f(requests) }

func (backendFunc) GetTopology() *topology.Topology { return testTopology }

// fixture is a Server whose requests arrive on a channel. Its connections have no kernel buffers.
type fixture struct {
	*Server
	t        *testing.T
	requests chan command.Request
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, requests: make(chan command.Request, 1000)}
	f.Server = NewServer(backendFunc(func(requests []command.Request) {
		for _, request := range requests {
			f.requests <- request
		}
	}), semaphore.NewWeighted(testMemorySize))
	t.Cleanup(func() {
		f.Close()
		require.True(t, f.memory.TryAcquire(testMemorySize), "memory is still reserved after Close")
	})
	return f
}

func (f *fixture) openPipe() net.Conn {
	clientEnd, serverEnd := net.Pipe()
	f.AddConnection(serverEnd)
	require.NoError(f.t, clientEnd.SetDeadline(time.Now().Add(testTimeout)))
	return clientEnd
}

func (f *fixture) connect(clusterID base.ClusterID) (net.Conn, *frameReader) {
	connection := f.openPipe()
	require.NoError(f.t, ExchangeHello(connection, clusterID))
	return connection, newFrameReader(connection, testTimeout, func() {})
}

func (f *fixture) send(connection net.Conn, data []byte) {
	_, err := connection.Write(data)
	require.NoError(f.t, err)
}

func (f *fixture) receive(reader *frameReader) (tag uint64, response command.Response) {
	header := frameHeader{kind: kindPong}
	for header.kind == kindPong {
		var err error
		header, err = reader.readHeader()
		require.NoError(f.t, err)
	}
	require.NoError(f.t, readResponse(reader, header.payloadSize, &response))
	return header.tag &^ releaseTagBit, response
}

func (f *fixture) waitUntilDisconnected() {
	require.Eventually(f.t, func() bool { return f.GetConnectionCount() == 0 }, testTimeout, time.Millisecond)
}

func encodePut(valueSize int) []byte {
	return command.AppendCommand(nil, &command.Command{Writes: []command.Write{{Key: []byte("key"), Value: make([]byte, valueSize)}}})
}

// appendClientRequest adds releaseTagBit, which fixture.receive removes.
func appendClientRequest(buffer []byte, request *command.Request) []byte {
	request.Tag |= releaseTagBit
	return appendRequest(buffer, request)
}

func appendPut(buffer []byte, tag uint64, valueSize int) []byte {
	return appendClientRequest(buffer, &command.Request{Tag: tag, Command: encodePut(valueSize)})
}

var largePage = &command.Response{Page: command.Page{Items: []command.Item{{Value: make([]byte, command.MaxValueSize)}}}}

func TestCommandsDoNotShareBuffers(t *testing.T) {
	f := newFixture(t)
	connection, _ := f.connect(testClusterID)
	sizes := []int{700, 10, readBufferSize, command.MaxValueSize, 700}
	var frames []byte
	for tag, size := range sizes {
		frames = appendPut(frames, uint64(tag), size)
	}
	f.send(connection, frames)
	for tag, size := range sizes {
		request := <-f.requests
		require.Equal(t, uint64(tag)|releaseTagBit, request.Tag)
		require.Equal(t, encodePut(size), request.Command)
		require.Less(t, cap(request.Command), size+64)
	}
}

func TestRefusalsKeepTheConnection(t *testing.T) {
	f := newFixture(t)
	connection, reader := f.connect(testClusterID)
	require.True(t, f.memory.TryAcquire(testMemorySize))
	defer f.memory.Release(testMemorySize)
	frames := appendClientRequest(nil, &command.Request{Tag: 1, Command: []byte("malformed")})
	frames = appendPut(appendPut(frames, 2, command.MaxValueSize), 3, 700)
	f.send(connection, frames)
	for index, expected := range []command.Code{command.CodeInvalid, command.CodeOverloaded} {
		tag, response := f.receive(reader)
		require.Equal(t, uint64(index+1), tag)
		require.Equal(t, expected, response.Code)
	}
	require.Equal(t, uint64(3|releaseTagBit), (<-f.requests).Tag, "a small request needs no reservation")
}

func TestClientOfEarlierReleaseIsRefused(t *testing.T) {
	f := newFixture(t)
	connection, reader := f.connect(testClusterID)
	f.send(connection, appendPut(appendRequest(nil, &command.Request{Tag: 1 | expiryTagBit, Command: encodePut(1)}), 2, 1))
	require.Equal(t, uint64(2|releaseTagBit), (<-f.requests).Tag)
	_, response := f.receive(reader)
	require.Equal(t, command.CodeInvalid, response.Code)
}

func TestOtherClusterIsRefused(t *testing.T) {
	f := newFixture(t)
	connection, reader := f.connect(testClusterID + 1)
	f.send(connection, appendPut(nil, 1, 1))
	_, response := f.receive(reader)
	require.Equal(t, command.CodeNotServing, response.Code)
	require.Empty(t, f.requests)
}

func TestProtocolViolationsCloseTheConnection(t *testing.T) {
	f := newFixture(t)
	oversized := appendHeader(nil, kindCommand, 1)
	binary.LittleEndian.PutUint32(oversized, maxPayloadSize+1)
	for _, frame := range [][]byte{oversized, appendHeader(nil, kindResponse, 1)} {
		connection, reader := f.connect(testClusterID)
		f.send(connection, frame)
		_, err := reader.readHeader()
		require.ErrorIs(t, err, io.EOF)
	}
	connection, hello := f.openPipe(), appendClientHello(nil, testClusterID)
	hello[5]++
	f.send(connection, hello)
	answer, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Equal(t, appendHeader(nil, kindHello, protocolVersion), answer)
}

func TestUnreadPagesAreBounded(t *testing.T) {
	f := newFixture(t)
	connection, reader := f.connect(testClusterID)
	f.send(connection, appendPut(nil, 0, 1))
	responder := (<-f.requests).Responder
	counts := map[command.Code]int{}
	for tag := range uint64(100) {
		responder.Respond(tag, largePage) // The client is not reading, and Respond must not block.
	}
	for range 100 {
		_, response := f.receive(reader)
		counts[response.Code]++
	}
	require.Equal(t, map[command.Code]int{command.CodeOK: 3, command.CodeOverloaded: 97}, counts)
}

func TestStalledClientsAreDisconnected(t *testing.T) {
	f := newFixture(t)
	f.transferTimeout = 500 * time.Millisecond
	f.openPipe()
	sender, _ := f.connect(testClusterID)
	f.send(sender, appendPut(nil, 0, command.MaxValueSize)[:1000])
	receiver, _ := f.connect(testClusterID)
	f.send(receiver, appendPut(nil, 0, 1))
	responder := (<-f.requests).Responder
	responder.Respond(0, largePage)
	f.waitUntilDisconnected()
	responder.Respond(1, largePage)
}

func TestUnreadResponsesStopReading(t *testing.T) {
	f := newFixture(t)
	f.transferTimeout = 500 * time.Millisecond
	connection, _ := f.connect(testClusterID)
	pings := slices.Repeat(appendHeader(nil, kindPing, 0), 1<<20)
	size, err := connection.Write(pings)
	require.ErrorIs(t, err, io.ErrClosedPipe)
	require.Less(t, size, 2*maxUnreservedBacklog)
}

func TestServerAnswersDuringSlowUpload(t *testing.T) {
	f := newFixture(t)
	connection, reader := f.connect(testClusterID)
	frame := appendPut(nil, 0, command.MaxValueSize)
	f.send(connection, frame[:1000])
	time.Sleep(2 * unaskedPongInterval)
	f.send(connection, frame[1000:2000])
	header, err := reader.readHeader()
	require.NoError(t, err)
	require.Equal(t, kindPong, header.kind)
}
