package transport

import (
	"context"
	"fmt"
	"net"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/connlimit"
	"github.com/puvela/twinkv/internal/net/dial"
	"github.com/puvela/twinkv/internal/net/poller"
	"github.com/puvela/twinkv/internal/net/resolve"
	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/internal/net/stream"
)

type streamListener struct {
	net.Listener
	self        topology.Node
	credentials *security.Credentials
	ctx         context.Context
	cancel      context.CancelFunc
	accepted    chan net.Conn
}

// ListenStream listens at the stream address of self. Accept returns only connections whose
// handshake has succeeded, so a slow client delays no other. With credentials, each has at least the
// read role. Each connection counts towards limiter from before its handshake, and is a stream.PolledConnection
// of sockets.
func ListenStream(
	self topology.Node, credentials *security.Credentials, limiter *connlimit.Limiter, sockets *poller.Poller,
) (net.Listener, error) {
	listener, err := resolve.Default.Listen(self.Addresses.Stream)
	if err != nil {
		return nil, fmt.Errorf("listen on stream_address: %w", err)
	}
	l := &streamListener{Listener: listener, self: self, credentials: credentials, accepted: make(chan net.Conn)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	go acceptConnections(listener, func(conn *net.TCPConn) {
		socket := sockets.NewSocket(conn)
		if admitted, err := limiter.AdmitConnection(l.ctx, socket); err == nil {
			go l.acceptClient(socket, admitted)
		}
	})
	return l, nil
}

// acceptClient runs the handshake on conn, which wraps socket.
func (l *streamListener) acceptClient(socket *poller.Socket, conn net.Conn) {
	established := conn
	err := dial.RunHandshake(l.ctx, conn, dial.HandshakeTimeout, func() (err error) {
		established, _, err = answerConnection(conn, l.credentials, security.RoleRead, l.checkPreface)
		return err
	})
	if err == nil {
		select {
		case l.accepted <- stream.PolledConnection{Conn: established, Socket: socket}:
			return
		case <-l.ctx.Done():
		}
	}
	_ = established.Close()
}

func (l *streamListener) checkPreface(preface dial.Preface) error {
	if preface.Lane != dial.LaneStream {
		return fmt.Errorf("%s is a stream_address, not a peer_address", l.self.Addresses.Stream)
	}
	if preface.To != l.self.ID {
		return fmt.Errorf("the connection is for node ID=%d, and this is node ID=%d", preface.To, l.self.ID)
	}
	return nil
}

func (l *streamListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.accepted:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *streamListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}
