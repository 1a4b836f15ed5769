package security_test

import (
	"crypto/tls"
	"io"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/internal/ops/ca"
)

var discardLogger = slog.New(slog.DiscardHandler)

func createCluster(t testing.TB) (*config.Cluster, *ca.Authority) {
	cluster := &config.Cluster{
		Name: "test", Security: config.Security{CertificateDirectory: t.TempDir()},
		Nodes: []config.Node{{Node: topology.Node{Name: "east-1", Addresses: topology.Addresses{Peer: "127.0.0.1:1", HTTP: "localhost:2"}}}},
	}
	require.NoError(t, ca.CreateMissingCertificates(cluster, time.Now().Add(time.Hour)))
	authority, err := ca.OpenClusterAuthority(cluster)
	require.NoError(t, err)
	return cluster, authority
}

func TestCreateKeepsExistingFilesAndProtectsKeys(t *testing.T) {
	cluster, authority := createCluster(t)
	before, err := ca.ListCertificates(cluster.Security.CertificateDirectory)
	require.NoError(t, err)
	require.NoError(t, ca.CreateMissingCertificates(cluster, time.Now().Add(2*time.Hour)))
	after, err := ca.ListCertificates(cluster.Security.CertificateDirectory)
	require.NoError(t, err)
	require.Equal(t, before, after)
	for _, name := range []string{security.AuthorityName, "east-1", config.DefaultIdentity} {
		info, err := os.Stat(security.LocateFiles(cluster.Security.CertificateDirectory, name).Key)
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o600), info.Mode())
	}
	require.ErrorContains(t, authority.IssueCertificate("ca", security.RoleRead, nil, time.Now()), "reserved")
}

func TestLoadNodeNamesWhatIsWrong(t *testing.T) {
	cluster, authority := createCluster(t)
	node := &cluster.Nodes[0]
	for expected, issue := range map[string]func() error{
		"has role=write": func() error {
			return authority.IssueCertificate(node.Name, security.RoleWrite, node.ListHosts(), time.Now().Add(time.Hour))
		},
		"localhost": func() error {
			return authority.IssueCertificate(node.Name, security.RoleNode, []string{"127.0.0.1"}, time.Now().Add(time.Hour))
		},
		"has expired": func() error {
			return authority.IssueCertificate(node.Name, security.RoleNode, node.ListHosts(), time.Now().Add(-time.Minute))
		},
	} {
		require.NoError(t, issue())
		_, err := ca.LoadNode(cluster, node, discardLogger)
		require.ErrorContains(t, err, expected)
		require.ErrorContains(t, err, "east-1.crt")
	}
}

func TestReloadKeepsTheLastValidFiles(t *testing.T) {
	cluster, authority := createCluster(t)
	node := &cluster.Nodes[0]
	credentials, err := ca.LoadNode(cluster, node, discardLogger)
	require.NoError(t, err)
	reloadExpiry := func() time.Time {
		credentials.ExpireReloadInterval()
		return credentials.GetExpiry()
	}
	original := reloadExpiry()
	require.NoError(t, os.WriteFile(security.LocateFiles(cluster.Security.CertificateDirectory, node.Name).Key, []byte("half written"), 0o600))
	require.Equal(t, original, reloadExpiry())
	require.NoError(t, authority.IssueCertificate(node.Name, security.RoleNode, node.ListHosts(), original.Add(time.Hour)))
	require.Equal(t, original.Add(time.Hour), reloadExpiry())
}

// connectPair returns the client's side, and the error of its handshake.
func connectPair(t *testing.T, server *security.Credentials, clientFiles security.Files) (*tls.Conn, error) {
	listener, address := listenInMemory(t)
	go func() {
		if conn, err := server.WrapListener(listener).Accept(); err == nil {
			defer conn.Close()
			_, _ = io.Copy(io.Discard, conn)
		}
	}()
	client, err := security.LoadClient(clientFiles)
	require.NoError(t, err)
	conn := tls.Client(dialInMemory(t, address), client.GetConfigSource().MakeConfig(address))
	return conn, conn.Handshake()
}

func TestClientCertificateCannotActAsAServer(t *testing.T) {
	cluster, authority := createCluster(t)
	directory := cluster.Security.CertificateDirectory
	require.NoError(t, authority.IssueCertificate("ledger", security.RoleOperator, []string{"127.0.0.1"}, time.Now().Add(time.Hour)))
	ledger, err := security.LoadClient(security.LocateFiles(directory, "ledger"))
	require.NoError(t, err)
	_, err = connectPair(t, ledger, security.LocateFiles(directory, config.DefaultIdentity))
	require.ErrorContains(t, err, "incompatible key usage")
	require.True(t, security.IsHandshakeRejection(err))
}

func TestConnectionEndsWhenItsCertificateExpires(t *testing.T) {
	runInSimulatedTime(t, checkConnectionEndsAtExpiry)
}

func checkConnectionEndsAtExpiry(t *testing.T) {
	cluster, authority := createCluster(t)
	server, err := ca.LoadNode(cluster, &cluster.Nodes[0], discardLogger)
	require.NoError(t, err)
	expiresAt := time.Now().Add(4 * time.Second).Truncate(time.Second)
	require.NoError(t, authority.IssueCertificate("ledger", security.RoleRead, nil, expiresAt))
	conn, err := connectPair(t, server, security.LocateFiles(cluster.Security.CertificateDirectory, "ledger"))
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(30*time.Second)))
	_, err = conn.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.True(t, time.Now().After(expiresAt))
}
