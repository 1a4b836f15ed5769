package security

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"slices"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
)

// ConfigSource returns the current TLS configuration for outgoing connections. Nil means plaintext. It is called
// for each new connection, and then every revalidationInterval for its current RootCAs and VerifyConnection.
type ConfigSource func() *tls.Config

// GetConfigSource returns nil for nil Credentials.
func (c *Credentials) GetConfigSource() ConfigSource {
	if c == nil {
		return nil
	}
	return func() *tls.Config {
		current := c.getMaterial()
		config := current.makeConfig()
		config.VerifyConnection = func(state tls.ConnectionState) error { return c.verifyServer(current, state) }
		return config
	}
}

// verifyServer refuses a revoked name or certificate, and the other services and clusters to which a shared authority issues certificates.
func (c *Credentials) verifyServer(m *material, state tls.ConnectionState) error {
	identity, err := ParseIdentity(state.PeerCertificates[0])
	if err == nil && (identity.ClusterName != m.identity.ClusterName || identity.Role != RoleNode && identity.Role != RoleArbiter) {
		err = fmt.Errorf("the server has role=%s in cluster=%q, expected role=%s or %s in cluster=%q",
			identity.Role, identity.ClusterName, RoleNode, RoleArbiter, m.identity.ClusterName)
	}
	if err == nil && c.GetRevocationFlag(identity.Name).Load() && !c.isCurrentArbiter(identity) {
		err = MakeRevocationError(identity.Name)
	}
	return wrapVerificationError(state, cmp.Or(err, m.revoked.checkChain(state.PeerCertificates)))
}

// RefuseRemovedNodes returns a source that also refuses each server with a name of getNames. It is nil if source is.
func (source ConfigSource) RefuseRemovedNodes(getNames func() []string) ConfigSource {
	if source == nil {
		return nil
	}
	return func() *tls.Config {
		config := source().Clone()
		verifyConnection := config.VerifyConnection
		config.VerifyConnection = func(state tls.ConnectionState) error {
			if name := state.PeerCertificates[0].Subject.CommonName; slices.Contains(getNames(), name) {
				return wrapVerificationError(state, fmt.Errorf("the server has the certificate of the removed node=%q", name))
			}
			if verifyConnection == nil {
				return nil
			}
			return verifyConnection(state)
		}
		return config
	}
}

// wrapVerificationError returns nil for a nil err.
func wrapVerificationError(state tls.ConnectionState, err error) error {
	if err != nil {
		return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
	}
	return nil
}

// verifyServerRole reads PeerCertificates, because a tls.Config that verifies them in VerifyConnection, with
// InsecureSkipVerify, leaves VerifiedChains empty.
func verifyServerRole(state tls.ConnectionState, required Role) error {
	server := Caller{&tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{state.PeerCertificates}}}
	return wrapVerificationError(state, server.CheckRole(required))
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

// NewClientConn returns the client side of a mutual TLS connection to the node at address, before its handshake. The caller
// must close it even if the handshake fails.
func (source ConfigSource) NewClientConn(conn net.Conn, address string) *tls.Conn {
	return tls.Client(source.prepareClient(conn, address, RoleNode))
}

func (source ConfigSource) prepareClient(conn net.Conn, address string, serverRole Role) (net.Conn, *tls.Config) {
	config := source.MakeConfig(address)
	verifyConnection := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if verifyConnection != nil {
			if err := verifyConnection(state); err != nil {
				return err
			}
		}
		return verifyServerRole(state, serverRole)
	}
	dialed := &revalidatedConn{
		handshakeLimitedConn: limitHandshake(conn, dialingGroup), usage: x509.ExtKeyUsageServerAuth,
		getPolicy: func() (*x509.CertPool, func(tls.ConnectionState) error) {
			current := source()
			return current.RootCAs, current.VerifyConnection
		},
	}
	dialed.attachTo(config, config.RootCAs)
	return dialed, config
}

// GetGRPCCredentials returns the argument for grpc.WithTransportCredentials. It accepts only a server with serverRole.
func (source ConfigSource) GetGRPCCredentials(serverRole Role) credentials.TransportCredentials {
	if source == nil {
		return insecure.NewCredentials()
	}
	return grpcClientCredentials{credentials.NewTLS(nil), source, serverRole}
}

type grpcClientCredentials struct {
	credentials.TransportCredentials
	source     ConfigSource
	serverRole Role
}

func (g grpcClientCredentials) ClientHandshake(
	ctx context.Context, address string, conn net.Conn,
) (net.Conn, credentials.AuthInfo, error) {
	conn, config := g.source.prepareClient(conn, address, g.serverRole)
	return credentials.NewTLS(config).ClientHandshake(ctx, address, conn)
}

func (g grpcClientCredentials) Clone() credentials.TransportCredentials { return g }
