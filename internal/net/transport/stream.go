package transport

import (
	"context"
	"fmt"
	"net"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/connlimit"
	"github.com/puvela/twinkv/internal/net/dial"
	"github.com/puvela/twinkv/internal/net/security"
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
// read role. Each connection counts towards limiter from before its handshake.
func ListenStream(self topology.Node, credentials *security.Credentials, limiter *connlimit.Limiter) (net.Listener, error) {
	listener, err := listenTCP(self.Addresses.Stream)
	if err != nil {
		return nil, fmt.Errorf("listen on stream_address: %w", err)
	}
	l := &streamListener{Listener: listener, self: self, credentials: credentials, accepted: make(chan net.Conn)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	go acceptConnections(listener, func(conn *net.TCPConn) {
		blocking, err := dial.NewSocket(conn)
		if err != nil {
			_ = conn.Close()
		} else if admitted, err := limiter.AdmitConnection(l.ctx, blocking); err == nil {
			go l.acceptClient(admitted)
		}
	})
	return l, nil
}

func (l *streamListener) acceptClient(conn net.Conn) {
	stream := conn
	err := dial.RunHandshake(l.ctx, conn, dial.HandshakeTimeout, func() (err error) {
		stream, _, err = answerConnection(conn, l.credentials, security.RoleRead, l.checkPreface)
		return err
	})
	if err == nil {
		select {
		case l.accepted <- stream:
			return
		case <-l.ctx.Done():
		}
	}
	_ = stream.Close()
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
