package dial

import (
	"context"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// listenWithFullQueue returns a listener whose kernel drops every SYN until the first Accept.
func listenWithFullQueue(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	raw, err := listener.(*net.TCPListener).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(fd uintptr) { require.NoError(t, syscall.Listen(int(fd), 0)) }))
	queued, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = queued.Close() })
	return listener
}

func TestResetEndsBackoff(t *testing.T) {
	listener, reset, result := listenWithFullQueue(t), make(chan struct{}), make(chan error, 1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	go func() {
		conn, err := connectRepeatedly(ctx, listener.Addr().String(), reset, func(time.Duration) time.Duration { return time.Hour })
		if err == nil {
			err = conn.Close()
		}
		result <- err
	}()
	time.Sleep(2 * connectTimeout)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.Empty(t, result, "the first attempt must time out")
	reset <- struct{}{}
	require.NoError(t, <-result)
}

func TestSilentAndRefusingAddressesOfHostAreSkipped(t *testing.T) {
	silent, refusing := listenWithFullQueue(t), listenWithFullQueue(t)
	require.NoError(t, refusing.Close())
	working, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer working.Close()
	conn, err := connectAny(t.Context(), []string{silent.Addr().String(), refusing.Addr().String(), working.Addr().String()})
	require.NoError(t, err)
	defer conn.Close()
	require.Equal(t, working.Addr().String(), conn.RemoteAddr().String())
	_, err = connectAny(t.Context(), []string{refusing.Addr().String(), refusing.Addr().String()})
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
}
