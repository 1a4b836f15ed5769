package security_test

import (
	"crypto/tls"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/internal/ops/ca"
)

// startUncheckedServer serves TLS with the current certificate of server, and never closes a connection first.
func startUncheckedServer(t *testing.T, server *security.Credentials) (address string) {
	tlsConfig := server.GetConfigSource()()
	tlsConfig.NextProtos, tlsConfig.VerifyConnection = []string{"h2"}, nil
	listener, address := listenInMemory(t)
	listener = tls.NewListener(listener, tlsConfig)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				_, _ = io.Copy(io.Discard, conn)
			}()
		}
	}()
	return address
}

// dialEachProtocol returns an established connection of each kind that source can make.
func dialEachProtocol(t *testing.T, source security.ConfigSource, address string) []net.Conn {
	dialServer := func() net.Conn {
		conn := dialInMemory(t, address)
		require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
		return conn
	}
	direct := source.NewClientConn(dialServer(), address)
	require.NoError(t, direct.Handshake())
	grpcConn, _, err := source.GetGRPCCredentials(security.RoleNode).ClientHandshake(t.Context(), address, dialServer())
	require.NoError(t, err)
	return []net.Conn{direct, grpcConn}
}

func TestDialerClosesConnectionToInvalidServer(t *testing.T) {
	for _, expectedError := range []string{"has expired", "unknown authority"} {
		t.Run(expectedError, func(t *testing.T) {
			t.Parallel()
			runInSimulatedTime(t, func(t *testing.T) { checkDialerClosesConnection(t, expectedError) })
		})
	}
}

func checkDialerClosesConnection(t *testing.T, expectedError string) {
	cluster, authority := createCluster(t)
	node, directory := &cluster.Nodes[0], cluster.Security.CertificateDirectory
	if expectedError == "has expired" {
		expiresAt := time.Now().Add(4 * time.Second)
		require.NoError(t, authority.IssueCertificate(node.Name, security.RoleNode, node.ListHosts(), expiresAt))
	}
	server, err := ca.LoadNode(cluster, node, discardLogger)
	require.NoError(t, err)
	client, err := security.LoadClient(security.LocateFiles(directory, config.DefaultIdentity))
	require.NoError(t, err)
	connections := dialEachProtocol(t, client.GetConfigSource(), startUncheckedServer(t, server))

	if expectedError == "unknown authority" {
		require.NoError(t, os.Remove(security.LocateFiles(directory, node.Name).Certificate))
		authority, err = ca.CreateAuthority(directory, cluster.Name)
		require.NoError(t, err)
		expiresAt := time.Now().Add(time.Hour)
		require.NoError(t, authority.IssueCertificate(config.DefaultIdentity, security.RoleOperator, nil, expiresAt))
		require.NoError(t, authority.RetireOthers())
	}
	for _, conn := range connections {
		_, err := conn.Read(make([]byte, 1))
		require.ErrorContains(t, err, `the certificate of name="east-1" is no longer valid`)
		require.ErrorContains(t, err, expectedError)
		_, err = conn.Write([]byte("value"))
		require.ErrorIs(t, err, io.ErrClosedPipe)
	}
}
