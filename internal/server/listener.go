package server

import (
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/puvela/twinkv/internal/net/connlimit"
	"github.com/puvela/twinkv/internal/net/dial"
	"github.com/puvela/twinkv/internal/net/inputage"
	"github.com/puvela/twinkv/internal/net/resolve"
)

func listenTCP(name, address string, limiter *connlimit.Limiter) (net.Listener, error) {
	listener, err := resolve.Default.Listen(address)
	if err != nil {
		return nil, fmt.Errorf("listen on %s: %w", name, err)
	}
	if err := setUserTimeout(listener); err != nil {
		return nil, errors.Join(fmt.Errorf("set TCP_USER_TIMEOUT on %s: %w", name, err), listener.Close())
	}
	return limiter.WrapListener(socketListener{listener, inputage.MaxAge}), nil
}

// socketListener returns each connection as a dial.Socket, whose reads and writes do not involve the Go scheduler,
// within an inputage.Conn.
type socketListener struct {
	*net.TCPListener
	maxInputAge time.Duration
}

// Accept drops a connection that fails its setup, because an error would end the server.
func (l socketListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		if wrapped, err := l.wrapConnection(conn); err == nil {
			return wrapped, nil
		}
		_ = conn.Close()
	}
}

func (l socketListener) wrapConnection(conn *net.TCPConn) (net.Conn, error) {
	socket, err := dial.NewSocket(conn)
	if err != nil {
		return nil, err
	}
	establishedAt, err := getEstablishmentTime(conn)
	if err != nil {
		return nil, err
	}
	return inputage.WrapConnection(socket, establishedAt, l.maxInputAge), nil
}

// setUserTimeout closes each connection of listener whose data stays unacknowledged for transferTimeout. gRPC does that only for a
// connection that is not wrapped. An accepted connection inherits the option.
func setUserTimeout(listener *net.TCPListener) error {
	raw, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	controlError := raw.Control(func(fd uintptr) {
		err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(transferTimeout.Milliseconds()))
	})
	return errors.Join(controlError, err)
}

// getEstablishmentTime returns when conn entered the accept queue. Linux measures tcpi_last_data_sent from then until
// the first write.
func getEstablishmentTime(conn *net.TCPConn) (time.Time, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return time.Time{}, err
	}
	var info *unix.TCPInfo
	now := time.Now()
	controlError := raw.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
	if err := errors.Join(controlError, err); err != nil {
		return time.Time{}, err
	}
	return now.Add(-time.Duration(info.Last_data_sent) * time.Millisecond), nil
}
