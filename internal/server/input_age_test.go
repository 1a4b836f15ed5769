package server

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/membudget"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/connlimit"
	"github.com/puvela/twinkv/internal/net/inputage"
	"github.com/puvela/twinkv/internal/net/router"
)

func TestRequestThatWaitedInAcceptQueueIsDiscarded(t *testing.T) {
	t.Parallel()
	const maxAge = time.Second
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	readRequest := func(pause, maxAge time.Duration) ([]byte, error) {
		sender, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		_, err = io.WriteString(sender, "request")
		require.NoError(t, err)
		require.NoError(t, sender.Close())
		time.Sleep(pause)
		receiver, err := socketListener{listener, maxAge}.Accept()
		require.NoError(t, err)
		defer receiver.Close()
		return io.ReadAll(receiver)
	}
	request, err := readRequest(maxAge+100*time.Millisecond, maxAge)
	require.ErrorIs(t, err, inputage.ErrExpired)
	require.Empty(t, request)
	request, err = readRequest(0, inputage.MaxAge)
	require.NoError(t, err)
	require.Equal(t, "request", string(request))
}

// deadlineRecorder is a KV service and a clientSource. It records the deadline of each write, or the zero time.
type deadlineRecorder struct {
	twinkvv1.UnimplementedKVServer
	deadlines chan time.Time
}

func (*deadlineRecorder) getClient(bool) (*client.Client, error) {
	return client.NewEmbedded(&router.Router{}), nil
}

func (r *deadlineRecorder) Put(ctx context.Context, _ *twinkvv1.PutRequest) (*twinkvv1.WriteResponse, error) {
	deadline, _ := ctx.Deadline()
	r.deadlines <- deadline
	return &twinkvv1.WriteResponse{}, nil
}

// The deadline must not start in the handler, because the process can be paused before that runs.
func TestForwardingEndsAtExpiryOfConnection(t *testing.T) {
	t.Parallel()
	recorder := &deadlineRecorder{deadlines: make(chan time.Time, 1)}
	node := &frontend{clients: recorder, memory: membudget.New(maxBufferMemory), logger: slog.New(slog.DiscardHandler)}
	handler := route{http.MethodPost: node.forwardTo(func(e *exchange) error {
		_, err := recorder.Put(e.ctx, nil)
		return err
	})}
	addresses, err := node.startServers(topology.Addresses{GRPC: "127.0.0.1:0", HTTP: "127.0.0.1:0"}, connlimit.New(10),
		func(grpcServer *grpc.Server) { node.registerKVService(grpcServer, recorder) }, handler)
	require.NoError(t, err)
	defer node.stopServers(time.Second)
	checkDeadline := func() {
		require.WithinRange(t, <-recorder.deadlines, time.Now().Add(inputage.MaxAge/2), time.Now().Add(inputage.MaxAge))
	}

	response, err := http.Post("http://"+addresses.HTTP, "", nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	checkDeadline()

	connection, err := grpc.NewClient(addresses.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	_, err = twinkvv1.NewKVClient(connection).Put(t.Context(), &twinkvv1.PutRequest{})
	require.NoError(t, err)
	checkDeadline()
}
