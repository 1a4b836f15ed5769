package server_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/server/servertest"
)

func startAndDial(t *testing.T, options ...grpc.DialOption) (*servertest.Node, *grpc.ClientConn) {
	t.Parallel()
	node := servertest.Start(t).Nodes[0]
	connection, err := grpc.NewClient(node.Addresses.GRPC, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return node, connection
}

func TestHealthFollowsAdmission(t *testing.T) {
	node, connection := startAndDial(t)
	admitted := node.Topology.Swap(nil)
	watch, err := grpc_health_v1.NewHealthClient(connection).Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{Service: "twinkv.v1.KV"})
	require.NoError(t, err)
	for _, expected := range []string{"NOT_SERVING", "SERVING"} {
		response, err := watch.Recv()
		require.NoError(t, err)
		require.Equal(t, expected, response.Status.String())
		node.Topology.Store(admitted)
	}
}

func TestReflectionListsTheService(t *testing.T) {
	_, connection := startAndDial(t)
	stream, err := grpc_reflection_v1.NewServerReflectionClient(connection).ServerReflectionInfo(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(&grpc_reflection_v1.ServerReflectionRequest{MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_ListServices{}}))
	response, err := stream.Recv()
	require.NoError(t, err)
	require.Contains(t, response.String(), "twinkv.v1.KV")
}

func TestGRPCErrorsHaveTrailers(t *testing.T) {
	node, connection := startAndDial(t)
	service := twinkvv1.NewKVClient(connection)
	node.RefuseAll(command.CodeTimeout)
	var trailers metadata.MD
	_, err := service.Put(t.Context(), &twinkvv1.PutRequest{Key: []byte("a"), RequestId: []byte("\xff")}, grpc.Trailer(&trailers))
	require.Equal(t, codes.DeadlineExceeded, status.Code(err))
	require.Subset(t, trailers, metadata.Pairs("twinkv-code", "timeout", "twinkv-outcome", "outcome-unknown", "twinkv-request-id-bin", "\xff"))

	_, err = service.Put(t.Context(), &twinkvv1.PutRequest{Key: []byte("a"), Value: make([]byte, 2*client.MaxRequestSize)})
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	require.Equal(t, int64(1), node.RequestCount.Load())
}

func TestReplayedGRPCRejectionIsMarked(t *testing.T) {
	_, connection := startAndDial(t)
	put := &twinkvv1.PutRequest{Key: []byte("a"), IfVersion: new(uint64(5)), RequestId: []byte("payment")}
	for _, expected := range []bool{false, true} {
		_, err := twinkvv1.NewKVClient(connection).Put(t.Context(), put)
		require.Equal(t, codes.FailedPrecondition, status.Code(err))
		require.Equal(t, expected, status.Convert(err).Details()[0].(*twinkvv1.Error).Replayed)
	}
}

func TestGRPCCallWithoutRequestTimesOut(t *testing.T) {
	_, connection := startAndDial(t)
	ctx, cancel := context.WithTimeout(t.Context(), responseTimeout)
	defer cancel()
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, twinkvv1.KV_Put_FullMethodName)
	require.NoError(t, err)
	require.Equal(t, codes.Canceled, status.Code(stream.RecvMsg(&twinkvv1.WriteResponse{})))
}

func TestUnreadGRPCResponsesAreBounded(t *testing.T) {
	_, connection := startAndDial(t, grpc.WithStaticStreamWindowSize(64<<10))
	service, request := twinkvv1.NewKVClient(connection), &twinkvv1.GetRequest{Key: []byte("a")}
	// More than the memory limit passes through, so a reservation that is not released fails the test.
	for range 300 {
		_, err := service.Put(t.Context(), &twinkvv1.PutRequest{Key: request.Key, Value: make([]byte, client.MaxValueSize)})
		require.NoError(t, err)
	}
	var streams []grpc.ClientStream
	for range 100 {
		stream, err := connection.NewStream(t.Context(), &grpc.StreamDesc{}, twinkvv1.KV_Get_FullMethodName)
		require.NoError(t, err)
		require.NoError(t, stream.SendMsg(request))
		_, _ = stream.Header() // The server has answered.
		streams = append(streams, stream)
	}
	counts := map[codes.Code]int{}
	for _, stream := range streams {
		counts[status.Code(stream.RecvMsg(&twinkvv1.GetResponse{}))]++
	}
	require.InDelta(t, 66, counts[codes.OK], 4)
	require.Equal(t, 100-counts[codes.OK], counts[codes.ResourceExhausted])
	_, err := service.Get(t.Context(), request)
	require.NoError(t, err)
}
