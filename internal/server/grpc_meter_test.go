package server

import (
	"bytes"
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
)

func TestIncompleteMessagesAreChargedToMemory(t *testing.T) {
	const memorySize = 1 << 20
	clientEnd, serverEnd := net.Pipe()
	connection := &meteredConnection{Conn: serverEnd, memory: semaphore.NewWeighted(memorySize)}
	go func() { _, _ = io.Copy(clientEnd, bytes.NewReader(make([]byte, 8*memorySize))) }()

	for range 3 {
		connection.adjustUsage(1, 0, 0)
		_, err := io.CopyN(io.Discard, connection, memorySize)
		require.NoError(t, err)
		connection.adjustUsage(-1, -memorySize/2, 0)
	}
	connection.adjustUsage(1, 0, 0)
	size, err := io.Copy(io.Discard, connection)
	require.Equal(t, client.CodeOverloaded, client.GetCode(err))
	require.Equal(t, int64(memorySize+unreservedSize), size)

	require.NoError(t, connection.Close())
	require.True(t, connection.memory.TryAcquire(memorySize))
}

func TestEveryAdmittedCallIsReleasedOnce(t *testing.T) { synctest.Test(t, checkCallRelease) }

func checkCallRelease(t *testing.T) {
	meter, connection := &callMeter{}, &meteredConnection{memory: semaphore.NewWeighted(maxBufferMemory)}
	ctx, cancel := context.WithCancel(peer.NewContext(t.Context(), &peer.Peer{Addr: meteredAddress{connection: connection}}))
	defer cancel()
	admitCall := func() context.Context {
		call, err := meter.admitCall(ctx, &tap.Info{FullMethodName: twinkvv1.KV_Put_FullMethodName})
		require.NoError(t, err)
		return call
	}
	runHandler := func(call context.Context) {
		echoRequest := func(_ context.Context, request any) (any, error) { return request, nil }
		_, err := meterUnaryCall(call, &twinkvv1.PutRequest{}, nil, echoRequest)
		require.NoError(t, err)
	}
	runHandler(admitCall())
	slowCall := admitCall()
	connection.superviseSlowCalls()
	runHandler(slowCall)
	admitCall() // This call never reaches a handler.
	require.EqualValues(t, 1, meter.callCount.Load())

	cancel()
	time.Sleep(slowCallDelay)
	synctest.Wait()
	require.Zero(t, meter.callCount.Load())
	require.Zero(t, connection.receivingCount)
}
