package server

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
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

func startKVService(t *testing.T, service twinkvv1.KVServer) (*grpc.ClientConn, *semaphore.Weighted) {
	node := &frontend{memory: semaphore.NewWeighted(maxBufferMemory), logger: slog.New(slog.DiscardHandler), maxStreamCount: maxCallCountPerConnection}
	listener, err := listenTCP("grpc_address", "127.0.0.1:0", connlimit.New(100))
	require.NoError(t, err)
	server := node.newGRPCServer()
	twinkvv1.RegisterKVServer(server, service)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	connection, err := grpc.NewClient(listener.Addr().String(),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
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
