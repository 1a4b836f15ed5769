package stream

import (
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/net/poller"
	"github.com/puvela/twinkv/internal/net/poller/pollertest"
)

func (f *fixture) connectPolled(sockets *poller.Poller) (net.Conn, *frameReader) {
	client, socket := pollertest.Connect(f.t, sockets)
	f.AddConnection(PolledConnection{Conn: socket, Socket: socket})
	require.NoError(f.t, client.SetDeadline(time.Now().Add(testTimeout)))
	require.NoError(f.t, ExchangeHello(client, testClusterID))
	return client, newFrameReader(client, testTimeout, func() {})
}

func TestClientThatDoesNotReadDelaysNoOther(t *testing.T) {
	f, sockets := newFixture(t), pollertest.Start(t)
	stalled, stalledReader := f.connectPolled(sockets)
	pings, sentSize := slices.Repeat(appendHeader(nil, kindPing, 0), 500), 0
	for {
		require.NoError(t, stalled.SetWriteDeadline(time.Now().Add(time.Second)))
		size, err := stalled.Write(pings)
		sentSize += size
		require.Less(t, sentSize, 128<<20, "bytes accepted from a client that reads nothing")
		if err != nil {
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			break
		}
	}
	other, reader := f.connectPolled(sockets)
	f.send(other, appendClientRequest(nil, &command.Request{Command: []byte("malformed")}))
	_, response := f.receive(reader)
	require.Equal(t, command.CodeInvalid, response.Code)
	for range sentSize / headerSize {
		if header, err := stalledReader.readHeader(); err != nil || header.kind != kindPong {
			require.FailNow(t, "expected a pong for each ping", "kind=%d, error=%v", header.kind, err)
		}
	}
}

// deferralRecorder is a PolledSocket that supports only SetDeferred.
type deferralRecorder struct {
	PolledSocket
	isDeferred bool
}

func (r *deferralRecorder) SetDeferred(isDeferred bool) error {
	r.isDeferred = isDeferred
	return nil
}

func TestOnlyConnectionsWithFewReadsAreDeferred(t *testing.T) {
	socket := &deferralRecorder{}
	s := &session{socket: socket, readScore: readWeight}
	for _, phase := range []struct {
		readCount, writeCount int
		isDeferred            bool
	}{{1, 1, false}, {1, 19, true}, {1, 4, false}, {0, 1, true}, {1, 0, false}} {
		for range 50 {
			for index := range phase.readCount + phase.writeCount {
				require.NoError(t, s.updateDeferral(index < phase.readCount))
			}
		}
		require.Equal(t, phase.isDeferred, socket.isDeferred, "%+v", phase)
	}
}
