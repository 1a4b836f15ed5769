package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"

	"google.golang.org/grpc/credentials"
)

// NewServerConn returns the server side of a mutual TLS connection, before its handshake.
func (c *Credentials) NewServerConn(conn net.Conn) *tls.Conn {
	return tls.Server(c.prepareServer(conn, false))
}

// prepareServer takes isDelayable for the listeners that DelayClients covers.
func (c *Credentials) prepareServer(conn net.Conn, isDelayable bool) (net.Conn, *tls.Config) {
	current := c.getMaterial()
	config := current.makeConfig()
	config.ClientAuth, config.ClientCAs = tls.RequireAndVerifyClientCert, current.roots
	config.WrapSession = current.resumption.ticketKeys.EncryptTicket
	config.UnwrapSession = current.resumption.ticketKeys.DecryptTicket
	var identity Identity
	checkRevocation := func(state tls.ConnectionState) error {
		if err := c.checkRevocation(identity, state.PeerCertificates, conn.RemoteAddr()); err != nil {
			return err
		}
		c.clients.recordConnection(identity.Name)
		return nil
	}
	config.VerifyConnection = func(state tls.ConnectionState) (err error) {
		if identity, err = (Caller{&state}).GetIdentity(); err != nil {
			return err
		}
		if identity.ClusterName != current.identity.ClusterName {
			return fmt.Errorf("certificate name=%q belongs to cluster=%q", identity.Name, identity.ClusterName)
		}
		if isDelayable {
			c.waitForRevocations(identity.Role)
		}
		if err := checkRevocation(state); err != nil {
			return err
		}
		c.clients.recordHandshake(identity, state.VerifiedChains[0])
		return nil
	}
	accepted := &revalidatedConn{
		handshakeLimitedConn: limitHandshake(conn, conn.LocalAddr().String()), usage: x509.ExtKeyUsageClientAuth,
		getPolicy: func() (*x509.CertPool, func(tls.ConnectionState) error) {
			return c.getMaterial().roots, checkRevocation
		},
		onInvalid: func(name string, err error) {
			c.logger.Info("closing a connection whose certificate is no longer valid", "name", name, "error", err)
		},
	}
	accepted.attachTo(config, current.roots)
	return accepted, config
}

// WrapListener returns listener itself for nil Credentials.
func (c *Credentials) WrapListener(listener net.Listener) net.Listener {
	if c == nil {
		return listener
	}
	return tlsListener{listener, c}
}

type tlsListener struct {
	net.Listener
	credentials *Credentials
}

func (l tlsListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return tls.Server(l.credentials.prepareServer(conn, true)), nil
}

// GetGRPCCredentials returns the argument for grpc.Creds, which is nil for nil Credentials.
func (c *Credentials) GetGRPCCredentials() credentials.TransportCredentials {
	if c == nil {
		return nil
	}
	return grpcCredentials{credentials.NewTLS(nil), c}
}

type grpcCredentials struct {
	credentials.TransportCredentials
	credentials *Credentials
}

func (g grpcCredentials) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, config := g.credentials.prepareServer(conn, true)
	return credentials.NewTLS(config).ServerHandshake(conn)
}

func (g grpcCredentials) Clone() credentials.TransportCredentials { return g }
