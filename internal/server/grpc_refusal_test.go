package server

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/membudget"
	"github.com/puvela/twinkv/internal/net/connlimit"
)

func TestCallBeyondLimitHasTrailers(t *testing.T) {
	meter := &callMeter{}
	meter.callCount.Store(maxCallCount)
	grpcServer, node := grpc.NewServer(grpc.InTapHandle(meter.admitCall)), &frontend{}
	node.registerKVService(grpcServer, node.newKVService())
	listener, err := listenTCP("grpc_address", "127.0.0.1:0", connlimit.New(10))
	require.NoError(t, err)
	go func() { _ = grpcServer.Serve(listener) }()
	defer grpcServer.Stop()
	connection, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()

	// The refusal must not wait for the request.
	var trailers metadata.MD
	call, err := connection.NewStream(t.Context(), &grpc.StreamDesc{}, twinkvv1.KV_Put_FullMethodName, grpc.Trailer(&trailers))
	require.NoError(t, err)
	require.Equal(t, codes.ResourceExhausted, status.Code(call.RecvMsg(&twinkvv1.WriteResponse{})))
	require.Equal(t, []string{"overloaded"}, trailers.Get("twinkv-code"))
	require.Equal(t, []string{"not-applied"}, trailers.Get("twinkv-outcome"))
}

func TestHealthWatchesLeaveCallSlotsFree(t *testing.T) {
	meter, connection := &callMeter{}, &meteredConnection{memory: membudget.New(maxBufferMemory)}
	ctx := peer.NewContext(t.Context(), &peer.Peer{Addr: meteredAddress{connection: connection}})
	var lastWatch context.Context
	for range maxCallCount {
		if watch, err := meter.admitCall(ctx, &tap.Info{FullMethodName: grpc_health_v1.Health_Watch_FullMethodName}); err == nil {
			lastWatch = watch
		}
	}
	put, err := meter.admitCall(ctx, &tap.Info{FullMethodName: twinkvv1.KV_Put_FullMethodName})
	require.NoError(t, err)
	require.Nil(t, put.Value(refusalKey{}))

	lastWatch.(*meteredCall).releaseCall()
	_, err = meter.admitCall(ctx, &tap.Info{FullMethodName: grpc_health_v1.Health_Watch_FullMethodName})
	require.NoError(t, err)
}
