// Package inputage keeps a server from executing a request that has waited for minutes in a socket or in a paused process.
// Its client may have repeated it elsewhere, and the shard remembers a request ID for only MaxDelay beyond the deduplication window.
//
// A request carries no time. The time since the connection's previous input covers a pause of either process and a
// delay of the network, so input after a longer interval than the maximum age ends the connection.
// Within that age, only the establishment of its connection bounds when a request was sent (GetAge).
package inputage

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"
)

const (
	// MaxAge applies in a forwarder's socket, in its handler, and on the way to the leader.
	MaxAge = 3 * time.Minute
	// MaxDelay is the longest time from the sending of a request to its arrival at the leader.
	MaxDelay = 3 * MaxAge
	// idleMargin is how long before its expiry an idle connection is closed.
	idleMargin = 17 * time.Second
)

// ErrExpired fails every Read that returns after Conn.GetExpiry.
var ErrExpired = errors.New("the input of the connection may exceed the maximum age")

// Conn discards input that may be older than maxAge.
type Conn struct {
	net.Conn
	establishedAt time.Time
	maxAge        time.Duration
	// readAt is the time of the latest input, measured from establishedAt. It does not change after the expiry.
	readAt atomic.Int64
}

// WrapConnection takes a connection from which no request has been read.
func WrapConnection(connection net.Conn, establishedAt time.Time, maxAge time.Duration) *Conn {
	return &Conn{Conn: connection, establishedAt: establishedAt, maxAge: maxAge}
}

func (c *Conn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if size > 0 {
		now := time.Now()
		if now.After(c.GetExpiry()) {
			return 0, ErrExpired
		}
		c.readAt.Store(int64(now.Sub(c.establishedAt)))
	}
	return size, err
}

// GetExpiry returns the time after which no request that has been read may be forwarded.
func (c *Conn) GetExpiry() time.Time {
	return c.establishedAt.Add(time.Duration(c.readAt.Load()) + c.maxAge)
}

// CloseBeforeExpiry closes the connection once it is about to expire, so that an idle client opens another one instead of
// losing its next request. It returns then, or when ctx ends.
func (c *Conn) CloseBeforeExpiry(ctx context.Context) {
	for time.Until(c.GetExpiry()) > idleMargin {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Until(c.GetExpiry()) - idleMargin):
		}
	}
	_ = c.Close()
}

// localAddress leads from a request to its Conn, through the wrappers of TLS, HTTP and gRPC.
type localAddress struct {
	net.Addr
	connection *Conn
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return localAddress{c.Conn.LocalAddr(), c} }

// LimitContext ends the context of a request at the expiry of the Conn whose LocalAddr is address.
func LimitContext(ctx context.Context, address net.Addr) (context.Context, context.CancelFunc) {
	return context.WithDeadline(ctx, address.(localAddress).connection.GetExpiry())
}

// GetEstablishmentTime returns the earliest time at which a request was sent on the Conn whose LocalAddr is address.
func GetEstablishmentTime(address net.Addr) time.Time {
	return address.(localAddress).connection.establishedAt
}

type connectionKey struct{}

// AnnotateContext records, for GetAge, that a request was read from the Conn whose LocalAddr is address.
func AnnotateContext(ctx context.Context, address net.Addr) context.Context {
	return context.WithValue(ctx, connectionKey{}, address.(localAddress).connection)
}

// GetAge returns the longest time since the request of ctx can have been sent, or zero without AnnotateContext.
func GetAge(ctx context.Context) time.Duration {
	if connection, found := ctx.Value(connectionKey{}).(*Conn); found {
		return time.Since(connection.establishedAt)
	}
	return 0
}
