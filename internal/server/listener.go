package server

import (
	"errors"
	"fmt"
	"net"

	"github.com/puvela/twinkv/internal/net/connlimit"
	"github.com/puvela/twinkv/internal/net/dial"
)

func listenTCP(name, address string, limiter *connlimit.Limiter) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen on %s: %w", name, err)
	}
	return limiter.WrapListener(socketListener{listener.(*net.TCPListener)}), nil
}

// socketListener returns each connection as a dial.Socket, whose reads and writes do not involve the Go scheduler.
type socketListener struct{ *net.TCPListener }

func (l socketListener) Accept() (net.Conn, error) {
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	socket, err := dial.NewSocket(conn)
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return socket, nil
}
