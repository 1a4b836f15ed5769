package security

import (
	"context"
	"crypto/tls"
	"crypto/x509"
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
	return func() *tls.Config { return c.getMaterial().makeConfig() }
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
