package failoverclient

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/net/rpc"
)

const seedAddress, advertisedAddress = "localhost:7400", "node.invalid:7400"

// seedServer knows one storage node, at advertisedAddress.
type seedServer struct {
	failoverpb.UnimplementedRecoveryServer
}

func (seedServer) Execute(context.Context, *failoverpb.Request) (*failoverpb.Response, error) {
	known := &topology.Topology{Version: 1, SiteNames: [2]string{"east", "west"}, Nodes: []topology.Node{
		{ID: 1, Name: "east-1", Role: topology.RoleStorage, Addresses: topology.Addresses{GRPC: advertisedAddress}},
	}}
	membership := &controlpb.MembershipRecord{ClusterId: 1, Generation: 1, Topology: controlpb.EncodeMembership(known)}
	return &failoverpb.Response{State: &failoverpb.NodeState{ClusterId: 1, Membership: membership}}, nil
}

// A node that may not be dialed must end the command. It would otherwise count as absent while it runs.
func TestAdvertisedAddressBeyondLoopbackNeedsTLS(t *testing.T) {
	listener, server := bufconn.Listen(1<<16), grpc.NewServer()
	failoverpb.RegisterRecoveryServer(server, seedServer{})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	for allowsPlaintext, expected := range map[bool]string{false: "needs TLS", true: "the confirmation names cluster"} {
		dialInMemory := grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			assert.True(t, allowsPlaintext || address == seedAddress, "dialed address=%s", address)
			return listener.DialContext(ctx)
		})
		endpoints := rpc.Endpoints{Addresses: []string{seedAddress}, AllowPlaintext: allowsPlaintext, DialOptions: []grpc.DialOption{dialInMemory}}
		_, err := promotion.FencePrimary(NewCoordinator(t.Context(), endpoints, ""), promotion.FenceOptions{ClusterName: "other"})
		require.ErrorContains(t, err, expected)
	}
}

func TestOnlyRefusedConnectionShowsClosedPort(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	go func() { _ = server.Serve(listener) }()
	node := topology.Node{Addresses: topology.Addresses{GRPC: listener.Addr().String()}}
	coordinator := NewCoordinator(t.Context(), rpc.Endpoints{AllowPlaintext: true}, "operator")
	require.False(t, coordinator.IsPortClosed(node))
	server.Stop()
	require.True(t, coordinator.IsPortClosed(node))
}
