package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/credentials"
)

// recheckInterval bounds how long a connection outlasts the validity of its certificate.
const recheckInterval = 2 * time.Second

// NewServerConn returns the server side of a mutual TLS connection, before its handshake.
func (c *Credentials) NewServerConn(conn net.Conn) *tls.Conn {
	return tls.Server(c.prepareServer(conn))
}

func (c *Credentials) prepareServer(conn net.Conn) (net.Conn, *tls.Config) {
	current := c.getMaterial()
	accepted := &acceptedConn{Conn: conn, owner: c, checkedRoots: current.roots}
	config := current.makeConfig()
	config.ClientAuth, config.ClientCAs = tls.RequireAndVerifyClientCert, current.roots
	config.SessionTicketsDisabled = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		identity, err := Caller{&state}.getIdentity()
		if err != nil {
			return err
		}
		if identity.ClusterName != current.identity.ClusterName {
			return fmt.Errorf("certificate name=%q belongs to cluster=%q", identity.Name, identity.ClusterName)
		}
		accepted.chain = state.VerifiedChains[0]
		c.watchConnection(accepted)
		return nil
	}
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
	return l.credentials.NewServerConn(conn), nil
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
	conn, config := g.credentials.prepareServer(conn)
	return credentials.NewTLS(config).ServerHandshake(conn)
}

func (g grpcCredentials) Clone() credentials.TransportCredentials { return g }

// acceptedConn is the transport beneath a server's TLS connection.
type acceptedConn struct {
	net.Conn
	owner *Credentials
	chain []*x509.Certificate
	// checkedRoots is what chain was last verified against.
	checkedRoots *x509.CertPool
	isClosed     bool // Guarded by the mutex of owner.accepted.
}

// connectionSet holds the open connections that a server has authenticated.
type connectionSet struct {
	mutex       sync.Mutex
	connections map[*acceptedConn]struct{} // Nil while no recheck is scheduled.
}

func (c *Credentials) watchConnection(conn *acceptedConn) {
	c.accepted.mutex.Lock()
	defer c.accepted.mutex.Unlock()
	if conn.isClosed {
		return
	}
	if c.accepted.connections == nil {
		c.accepted.connections = map[*acceptedConn]struct{}{}
		time.AfterFunc(recheckInterval, c.recheckConnections)
	}
	c.accepted.connections[conn] = struct{}{}
}

func (a *acceptedConn) Close() error {
	set := &a.owner.accepted
	set.mutex.Lock()
	a.isClosed = true
	delete(set.connections, a)
	set.mutex.Unlock()
	return a.Conn.Close()
}

// recheckConnections closes the connections that a new handshake would refuse.
func (c *Credentials) recheckConnections() {
	c.accepted.mutex.Lock()
	connections := slices.Collect(maps.Keys(c.accepted.connections))
	if len(connections) == 0 {
		c.accepted.connections = nil
	}
	c.accepted.mutex.Unlock()
	if len(connections) == 0 {
		return
	}
	roots, now := c.getMaterial().roots, time.Now()
	for _, conn := range connections {
		hasExpired := slices.ContainsFunc(conn.chain, func(certificate *x509.Certificate) bool { return now.After(certificate.NotAfter) })
		if !hasExpired && conn.checkedRoots == roots {
			continue
		}
		conn.checkedRoots = roots
		if err := verifyChain(conn.chain, roots); err != nil {
			c.logger.Info("closing a connection whose certificate is no longer valid", "name", conn.chain[0].Subject.CommonName, "error", err)
			_ = conn.Close()
		}
	}
	time.AfterFunc(recheckInterval, c.recheckConnections)
}
