package transport

import (
	"context"
	"fmt"
	"net"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/connlimit"
	"github.com/puvela/twinkv/internal/net/security"
)

// DialStream connects to the stream address of target. self is nil for a client that is not a server.
func DialStream(ctx context.Context, self *topology.Node, target topology.Node, source security.ConfigSource) (net.Conn, error) {
	address := selectAddress(self, &target, target.Addresses.Stream, target.Addresses.CrossSiteStream)
	conn, err := connectTCP(ctx, address)
	if err != nil {
		return nil, err
	}
	preface := Preface{Lane: LaneStream, To: target.ID}
	if self != nil {
		preface.From = self.ID
	}
	var stream net.Conn = conn
	err = runHandshake(ctx, conn, handshakeTimeout, func() (err error) {
		blocking, err := newBlockingSocket(conn)
		if err != nil {
			return err
		}
		stream, err = requestConnection(blocking, preface, source, target.Addresses.Stream)
		return err
	})
	if err != nil {
		_ = stream.Close()
		return nil, fmt.Errorf("stream handshake with %s: %w", address, err)
	}
	return stream, nil
}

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
		blocking, err := newBlockingSocket(conn)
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
	err := runHandshake(l.ctx, conn, handshakeTimeout, func() (err error) {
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

func (l *streamListener) checkPreface(preface Preface) error {
	if preface.Lane != LaneStream {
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
