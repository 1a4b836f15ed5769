package server

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/membudget"
	"github.com/puvela/twinkv/internal/net/connlimit"
)

const lateKey = "late"

// largeValueService answers a get of lateKey only after its call has ended.
type largeValueService struct {
	twinkvv1.UnimplementedKVServer
	started chan struct{}
}

func (s *largeValueService) Get(ctx context.Context, request *twinkvv1.GetRequest) (*twinkvv1.GetResponse, error) {
	if string(request.Key) == lateKey {
		s.started <- struct{}{}
		<-ctx.Done()
	}
	return &twinkvv1.GetResponse{Value: make([]byte, client.MaxValueSize)}, nil
}

func startKVService(t *testing.T, service twinkvv1.KVServer, options ...grpc.DialOption) (*grpc.ClientConn, *membudget.Budget) {
	node := &frontend{memory: membudget.New(maxBufferMemory), logger: slog.New(slog.DiscardHandler), maxStreamCount: maxCallCountPerConnection}
	listener, err := listenTCP("grpc_address", "127.0.0.1:0", connlimit.New(100))
	require.NoError(t, err)
	server := node.newGRPCServer()
	twinkvv1.RegisterKVServer(server, service)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	connection, err := grpc.NewClient(listener.Addr().String(),
		append([]grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64 << 10)}, options...)...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection, node.memory
}

func TestCanceledCallsReleaseTheirResponses(t *testing.T) {
	for _, key := range []string{lateKey, "unread"} {
		t.Run(key, func(t *testing.T) {
			service := &largeValueService{started: make(chan struct{})}
			connection, memory := startKVService(t, service)
			for range 2 * maxUnsentSize / client.MaxValueSize {
				ctx, cancel := context.WithCancel(t.Context())
				call, err := connection.NewStream(ctx, &grpc.StreamDesc{}, twinkvv1.KV_Get_FullMethodName)
				require.NoError(t, err)
				require.NoError(t, call.SendMsg(&twinkvv1.GetRequest{Key: []byte(key)}))
				if key == lateKey {
					<-service.started
				} else {
					_, err = call.Header()
					require.NoError(t, err)
				}
				cancel()
			}
			_, err := twinkvv1.NewKVClient(connection).Get(t.Context(), &twinkvv1.GetRequest{})
			require.NoError(t, err)
			require.Eventually(t, func() bool { return memory.TryAcquire(maxBufferMemory) }, 5*time.Second, time.Millisecond)
		})
	}
}

// pausableConnection delivers no data while reading is locked.
type pausableConnection struct {
	net.Conn
	reading *sync.Mutex
}

func (c pausableConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	c.reading.Lock()
	defer c.reading.Unlock()
	return size, err
}

// The library keeps these responses for as long as its writer is blocked, so they must stay within the limit.
func TestCanceledCallsStayChargedWhileClientDoesNotRead(t *testing.T) {
	var reading sync.Mutex
	connection, memory := startKVService(t, &largeValueService{},
		grpc.WithStaticStreamWindowSize(1<<30), grpc.WithStaticConnWindowSize(1<<30),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return pausableConnection{socket, &reading}, err
		}))
	getValue := func(timeout time.Duration) error {
		ctx, cancel := context.WithCancel(t.Context())
		defer time.AfterFunc(timeout, cancel).Stop()
		_, err := twinkvv1.NewKVClient(connection).Get(ctx, &twinkvv1.GetRequest{})
		return err
	}
	isChargeAtMost := func(size int64) bool {
		if !memory.TryAcquire(maxBufferMemory - size) {
			return false
		}
		memory.Release(maxBufferMemory - size)
		return true
	}
	require.NoError(t, getValue(time.Minute))
	reading.Lock()
	for count := 0; count < 4*maxUnsentSize/client.MaxValueSize && isChargeAtMost(maxUnsentSize/2); count++ {
		assert.Error(t, getValue(30*time.Millisecond))
	}
	assert.False(t, isChargeAtMost(maxUnsentSize/2))
	reading.Unlock()
	require.Eventually(t, func() bool { return isChargeAtMost(0) }, 10*time.Second, time.Millisecond)
	require.NoError(t, getValue(time.Minute))
}
