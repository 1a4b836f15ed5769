package failoverclient

import (
	"context"
	"fmt"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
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

// The dialer stands for a firewall that resets every connection.
func TestRefusedConnectionDoesNotShowStoppedNode(t *testing.T) {
	addresses, release, err := devcluster.ReserveAddresses(1)
	defer release()
	require.NoError(t, err)
	listener, err := net.Listen("tcp", addresses[0].String())
	require.NoError(t, err)
	refuseConnection := grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED })
	coordinator := NewCoordinator(t.Context(), rpc.Endpoints{AllowPlaintext: true, DialOptions: []grpc.DialOption{refuseConnection}}, "operator")
	isStopped := func(address string) bool {
		return coordinator.IsNodeStopped(topology.Node{Addresses: topology.Addresses{GRPC: address}})
	}
	require.False(t, isStopped(addresses[0].String()))
	require.NoError(t, listener.Close())
	require.True(t, isStopped(addresses[0].String()))
	require.False(t, isStopped(fmt.Sprintf("0.0.0.0:%d", addresses[0].Port())), "a successful bind beyond loopback proves nothing")
}
