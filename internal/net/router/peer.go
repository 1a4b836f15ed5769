package router

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// redialDelay separates the connection attempts to a suspected node.
const redialDelay = 50 * time.Millisecond

// peer holds the connections to one storage node, which open on demand.
type peer struct {
	router    *Router
	node      topology.Node
	clusterID base.ClusterID
	slots     []atomic.Pointer[connection]
	nextSlot  atomic.Uint32
	// suspected is set from a failure until the next handshake. A suspected node gets no requests: the
	// kernel of a paused process would accept them, and their outcome would become unknown.
	suspected atomic.Bool
	throttle  throttle

	// mutex serializes the stores to slots and suspected, and guards the fields below.
	mutex        sync.Mutex
	dialingCount int
	nextRedial   time.Duration
	// dialDoublingCount counts the consecutive handshakes that timed out, up to maxDialDoublingCount.
	dialDoublingCount int
	closed            bool
}

func newPeer(router *Router, node topology.Node, clusterID base.ClusterID) *peer {
	return &peer{router: router, node: node, clusterID: clusterID,
		slots: make([]atomic.Pointer[connection], router.options.ConnectionsPerNode)}
}

// checkAvailable reports whether the node may get requests. If not, it starts a handshake when one is due.
func (p *peer) checkAvailable() bool {
	if !p.suspected.Load() {
		return true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := 0; index < len(p.slots) && p.dialingCount == 0 && p.router.getTime() >= p.nextRedial; index++ {
		p.openSlot(index)
	}
	return false
}

// sendCall passes the ownership of call to a connection, or returns false if that has just closed.
func (p *peer) sendCall(call *Call) bool {
	index := 0
	if len(p.slots) > 1 {
		index = int(p.nextSlot.Add(1) % uint32(len(p.slots)))
	}
	target := p.slots[index].Load()
	if target == nil {
		p.mutex.Lock()
		target = p.openSlot(index)
		p.mutex.Unlock()
	}
	return target != nil && target.sendCall(call)
}

// openSlot returns the slot's connection, which is nil once the peer is closed. The caller holds mutex.
func (p *peer) openSlot(index int) *connection {
	if p.slots[index].Load() == nil && !p.closed {
		p.dialingCount++
		p.slots[index].Store(startConnection(p, index))
		p.router.armSweep()
	}
	return p.slots[index].Load()
}

// finishDial records the end of a handshake.
func (p *peer) finishDial(succeeded, timedOut bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dialingCount--
	if timedOut {
		p.dialDoublingCount = min(p.dialDoublingCount+1, maxDialDoublingCount)
	} else {
		p.dialDoublingCount = 0
	}
	if succeeded {
		p.suspected.Store(false)
	}
}

// clearSlot forgets a connection that has ended.
func (p *peer) clearSlot(index int, suspect bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if suspect {
		p.suspected.Store(true)
		p.nextRedial = p.router.getTime() + redialDelay
	}
	p.slots[index].Store(nil)
}

// closePeers ends all connections of peers, which may contain nil. Their Calls are retried.
func closePeers(peers []*peer) {
	for _, p := range peers {
		if p == nil {
			continue
		}
		p.mutex.Lock()
		p.closed = true
		for index := range p.slots {
			if open := p.slots[index].Load(); open != nil {
				open.stream.Abort(ErrClosed)
			}
		}
		p.mutex.Unlock()
	}
}
