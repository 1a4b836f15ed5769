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
