package security

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/test/e2e"
)

// revokedNodeFixture has a mock server with the certificate of a node that is removed and revoked.
type revokedNodeFixture struct {
	*privilegeFixture
	mockAddress string
	callCount   atomic.Int64
}

func startRevokedNode(t *testing.T) *revokedNodeFixture {
	const name = "west-3"
	f := &revokedNodeFixture{privilegeFixture: &privilegeFixture{
		Fixture: e2e.Start(t, devcluster.Options{TLS: true, NodeCount: 6, ShardCount: 4, ControllersPerSite: 1}),
	}}
	f.file = f.LoadConfig()
	f.RunCommand("node", "drain", name)
	f.RunCommand("node", "remove", name)
	f.RunCommand("cert", "revoke", name)
	credentials, err := security.LoadClient(security.LocateFiles(f.file.Security.CertificateDirectory, name))
	require.NoError(t, err)
	server := grpc.NewServer(grpc.Creds(credentials.GetGRPCCredentials()), grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error {
		f.callCount.Add(1)
		return status.Error(codes.Unavailable, "mock")
	}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	f.mockAddress = listener.Addr().String()
	return f
}

func TestRunningClientRefusesRemovedNode(t *testing.T) {
	t.Parallel()
	f := startRevokedNode(t)
	connected, err := client.Connect(f.Context, client.Options{
		Endpoints: []string{f.mockAddress, f.file.FindNode("east-1").Addresses.GRPC}, GetTLSConfig: f.loadSource(config.DefaultIdentity),
	})
	require.NoError(t, err)
	defer connected.Close()
	require.NoError(t, f.Cluster.KillProcesses(f.Context, "east", "west"))
	previousCount := f.callCount.Load()
	require.Eventually(t, func() bool { return connected.GetConnectionError() != nil }, time.Minute, 50*time.Millisecond)
	require.Equal(t, previousCount, f.callCount.Load(), "the client has asked the removed node for the shard map")
}

// Only the cluster knows the revoked names, and a new client takes its first shard map from any endpoint.
func TestKnownIssueNewClientTrustsRevokedNode(t *testing.T) {
	t.Parallel()
	f := startRevokedNode(t)
	ctx, cancel := context.WithTimeout(f.Context, 5*time.Second)
	defer cancel()
	_, err := client.Connect(ctx, client.Options{Endpoints: []string{f.mockAddress}, GetTLSConfig: f.loadSource(config.DefaultIdentity)})
	require.Error(t, err)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Zero(t, f.callCount.Load()) })
}
