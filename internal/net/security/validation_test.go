package security_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/internal/ops/ca"
)

// reissueCertificate replaces the certificate of the cluster's first node, as another authority's tool would.
func reissueCertificate(t *testing.T, cluster *config.Cluster, modify func(*x509.Certificate)) security.Files {
	directory := cluster.Security.CertificateDirectory
	files, authorityFiles := security.LocateFiles(directory, cluster.Nodes[0].Name), security.LocateFiles(directory, security.AuthorityName)
	authority, err := tls.LoadX509KeyPair(authorityFiles.Certificate, authorityFiles.Key)
	require.NoError(t, err)
	node, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
	require.NoError(t, err)
	node.Leaf.RawSubject, node.Leaf.Subject.Names = nil, nil
	modify(node.Leaf)
	encoded, err := x509.CreateCertificate(rand.Reader, node.Leaf, authority.Leaf, node.Leaf.PublicKey, authority.PrivateKey)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(files.Certificate, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
	return files
}

func TestDialerRefusesServerOfAnotherCluster(t *testing.T) {
	cluster, _ := createCluster(t)
	files := reissueCertificate(t, cluster, func(certificate *x509.Certificate) { certificate.Subject.Organization = []string{"other"} })
	server, err := security.LoadServer(files, security.RoleNode, "other", nil, discardLogger)
	require.NoError(t, err)
	_, err = connectPair(t, server, security.LocateFiles(cluster.Security.CertificateDirectory, config.DefaultIdentity))
	require.ErrorContains(t, err, `the server has role=node in cluster="other"`)
	require.True(t, security.IsHandshakeRejection(err))
}

func TestServerCertificateNeedsServerUsage(t *testing.T) {
	cluster, _ := createCluster(t)
	reissueCertificate(t, cluster, func(certificate *x509.Certificate) {
		certificate.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	})
	_, err := ca.LoadNode(cluster, &cluster.Nodes[0], discardLogger)
	require.ErrorContains(t, err, "serverAuth")
}

func TestExpiryCoversEveryAuthority(t *testing.T) {
	for _, expiringName := range []string{"root", "intermediate"} {
		cluster, _ := createCluster(t)
		directory := cluster.Security.CertificateDirectory
		files, authorityFiles := security.LocateFiles(directory, config.DefaultIdentity), security.LocateFiles(directory, security.AuthorityName)
		authority, err := tls.LoadX509KeyPair(authorityFiles.Certificate, authorityFiles.Key)
		require.NoError(t, err)
		leaf, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
		require.NoError(t, err)
		expiry := time.Now().Add(30 * time.Minute).Truncate(time.Second)
		makeAuthority := func(name string) *x509.Certificate {
			template := *authority.Leaf
			template.RawSubject, template.Subject.CommonName, template.MaxPathLen, template.MaxPathLenZero = nil, name, 1, false
			if name == expiringName {
				template.NotAfter = expiry
			}
			return &template
		}
		signCertificate := func(template, parent *x509.Certificate) []byte {
			encoded, err := x509.CreateCertificate(rand.Reader, template, parent, template.PublicKey, authority.PrivateKey)
			require.NoError(t, err)
			return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})
		}
		root, intermediate := makeAuthority("root"), makeAuthority("intermediate")
		require.NoError(t, os.WriteFile(files.Authority, signCertificate(root, root), 0o600))
		chain := slices.Concat(signCertificate(leaf.Leaf, intermediate), signCertificate(intermediate, root))
		require.NoError(t, os.WriteFile(files.Certificate, chain, 0o600))

		credentials, err := security.LoadClient(files)
		require.NoError(t, err)
		require.WithinDuration(t, expiry, credentials.GetExpiry(), 0, "expiringName=%s", expiringName)
	}
}

func TestTruncatedAuthorityFileIsRefused(t *testing.T) {
	cluster, _ := createCluster(t)
	files := security.LocateFiles(cluster.Security.CertificateDirectory, config.DefaultIdentity)
	authority, err := os.ReadFile(files.Authority)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(files.Authority, slices.Concat([]byte("# Comment\n"), authority, authority), 0o600))
	_, err = security.LoadClient(files)
	require.NoError(t, err)
	for size := 1; size < len(authority)-len("\n"); size++ {
		require.NoError(t, os.WriteFile(files.Authority, slices.Concat(authority, authority[:size]), 0o600))
		_, err = security.LoadClient(files)
		require.ErrorContains(t, err, "truncated", "size=%d", size)
	}
}
