package server

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/net/inputage"
	"github.com/puvela/twinkv/internal/periodic"
)

const (
	tokenPollInterval = 200 * time.Millisecond
	// minDrainedIdleTime spares a busy HTTP connection, whose next request may be on its way. Its response ends the connection.
	minDrainedIdleTime = time.Second
)

// connectionDrainer moves the callers to new connections after a recovery.
//
// TCP can deliver a call long after its caller has given up, and after a recovery has dropped the rejection of its retry. A write
// without a recovery token is therefore as old as its connection (inputage.GetAge), and a shard refuses it if that precedes the
// recovery. The zero value is ready, and safe for concurrent use.
type connectionDrainer struct {
	token atomic.Uint64
	// drainedAt is when token last rose, or nil.
	drainedAt atomic.Pointer[time.Time]

	mutex           sync.Mutex // Guards the fields below.
	httpIdleSince   map[net.Conn]time.Time
	grpcConnections map[*meteredConnection]struct{}
}

// pollToken returns when ctx ends.
func (d *connectionDrainer) pollToken(ctx context.Context, clients clientSource) {
	for periodic.WaitForInterval(ctx, tokenPollInterval) == nil {
		d.checkToken(clients)
	}
}

// checkToken drains the existing connections if the client of clients has learned of a recovery.
func (d *connectionDrainer) checkToken(clients clientSource) {
	embedded, err := clients.getClient(false)
	if err != nil {
		return
	}
	token := embedded.GetRecoveryToken()
	if token <= max(d.token.Load(), uint64(recoverytoken.First+recoverytoken.ComputeOffset(base.ClusterID(embedded.GetClusterID())))) {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	d.drainedAt.Store(&now)
	d.token.Store(token)
	// Both calls can block, and the second one takes the mutex.
	for connection := range d.grpcConnections {
		go connection.sendGoAway()
	}
	for connection, idleSince := range d.httpIdleSince {
		if now.Sub(idleSince) >= minDrainedIdleTime {
			go func() { _ = connection.Close() }()
		}
	}
}

// isDrained reports whether the connection whose LocalAddr is address precedes the last known recovery.
func (d *connectionDrainer) isDrained(address net.Addr) bool {
	drainedAt := d.drainedAt.Load()
	return drainedAt != nil && inputage.GetEstablishmentTime(address).Before(*drainedAt)
}

// trackHTTPState is an http.Server.ConnState.
func (d *connectionDrainer) trackHTTPState(connection net.Conn, state http.ConnState) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if state != http.StateIdle {
		delete(d.httpIdleSince, connection)
		return
	}
	if d.httpIdleSince == nil {
		d.httpIdleSince = map[net.Conn]time.Time{}
	}
	d.httpIdleSince[connection] = time.Now()
}

// trackGRPCConnection returns the function that must follow the end of connection.
func (d *connectionDrainer) trackGRPCConnection(connection *meteredConnection) (untrack func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.grpcConnections == nil {
		d.grpcConnections = map[*meteredConnection]struct{}{}
	}
	d.grpcConnections[connection] = struct{}{}
	return func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		delete(d.grpcConnections, connection)
	}
}

// sendGoAway asks the client to start its further calls on another connection. The gRPC library can do that only for all
// connections of a server. If the library's output ends within a frame, the next Write sends the request.
func (c *meteredConnection) sendGoAway() {
	if !c.isDraining.Swap(true) {
		c.writeMutex.Lock()
		defer c.writeMutex.Unlock()
		c.needsGoAway = true
		c.flushGoAway()
	}
}

// flushGoAway requires writeMutex.
func (c *meteredConnection) flushGoAway() {
	if !c.needsGoAway || c.writeCount == 0 || !c.streams.sent.allowsNextFrame() { // The first frame must be the server's settings.
		return
	}
	c.needsGoAway = false
	err := c.SetWriteDeadline(time.Now().Add(writeTimeout))
	if err == nil {
		_, err = c.Conn.Write(http2GoAwayFrame)
	}
	if err != nil {
		_ = c.Close()
	}
}
