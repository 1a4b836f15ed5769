package server

import (
	"context"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/membudget"
	"github.com/puvela/twinkv/internal/net/security"
)

func TestIncompleteMessagesAreChargedToMemory(t *testing.T) {
	const memorySize = 1 << 20
	clientEnd, serverEnd := net.Pipe()
	connection := newMeteredConnection(serverEnd, membudget.New(memorySize))
	go func() {
		frames := appendFrame(makeOpenStream(), http2DataFrameType, 8*memorySize)
		payloadOffset := len(frames) - 8*memorySize // A write of its own aligns the payload with the read buffer.
		_, _ = clientEnd.Write(frames[:payloadOffset])
		_, _ = clientEnd.Write(frames[payloadOffset:])
	}()
	_, err := io.CopyN(io.Discard, connection, http2PrefaceSize+2*http2FrameHeaderSize)
	require.NoError(t, err)

	for range 3 {
		connection.adjustUsage(1, 0)
		_, err := io.CopyN(io.Discard, connection, memorySize)
		require.NoError(t, err)
		connection.adjustUsage(-1, -memorySize/2)
	}
	connection.adjustUsage(1, 0)
	size, err := io.Copy(io.Discard, connection)
	require.Equal(t, client.CodeOverloaded, client.GetCode(err))
	require.Equal(t, int64(memorySize+unreservedSize), size)

	require.NoError(t, connection.Close())
	require.True(t, connection.memory.TryAcquire(memorySize))
}

func TestEveryAdmittedCallIsReleasedOnce(t *testing.T) { synctest.Test(t, checkCallRelease) }

