package security_test

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/internal/ops/ca"
)

// appendRevocationList adds a list with the certificate of name to the authority's file, without its last omittedSize bytes.
func appendRevocationList(t *testing.T, directory, name string, omittedSize int) {
	loadPair := func(name string) tls.Certificate {
		files := security.LocateFiles(directory, name)
		pair, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
		require.NoError(t, err)
		return pair
	}
	authority := loadPair(security.AuthorityName)
	authority.Leaf.KeyUsage |= x509.KeyUsageCRLSign
	list, err := x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
		Number: big.NewInt(1), RevokedCertificateEntries: []x509.RevocationListEntry{{SerialNumber: loadPair(name).Leaf.SerialNumber, RevocationTime: time.Now()}},
	}, authority.Leaf, authority.PrivateKey.(crypto.Signer))
	require.NoError(t, err)
	path := security.LocateFiles(directory, name).Authority
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	contents = append(contents, pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: list})...)
	require.NoError(t, os.WriteFile(path, contents[:len(contents)-omittedSize], 0o600))
}

func TestRevocationListEndsConnectionsInBothDirections(t *testing.T) {
	for _, name := range []string{"east-1", config.DefaultIdentity} {
		runInSimulatedTime(t, func(t *testing.T) {
			cluster, _ := createCluster(t)
			directory := cluster.Security.CertificateDirectory
			server, err := ca.LoadNode(cluster, &cluster.Nodes[0], discardLogger)
			require.NoError(t, err)
			client, err := security.LoadClient(security.LocateFiles(directory, config.DefaultIdentity))
			require.NoError(t, err)
			// readError returns why the side that does not have name ends a connection.
			startConnection := func() (readError func() error) {
				listener, address := listenInMemory(t)
				acceptances, failures := make(chan net.Conn), make(chan error, 1)
				go func() {
					conn, _ := server.WrapListener(listener).Accept()
					acceptances <- conn
				}()
				dialed := client.GetConfigSource().NewClientConn(dialInMemory(t, address), address)
				for _, conn := range []*tls.Conn{dialed, (<-acceptances).(*tls.Conn)} {
					go func() {
						defer conn.NetConn().Close()
						_ = conn.SetDeadline(time.Now().Add(time.Minute))
						if _, err := conn.Read(make([]byte, 1)); (conn == dialed) == (name == "east-1") {
							failures <- err
						}
					}()
				}
				return func() error { return <-failures }
			}
			readError := startConnection()
			time.Sleep(10 * time.Second)
			appendRevocationList(t, directory, name, 0)
			require.ErrorContains(t, readError(), `no longer valid: `)
			require.ErrorContains(t, startConnection()(), `a revocation list has the certificate with name="`+name)
			time.Sleep(time.Minute) // The other sides end.
		})
	}
}

func TestTruncatedRevocationListIsRefused(t *testing.T) {
	cluster, _ := createCluster(t)
	appendRevocationList(t, cluster.Security.CertificateDirectory, "east-1", 40)
	_, err := security.LoadClient(security.LocateFiles(cluster.Security.CertificateDirectory, config.DefaultIdentity))
	require.ErrorContains(t, err, "holds 1 revocation lists, of which 1 are truncated")
}
