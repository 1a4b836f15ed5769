// Package connlimit bounds the number of accepted connections, without letting idle ones exclude new ones.
//
// Below the limit no connection is closed. At the limit, a new connection replaces an idle one, and waits while there
// is none.
package connlimit

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minIdleDuration without a received byte makes a connection idle. A Go client that awaits an answer pings
	// several times in that interval.
	minIdleDuration = time.Second
	// While more than 1/maxUnusedDivisor of the connections have never sent a byte, the oldest of those is replaced at
	// once. So a burst of them neither displaces connections in use nor delays the clients behind it.
	maxUnusedDivisor = 4
	// retryInterval is how often a waiting connection looks for an idle one.
	retryInterval = 10 * time.Millisecond
)

// Limiter is safe for concurrent use. Several listeners may share one.
type Limiter struct {
	maxCount      int
	createdAt     time.Time
	evictionCount atomic.Uint64

	mutex       sync.Mutex // Guards connections.
	connections map[*Conn]struct{}
}

// New returns a Limiter for maxCount connections.
func New(maxCount int) *Limiter {
	return &Limiter{maxCount: maxCount, createdAt: time.Now(), connections: map[*Conn]struct{}{}}
}

// Conn is a connection that counts towards a limit until Close or Release.
type Conn struct {
	net.Conn
	limiter *Limiter
	// acceptedAt and receivedAt are measured from limiter.createdAt. receivedAt is zero before the first byte.
	acceptedAt time.Duration
	receivedAt atomic.Int64
}

// AdmitConnection counts conn towards the limit, and waits until that is possible. If ctx ends first, it closes conn.
// The caller must accept no other connection meanwhile.
func (l *Limiter) AdmitConnection(ctx context.Context, conn net.Conn) (*Conn, error) {
	admitted := &Conn{Conn: conn, limiter: l}
	for !l.tryAdd(admitted) {
		if evicted := l.findEvictable(); evicted != nil {
			l.evictionCount.Add(1)
			_ = evicted.Close()
			continue
		}
		select {
		case <-ctx.Done():
			_ = conn.Close()
			return nil, net.ErrClosed
		case <-time.After(retryInterval):
		}
	}
	return admitted, nil
}

// GetEvictionCount returns the number of connections that were closed to admit another.
func (l *Limiter) GetEvictionCount() uint64 { return l.evictionCount.Load() }

func (l *Limiter) tryAdd(conn *Conn) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.connections) >= l.maxCount {
		return false
	}
	conn.acceptedAt = time.Since(l.createdAt)
	l.connections[conn] = struct{}{}
	return true
}

// findEvictable returns the connection to replace, or nil if all are in use.
func (l *Limiter) findEvictable() *Conn {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var oldestUnused, longestIdle *Conn
	unusedCount, idleSince := 0, time.Since(l.createdAt)-minIdleDuration
	for conn := range l.connections {
		receivedAt := time.Duration(conn.receivedAt.Load())
		if activeAt := max(conn.acceptedAt, receivedAt); activeAt <= idleSince {
			longestIdle, idleSince = conn, activeAt
		}
		if receivedAt != 0 {
			continue
		}
		unusedCount++
		if oldestUnused == nil || conn.acceptedAt < oldestUnused.acceptedAt {
			oldestUnused = conn
		}
	}
	if unusedCount > l.maxCount/maxUnusedDivisor {
		return oldestUnused
	}
	return longestIdle
}

func (c *Conn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if size > 0 {
		c.receivedAt.Store(int64(max(time.Since(c.limiter.createdAt), 1)))
	}
	return size, err
}

// Release leaves the connection open, but ends its part in the limit: it is neither counted nor replaced.
func (c *Conn) Release() {
	c.limiter.mutex.Lock()
	defer c.limiter.mutex.Unlock()
	delete(c.limiter.connections, c)
}

// Close frees the descriptor before it makes room for another connection.
func (c *Conn) Close() error {
	defer c.Release()
	return c.Conn.Close()
}

// WrapListener returns a listener whose connections count towards the limit.
func (l *Limiter) WrapListener(listener net.Listener) net.Listener {
	ctx, cancel := context.WithCancel(context.Background())
	return &limitedListener{Listener: listener, limiter: l, ctx: ctx, cancel: cancel}
}

type limitedListener struct {
	net.Listener
	limiter *Limiter
	ctx     context.Context
	cancel  context.CancelFunc
}

func (l *limitedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	admitted, err := l.limiter.AdmitConnection(l.ctx, conn)
	if err != nil {
		return nil, err
	}
	return admitted, nil
}

func (l *limitedListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}
