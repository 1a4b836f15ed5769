package security_test

import (
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/internal/ops/ca"
)

func TestDelayedHandshakeFollowsMissedRevocation(t *testing.T) {
	cluster, _ := createCluster(t)
	server, err := ca.LoadNode(cluster, &cluster.Nodes[0], discardLogger)
	require.NoError(t, err)
	operator, err := security.LoadClient(security.LocateFiles(cluster.Security.CertificateDirectory, config.DefaultIdentity))
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	acceptOperator := func() error {
		dialed, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer dialed.Close()
		go func() {
			_, _ = operator.GetConfigSource().NewClientConn(dialed, listener.Addr().String()).Read(make([]byte, 1))
		}()
		accepted, err := server.WrapListener(listener).Accept()
		require.NoError(t, err)
		defer accepted.Close()
		return accepted.(*tls.Conn).Handshake()
	}

	server.DelayClients(func() bool { return false }, 50*time.Millisecond)
	require.NoError(t, acceptOperator(), "the timeout must end the delay")

	var hasReportedUpdate atomic.Bool
	server.DelayClients(func() bool { return !hasReportedUpdate.Swap(true) }, time.Hour)
	for range 2 {
		require.NoError(t, acceptOperator(), "a fence must not resume the delay")
	}

	pollCount := 0
	server.DelayClients(func() bool {
		if pollCount++; pollCount == 20 {
			server.RevokeNames([]string{config.DefaultIdentity})
		}
		return pollCount >= 20
	}, time.Hour)
	require.ErrorContains(t, acceptOperator(), "is revoked")
}

func TestDialerClosesAndRefusesConnectionToRevokedServer(t *testing.T) {
	t.Parallel()
	cluster, _ := createCluster(t)
	revoked, err := ca.LoadNode(cluster, &cluster.Nodes[0], discardLogger)
	require.NoError(t, err)
	dialer, err := ca.LoadNode(cluster, &cluster.Nodes[0], discardLogger)
	require.NoError(t, err)
	source, address := dialer.GetConfigSource(), startUncheckedServer(t, revoked)
	connections := dialEachProtocol(t, source, address)
	for _, conn := range connections { // This fails on a closed connection.
		_, err := conn.Write([]byte("value"))
		require.NoError(t, err)
	}

	dialer.RevokeNames([]string{cluster.Nodes[0].Name})
	for _, conn := range connections {
		_, err := conn.Read(make([]byte, 1))
		require.ErrorContains(t, err, `name="east-1" is revoked`)
	}
	dialed := dialInMemory(t, address)
	defer dialed.Close()
	require.ErrorContains(t, source.NewClientConn(dialed, address).Handshake(), `name="east-1" is revoked`)
}

func TestGRPCDialerAcceptsOnlyExpectedServerRole(t *testing.T) {
	t.Parallel()
	cluster, authority := createCluster(t)
	directory, roles := cluster.Security.CertificateDirectory, []security.Role{security.RoleNode, security.RoleArbiter}
	client, err := security.LoadClient(security.LocateFiles(directory, config.DefaultIdentity))
	require.NoError(t, err)
	for _, actual := range roles {
		require.NoError(t, authority.IssueCertificate(string(actual), actual, []string{"127.0.0.1"}, time.Now().Add(time.Hour)))
		server, err := security.LoadServer(security.LocateFiles(directory, string(actual)), actual, cluster.Name, nil, discardLogger)
		require.NoError(t, err)
		address := startUncheckedServer(t, server)
		for _, expected := range roles {
			dialed := dialInMemory(t, address)
			_, _, err = client.GetConfigSource().GetGRPCCredentials(expected).ClientHandshake(t.Context(), address, dialed)
			require.Equal(t, actual != expected, security.IsHandshakeRejection(err), "actual=%s expected=%s error=%v", actual, expected, err)
			_ = dialed.Close()
		}
	}
}

func TestDialerAcceptsRevokedNameOnlyFromCurrentArbiter(t *testing.T) {
	t.Parallel()
	cluster, authority := createCluster(t)
	directory := cluster.Security.CertificateDirectory
	dialer, err := ca.LoadNode(cluster, &cluster.Nodes[0], discardLogger)
	require.NoError(t, err)
	dialer.RevokeNames([]string{config.ArbiterName})
	for _, role := range []security.Role{security.RoleNode, security.RoleArbiter} {
		require.NoError(t, authority.IssueCertificate(config.ArbiterName, role, []string{"127.0.0.1"}, time.Now().Add(time.Hour)))
		server, err := security.LoadServer(security.LocateFiles(directory, config.ArbiterName), role, cluster.Name, nil, discardLogger)
		require.NoError(t, err)
		address := startUncheckedServer(t, server)
		for _, currentName := range []string{config.ArbiterName, "arbiter-2"} {
			dialer.SetArbiterName(currentName)
			dialed := dialInMemory(t, address)
			_, _, err = dialer.GetConfigSource().GetGRPCCredentials(role).ClientHandshake(t.Context(), address, dialed)
			if role == security.RoleArbiter && currentName == config.ArbiterName {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "is revoked", "role=%s currentName=%s", role, currentName)
			}
			_ = dialed.Close()
		}
	}
}
