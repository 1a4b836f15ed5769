package security

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
)

// ConfigSource returns the current TLS configuration for outgoing connections. Nil means plaintext. It is called
// for each new connection, and then every revalidationInterval for the authorities that are still trusted.
type ConfigSource func() *tls.Config

// GetConfigSource returns nil for nil Credentials.
func (c *Credentials) GetConfigSource() ConfigSource {
	if c == nil {
		return nil
	}
	return func() *tls.Config {
		current := c.getMaterial()
		config := current.makeConfig()
		config.VerifyConnection = current.verifyServer
		return config
	}
}

// verifyServer refuses the other services and clusters to which a shared authority issues certificates.
func (m *material) verifyServer(state tls.ConnectionState) error {
	identity, err := ParseIdentity(state.PeerCertificates[0])
	if err == nil && (identity.ClusterName != m.identity.ClusterName || identity.Role != RoleNode && identity.Role != RoleArbiter) {
		err = fmt.Errorf("the server has role=%s in cluster=%q, expected role=%s or %s in cluster=%q",
			identity.Role, identity.ClusterName, RoleNode, RoleArbiter, m.identity.ClusterName)
	}
	if err != nil {
		return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
	}
	return nil
}

// CheckServerRole checks the certificate that the completed handshake of a dialed conn has accepted. A tls.Config that
// verifies it in VerifyConnection, with InsecureSkipVerify, leaves VerifiedChains empty.
func CheckServerRole(conn net.Conn, required Role) error {
	server := GetConnectionCaller(conn)
	if server.state != nil {
		server.state.VerifiedChains = [][]*x509.Certificate{server.state.PeerCertificates}
	}
	return server.CheckRole(required)
}

// MakeConfig returns a configuration that expects the server's certificate to cover the host of address.
func (source ConfigSource) MakeConfig(address string) *tls.Config {
	tlsConfig := source().Clone()
	tlsConfig.ServerName, _, _ = net.SplitHostPort(address)
	if sessions := tlsConfig.ClientSessionCache; sessions != nil {
		tlsConfig.ClientSessionCache = addressSessionCache{sessions, address}
	}
	return tlsConfig
}

// NewClientConn returns the client side of a mutual TLS connection to address, before its handshake. The caller
// must close it even if the handshake fails.
func (source ConfigSource) NewClientConn(conn net.Conn, address string) *tls.Conn {
	return tls.Client(source.prepareClient(conn, address))
}

func (source ConfigSource) prepareClient(conn net.Conn, address string) (net.Conn, *tls.Config) {
	config := source.MakeConfig(address)
	dialed := &revalidatedConn{
		handshakeLimitedConn: limitHandshake(conn, dialingGroup), usage: x509.ExtKeyUsageServerAuth,
		getRoots: func() *x509.CertPool { return source().RootCAs },
	}
	dialed.attachTo(config, config.RootCAs)
	return dialed, config
}

// GetGRPCCredentials returns the argument for grpc.WithTransportCredentials.
func (source ConfigSource) GetGRPCCredentials() credentials.TransportCredentials {
	if source == nil {
		return insecure.NewCredentials()
	}
	return grpcClientCredentials{credentials.NewTLS(nil), source}
}

type grpcClientCredentials struct {
	credentials.TransportCredentials
	source ConfigSource
}

func (g grpcClientCredentials) ClientHandshake(
	ctx context.Context, address string, conn net.Conn,
) (net.Conn, credentials.AuthInfo, error) {
	conn, config := g.source.prepareClient(conn, address)
	return credentials.NewTLS(config).ClientHandshake(ctx, address, conn)
}

func (g grpcClientCredentials) Clone() credentials.TransportCredentials { return g }
