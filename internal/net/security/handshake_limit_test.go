package security

import (
	"io"
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestHandshakeHoldsItsSlotOnlyWhileItComputes(t *testing.T) {
	for name, release := range map[string]func(*handshakeLimitedConn){
		"blocked read":  func(c *handshakeLimitedConn) { _, _ = c.Read(make([]byte, 1)) },
		"blocked write": func(c *handshakeLimitedConn) { _, _ = c.Write(make([]byte, 1)) },
		"close":         func(c *handshakeLimitedConn) { _ = c.Close() },
		"verification":  (*handshakeLimitedConn).endHandshake,
	} {
		synctest.Test(t, func(t *testing.T) {
			slots, computing := make(chan struct{}, 1), make(chan *handshakeLimitedConn, 2)
			for range cap(computing) {
				local, remote := net.Pipe()
				defer remote.Close()
				go func() {
					conn := &handshakeLimitedConn{Conn: local, slots: slots, ended: make(chan struct{})}
					_, _ = io.CopyN(io.Discard, conn, 1)
					computing <- conn
				}()
				_, err := remote.Write([]byte{1})
				require.NoError(t, err)
			}
			synctest.Wait()
			require.Len(t, computing, 1, name)
			go release(<-computing)
			synctest.Wait()
			require.Len(t, computing, 1, name)
		})
	}
}
