package security_test

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/net/dial"
	"github.com/puvela/twinkv/internal/net/security"
)

func TestDialerWithOwnVerifierAcceptsOnlyNodeRole(t *testing.T) {
	for role, expected := range map[security.Role]error{security.RoleNode: nil, security.RoleArbiter: security.ErrForbidden} {
		cluster, _ := createCluster(t)
		files := reissueCertificate(t, cluster, func(certificate *x509.Certificate) { certificate.Subject.OrganizationalUnit = []string{string(role)} })
		server, err := security.LoadServer(files, role, cluster.Name, nil, discardLogger)
		require.NoError(t, err)
		client, err := security.LoadClient(security.LocateFiles(cluster.Security.CertificateDirectory, config.DefaultIdentity))
		require.NoError(t, err)
		tlsConfig := client.GetConfigSource()()
		tlsConfig.InsecureSkipVerify = true
		tlsConfig.VerifyConnection = func(state tls.ConnectionState) error {
			_, err := state.PeerCertificates[0].Verify(x509.VerifyOptions{Roots: tlsConfig.RootCAs})
			return err
		}
		clientEnd, serverEnd := net.Pipe()
		go func() {
			defer serverEnd.Close()
			if _, err := dial.ReadPreface(serverEnd); err == nil {
				_ = dial.WriteVerdict(server.NewServerConn(serverEnd), nil)
			}
		}()
		conn, err := dial.RequestConnection(clientEnd, dial.Preface{Lane: dial.LaneStream}, tlsConfig.Clone, "alias:1")
		_ = conn.Close()
		require.ErrorIs(t, err, expected)
	}
}
