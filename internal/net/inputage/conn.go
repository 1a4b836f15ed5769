// Package inputage keeps a server from executing a request that has waited for minutes in a socket or in a paused process.
// Its client may have repeated it elsewhere, and the shard remembers a request ID for only MaxDelay beyond the deduplication window.
//
// A request carries no time. The time since the connection's previous input covers a pause of either process and a
// delay of the network, so input after a longer interval than the maximum age ends the connection.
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
	// backlogInterval is how long Read must block after a silence before the input counts as sent after it.
	backlogInterval = 100 * time.Millisecond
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
	// writtenAt is the start of the latest Write, on the same scale.
	writtenAt atomic.Int64
	// sentAfter is a lower bound of the time at which the latest input was sent, if the client awaits each response.
	sentAfter atomic.Int64
	// blockedDuration is the time spent in Read since the last silence or change of sentAfter. It belongs to the caller of Read.
	blockedDuration time.Duration
}

// WrapConnection takes a connection from which no request has been read.
func WrapConnection(connection net.Conn, establishedAt time.Time, maxAge time.Duration) *Conn {
	return &Conn{Conn: connection, establishedAt: establishedAt, maxAge: maxAge}
}

func (c *Conn) Read(buffer []byte) (int, error) {
	startedAt := time.Now()
	size, err := c.Conn.Read(buffer)
	now := time.Now()
	c.blockedDuration += now.Sub(startedAt)
	if size > 0 {
		if now.After(c.GetExpiry()) {
			return 0, ErrExpired
		}
		elapsed := now.Sub(c.establishedAt)
		if previous := c.readAt.Swap(int64(elapsed)); c.blockedDuration >= backlogInterval {
			c.sentAfter.Store(min(previous, c.writtenAt.Load())) // The previous input can be a part of the same request.
			c.blockedDuration = 0
		} else if elapsed-time.Duration(previous) >= backlogInterval {
			c.blockedDuration = 0 // The process may have been paused between two calls of Read.
		}
	}
	return size, err
}

func (c *Conn) Write(buffer []byte) (int, error) {
	c.writtenAt.Store(int64(time.Since(c.establishedAt)))
	return c.Conn.Write(buffer)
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

type sentAfterKey struct{}

// LimitContext ends the context of a request at the expiry of the Conn whose LocalAddr is address, and records its age for GetAge.
func LimitContext(ctx context.Context, address net.Addr) (context.Context, context.CancelFunc) {
	return LimitMultiplexedContext(ctx, address, time.Now())
}

// LimitMultiplexedContext is LimitContext for a connection with concurrent requests, whose protocol must bound the time
// at which each was sent. A zero sentAfter stands for the establishment of the connection. The earlier of sentAfter and
// the Conn's own bound applies, because a client can send an acknowledgment ahead of requests that wait behind a full socket.
func LimitMultiplexedContext(ctx context.Context, address net.Addr, sentAfter time.Time) (context.Context, context.CancelFunc) {
	c := address.(localAddress).connection
	sentAfter = c.establishedAt.Add(min(max(sentAfter.Sub(c.establishedAt), 0), time.Duration(c.sentAfter.Load())))
	return context.WithDeadline(context.WithValue(ctx, sentAfterKey{}, sentAfter), c.GetExpiry())
}

// GetAge returns an upper bound of the time since the request of ctx was sent, or zero without LimitContext.
func GetAge(ctx context.Context) time.Duration {
	if sentAfter, found := ctx.Value(sentAfterKey{}).(time.Time); found {
		return time.Since(sentAfter)
	}
	return 0
}