func checkCallRelease(t *testing.T) {
	meter, connection := &callMeter{}, &meteredConnection{memory: membudget.New(maxBufferMemory)}
	ctx, cancel := context.WithCancel(peer.NewContext(t.Context(), &peer.Peer{Addr: meteredAddress{connection: connection}}))
	defer cancel()
	admitCall := func() context.Context {
		call, err := meter.admitCall(ctx, &tap.Info{FullMethodName: twinkvv1.KV_Put_FullMethodName})
		require.NoError(t, err)
		return call
	}
	runHandler := func(call context.Context) {
		echoRequest := func(_ context.Context, request any) (any, error) { return request, nil }
		_, err := meterUnaryCall(call, &twinkvv1.PutRequest{}, &grpc.UnaryServerInfo{}, echoRequest)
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

// The library holds a response until its caller reads it.
func TestUnreadResponsesOfEveryMethodAreBounded(t *testing.T) {
	for _, method := range []string{
		twinkvv1.KV_Get_FullMethodName, twinkvv1.Admin_GetStatus_FullMethodName, twinkvv1.KV_Commit_FullMethodName, twinkvv1.Admin_AddNode_FullMethodName,
	} {
		memory, response := membudget.New(maxBufferMemory), &twinkvv1.Status{Headline: strings.Repeat("x", 1<<20)}
		var unreadSize, discardedCount int
		for range 2 * maxBufferMemory / maxUnsentSize {
			connection := &meteredConnection{memory: memory, streams: makeOpenStreams()}
			connection.streams.scanReceived(makeOpenStream())
			ctx := peer.NewContext(t.Context(), &peer.Peer{Addr: meteredAddress{connection: connection}})
			for range 2 * maxUnsentSize >> 20 {
				call, err := (&callMeter{}).admitCall(ctx, &tap.Info{FullMethodName: method})
				require.NoError(t, err)
				_, err = meterUnaryCall(call, &twinkvv1.GetRequest{}, &grpc.UnaryServerInfo{FullMethod: method}, func(context.Context, any) (any, error) {
					discardedCount++
					return response, nil
				})
				if err == nil {
					unreadSize, discardedCount = unreadSize+proto.Size(response), discardedCount-1
				}
			}
		}
		expectedSize := maxBufferMemory
		if !isKVMethod(method) { // Without TLS, the caller is an operator.
			expectedSize += operatorOverdraftSize
		}
		require.InDelta(t, expectedSize, unreadSize, 8<<20, method)
		if role := getMethodRole(method); role == security.RoleWrite || role == security.RoleOperator {
			require.Zero(t, discardedCount, "a call of method=%s was refused after its effect", method)
		}
	}
}

// Without TLS, the caller is an operator.
func TestOnlyOperatorCallReservesBeyondFullMemory(t *testing.T) {
	for method, expected := range map[string]bool{twinkvv1.Admin_ListShards_FullMethodName: true, twinkvv1.KV_Scan_FullMethodName: false} {
		connection := &meteredConnection{memory: membudget.New(0), streams: makeOpenStreams()}
		connection.streams.scanReceived(makeOpenStream())
		ctx := peer.NewContext(t.Context(), &peer.Peer{Addr: meteredAddress{connection: connection}})
		call, err := (&callMeter{}).admitCall(ctx, &tap.Info{FullMethodName: method})
		require.NoError(t, err)
		_, err = meterUnaryCall(call, &twinkvv1.GetRequest{}, &grpc.UnaryServerInfo{FullMethod: method}, func(ctx context.Context, _ any) (any, error) {
			memory := membudget.NewReservation(ctx)
			defer memory.ReleaseAll()
			require.False(t, memory.TryAdd(operatorOverdraftSize+1))
			require.Equal(t, expected, memory.TryAdd(operatorOverdraftSize), method)
			return &twinkvv1.Status{}, nil
		})
		require.NoError(t, err)
	}
}

func TestResponseBufferIsNearItsSize(t *testing.T) {
	for size := 4 << 10; size < maxMessageSize; size += size / 7 {
		require.LessOrEqual(t, cap(*mem.DefaultBufferPool().Get(size)), size+size/4+8<<10)
	}
}

type readyStatusSource struct{ statusSource }

func (readyStatusSource) IsReady() bool { return true }

// A health watch has one request, like a shard copy. Reflection has a stream of requests, like a verification.
func TestOpenStreamsRetainNoBufferMemory(t *testing.T) {
	node := &frontend{
		status: readyStatusSource{}, memory: membudget.New(maxBufferMemory), logger: slog.New(slog.DiscardHandler),
		maxStreamCount: maxCallCountPerConnection,
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := node.newGRPCServer()
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	connection, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()

	health := grpc_health_v1.NewHealthClient(connection)
	watch, err := health.Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	require.NoError(t, err)
	_, err = watch.Recv()
	require.NoError(t, err)
	reflection, err := grpc_reflection_v1.NewServerReflectionClient(connection).ServerReflectionInfo(t.Context())
	require.NoError(t, err)
	padding := strings.Repeat("x", 10<<10)
	for range 50 {
		_, err := health.Check(metadata.AppendToOutgoingContext(t.Context(), "trace", padding), &grpc_health_v1.HealthCheckRequest{})
		require.NoError(t, err)
		require.NoError(t, reflection.Send(&grpc_reflection_v1.ServerReflectionRequest{
			Host: padding, MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_ListServices{},
		}))
		_, err = reflection.Recv()
		require.NoError(t, err)
	}
	require.True(t, node.memory.TryAcquire(maxBufferMemory))
	node.memory.Release(maxBufferMemory)

	// No handler receives these requests: one has no method, one is too large, and one is malformed for its method.
	for _, refused := range []struct {
		method    string
		valueSize int
	}{{"/absent/Method", 1 << 20}, {grpc_health_v1.Health_Check_FullMethodName, maxMessageSize}, {grpc_health_v1.Health_Check_FullMethodName, 1 << 20}} {
		request := &twinkvv1.PutRequest{Key: []byte{0xff}, Value: make([]byte, refused.valueSize)}
		require.Error(t, connection.Invoke(t.Context(), refused.method, request, &grpc_health_v1.HealthCheckResponse{}))
	}
	require.Eventually(t, func() bool { return node.memory.TryAcquire(maxBufferMemory) }, 5*time.Second, time.Millisecond)
}
