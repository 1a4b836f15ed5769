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

// startNameServer answers each connection with the name in the caller's certificate.
func startNameServer(t testing.TB, server *security.Credentials) (address string) {
	listener, address := listenInMemory(t)
	listener = server.WrapListener(listener)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			if conn.(*tls.Conn).Handshake() == nil {
				_, _ = io.WriteString(conn, security.GetConnectionCaller(conn).GetName())
			}
			_ = conn.Close()
		}
	}()
	return address
}

// fetchCallerName returns an empty name if the handshake fails.
func fetchCallerName(t testing.TB, source security.ConfigSource, address string) (name string, isResumed bool) {
	conn := source.NewClientConn(dialInMemory(t, address), address)
	defer conn.Close()
	answer, _ := io.ReadAll(conn)
	return string(answer), conn.ConnectionState().DidResume
}

func TestSessionResumesUntilCertificateIsInvalid(t *testing.T) {
	for _, cause := range []string{"expiry", "retired authority"} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			runInSimulatedTime(t, func(t *testing.T) { checkSessionResumption(t, cause) })
		})
	}
}

func checkSessionResumption(t *testing.T, cause string) {
	cluster, authority := createCluster(t)
	node, directory := &cluster.Nodes[0], cluster.Security.CertificateDirectory
	server, err := ca.LoadNode(cluster, node, discardLogger)
	require.NoError(t, err)
	expiresAt, files := time.Now().Add(time.Hour), security.LocateFiles(directory, "west-1")
	if cause == "expiry" {
		expiresAt = time.Now().Add(4 * time.Second)
	}
	require.NoError(t, authority.IssueCertificate("west-1", security.RoleNode, node.ListHosts(), expiresAt))
	dialer, err := security.LoadServer(files, security.RoleNode, cluster.Name, nil, discardLogger)
	require.NoError(t, err)
	// The dialer never reads its files again, and so keeps its ticket.
	tlsConfig, address := dialer.GetConfigSource()(), startNameServer(t, server)
	source := security.ConfigSource(func() *tls.Config { return tlsConfig })
	for _, expectedResumed := range []bool{false, true, true} {
		name, isResumed := fetchCallerName(t, source, address)
		require.Equal(t, "west-1", name)
		require.Equal(t, expectedResumed, isResumed)

		closed, _ := net.Pipe()
		require.NoError(t, closed.Close())
		require.Error(t, source.NewClientConn(closed, address).Handshake())
	}

	if cause == "expiry" {
		time.Sleep(time.Until(expiresAt) + time.Nanosecond)
	} else {
		require.NoError(t, os.Remove(files.Certificate))
		require.NoError(t, os.Remove(security.LocateFiles(directory, config.DefaultIdentity).Certificate))
		authority, err = ca.CreateAuthority(directory, cluster.Name)
		require.NoError(t, err)
		require.NoError(t, authority.IssueCertificate(node.Name, security.RoleNode, node.ListHosts(), expiresAt))
		require.NoError(t, authority.RetireOthers())
		require.Eventually(t, func() bool {
			_, isResumed := fetchCallerName(t, source, address)
			return !isResumed
		}, time.Minute, 50*time.Millisecond)
	}
	name, _ := fetchCallerName(t, source, address)
	require.Empty(t, name)
}

// BenchmarkHandshake times both sides of a connection. Run it with -cpu 1.
func BenchmarkHandshake(b *testing.B) {
	cluster, _ := createCluster(b)
	server, err := ca.LoadNode(cluster, &cluster.Nodes[0], discardLogger)
	require.NoError(b, err)
	address := startNameServer(b, server)
	for _, kind := range []string{"full", "resumed"} {
		tlsConfig := server.GetConfigSource()()
		if kind == "full" {
			tlsConfig.ClientSessionCache = nil
		}
		b.Run(kind, func(b *testing.B) {
			for b.Loop() {
				name, _ := fetchCallerName(b, func() *tls.Config { return tlsConfig }, address)
				require.Equal(b, "east-1", name)
			}
		})
	}
}
