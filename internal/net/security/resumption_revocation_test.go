package security_test

import (
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/internal/ops/ca"
)

// The indexes of the two ends of a connection.
const (
	dialerIndex = iota
	acceptorIndex
)

// connectPeers returns both ends of a connection and their handshake errors, after the dialer has received its ticket.
func connectPeers(t *testing.T, listener net.Listener, address string, peers [2]*security.Credentials) (conns [2]*tls.Conn, errs [2]error) {
	acceptedConns := make(chan net.Conn, 1)
	go func() {
		conn, _ := listener.Accept() // Only the test's cleanup closes listener.
		acceptedConns <- conn
	}()
	dialed := dialInMemory(t, address)
	accepted := <-acceptedConns
	conns[dialerIndex] = peers[dialerIndex].GetConfigSource().NewClientConn(dialed, address)
	conns[acceptorIndex] = peers[acceptorIndex].NewServerConn(accepted)
	var exchanges sync.WaitGroup
	for index, conn := range conns {
		t.Cleanup(func() { _ = conn.Close() })
		require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
		exchanges.Go(func() {
			if _, errs[index] = conn.Write([]byte{0}); errs[index] == nil {
				_, errs[index] = conn.Read(make([]byte, 1))
			}
			if errs[index] != nil {
				_ = conn.Close() // A failed handshake holds its slot until Close, and two processors have only one slot.
			}
		})
	}
	exchanges.Wait()
	return conns, errs
}

func TestResumedSessionRefusesInvalidPeer(t *testing.T) {
	for name, verifierIndex := range map[string]int{"dialer": dialerIndex, "acceptor": acceptorIndex} {
		for _, expectedError := range []string{"has expired", "unknown authority"} {
			t.Run(name+"/"+expectedError, func(t *testing.T) {
				t.Parallel()
				runInSimulatedTime(t, func(t *testing.T) { checkInvalidPeerIsRefused(t, verifierIndex, expectedError) })
			})
		}
	}
}

func checkInvalidPeerIsRefused(t *testing.T, verifierIndex int, expectedError string) {
	cluster, authority := createCluster(t)
	node, directory := &cluster.Nodes[0], cluster.Security.CertificateDirectory
	expiresAt := time.Now().Add(time.Hour)
	if expectedError == "has expired" {
		expiresAt = time.Now().Add(6 * time.Second)
	}
	require.NoError(t, authority.IssueCertificate("west-1", security.RoleNode, node.ListHosts(), expiresAt))
	authority, err := ca.CreateAuthority(directory, cluster.Name)
	require.NoError(t, err)
	require.NoError(t, authority.IssueCertificate(node.Name, security.RoleNode, node.ListHosts(), time.Now().Add(time.Hour)))
	// The files of west-1 never change, so it keeps its tickets, its ticket keys and both authorities.
	peerDirectory := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(peerDirectory, os.DirFS(directory)))
	var peers [2]*security.Credentials
	peers[verifierIndex], err = ca.LoadNode(cluster, node, discardLogger)
	require.NoError(t, err)
	peerFiles := security.LocateFiles(peerDirectory, "west-1")
	peers[1-verifierIndex], err = security.LoadServer(peerFiles, security.RoleNode, cluster.Name, nil, discardLogger)
	require.NoError(t, err)
	listener, address := listenInMemory(t)

	var resumed *tls.Conn
	for _, expectedResumed := range []bool{false, true, true} {
		conns, errs := connectPeers(t, listener, address, peers)
		require.Zero(t, errs)
		resumed = conns[verifierIndex]
		require.Equal(t, expectedResumed, resumed.ConnectionState().DidResume)
	}
	if expectedError == "unknown authority" {
		for _, name := range []string{"west-1", config.DefaultIdentity} {
			require.NoError(t, os.Remove(security.LocateFiles(directory, name).Certificate))
		}
		require.NoError(t, authority.RetireOthers())
		if verifierIndex == acceptorIndex {
			// A dialer sends no certificate whose authority the acceptor does not list.
			expectedError = "didn't provide a certificate"
		}
	}
	_, err = resumed.Read(make([]byte, 1))
	require.ErrorContains(t, err, `the certificate of name="west-1" is no longer valid`)
	for range 2 { // The dialer keeps its ticket after a failed handshake.
		_, errs := connectPeers(t, listener, address, peers)
		require.ErrorContains(t, errs[verifierIndex], expectedError)
	}
}
