package server

import (
	"log/slog"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAcceptedConnectionInheritsUserTimeout(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	require.NoError(t, setUserTimeout(listener))
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	accepted, err := listener.AcceptTCP()
	require.NoError(t, err)
	defer accepted.Close()
	file, err := accepted.File()
	require.NoError(t, err)
	defer file.Close()
	timeout, err := unix.GetsockoptInt(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
	require.NoError(t, err)
	require.EqualValues(t, transferTimeout.Milliseconds(), timeout)
}

func TestOnlyFailedListenerIsReported(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	var failures []error
	server := newHTTPServer(http.NotFoundHandler(), slog.New(slog.DiscardHandler), nil)
	for range 2 {
		reportServeError("http_address", server.Serve(listener), func(err error) { failures = append(failures, err) })
		require.NoError(t, server.Close())
	}
	require.Len(t, failures, 1)
	require.ErrorIs(t, failures[0], net.ErrClosed)
}
