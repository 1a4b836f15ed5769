package security

import (
	"net"
	"runtime"
	"sync"
	"sync/atomic"
)

// dialingGroup is the key of handshakeSlots for all outgoing connections.
const dialingGroup = ""

// handshakeSlots maps dialingGroup, and each listening address, to a buffered channel. They are separate so that
// the handshake of a peer never waits behind those of clients.
var handshakeSlots sync.Map

// handshakeLimitedConn is the transport beneath a TLS connection. It lets at most half of the processors compute
// handshakes of one group. Thousands of runnable handshakes would delay every other goroutine by seconds, and the
// resulting timeouts would cause more connections.
//
// A handshake holds its slot from the end of a read until its next read or write, so a slow remote side holds none.
type handshakeLimitedConn struct {
	net.Conn
	slots               chan struct{}
	holdsSlot, hasEnded atomic.Bool
	// ended is closed when hasEnded is set.
	ended chan struct{}
}

func limitHandshake(conn net.Conn, group string) *handshakeLimitedConn {
	slots, _ := handshakeSlots.LoadOrStore(group, make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1)))
	return &handshakeLimitedConn{Conn: conn, slots: slots.(chan struct{}), ended: make(chan struct{})}
}

func (c *handshakeLimitedConn) Read(buffer []byte) (int, error) {
	c.releaseSlot()
	size, err := c.Conn.Read(buffer)
	if err != nil || c.hasEnded.Load() {
		return size, err
	}
	select {
	case c.slots <- struct{}{}:
		c.holdsSlot.Store(true)
	case <-c.ended:
	}
	if c.hasEnded.Load() { // Close ran during the wait.
		c.releaseSlot()
		return 0, net.ErrClosed
	}
	return size, nil
}

func (c *handshakeLimitedConn) Write(data []byte) (int, error) {
	c.releaseSlot()
	return c.Conn.Write(data)
}

func (c *handshakeLimitedConn) Close() error {
	c.endHandshake()
	return c.Conn.Close()
}

// endHandshake exempts all later reads from the limit.
func (c *handshakeLimitedConn) endHandshake() {
	if !c.hasEnded.Swap(true) {
		close(c.ended)
	}
	c.releaseSlot()
}

func (c *handshakeLimitedConn) releaseSlot() {
	if c.holdsSlot.Load() && c.holdsSlot.Swap(false) {
		<-c.slots
	}
}
