package router

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
)

// The delay between the connection attempts to a suspected node is 1/redialDivisor of the time since the suspicion,
// within these bounds and less a random part. The clients of a node that returns therefore do not all dial at once.
const (
	minRedialDelay = timing.ClientRedialDelay
	maxRedialDelay = timing.ClientMaxOutageBackoff
	redialDivisor  = 4
)

// hintTrustDuration is how long a client relies on one node's statement that a suspected node leads.
const hintTrustDuration = 3 * timing.FailoverInterval

// peer holds the connections to one storage node, which open on demand.
type peer struct {
	router        *Router
	node          topology.Node
	clusterID     base.ClusterID
	pool          []atomic.Pointer[connection]
	nextPoolIndex atomic.Uint32
	// suspected is set from a failure until the next handshake or answer. A suspected node gets no requests:
	// the kernel of a paused process would accept them, and their outcome would become unknown.
	suspected atomic.Bool
	// handoverExpiry is not zero while first attempts bypass the node. From that time, on the clock of Router.getTime,
	// a refusal by a successor ends the bypass.
	handoverExpiry atomic.Int64
	backoff        silenceBackoff
	// A node sheds reads and writes separately, so that a flood of reads refuses no write.
	writeThrottle, readThrottle throttle

	// mutex serializes the stores to pool and suspected, and guards the fields below.
	mutex                   sync.Mutex
	dialingCount            int
	suspectedAt, nextRedial time.Duration
	// firstHintAt and lastHintAt delimit the latest series of responses that named the suspected node as a leader.
	firstHintAt, lastHintAt time.Duration
	// closeDoublingCount counts the consecutive connections that were closed for silence.
	closeDoublingCount int
	closed             bool
	// handshakeError is the result of the last handshake.
	handshakeError error
}

func newPeer(router *Router, node topology.Node, clusterID base.ClusterID) *peer {
	return &peer{router: router, node: node, clusterID: clusterID,
		pool: make([]atomic.Pointer[connection], router.options.ConnectionsPerNode)}
}

func (p *peer) getThrottle(call *Call) *throttle {
	if call.Request.Command == nil {
		return &p.readThrottle
	}
	return &p.writeThrottle
}

// shouldRefuse reports whether call exceeds this client's share of the node.
func (p *peer) shouldRefuse(call *Call, now time.Duration) bool {
	isFlooded := call.Request.Command == nil && p.readThrottle.inFlightCount.Load() >= maxInFlightReadCount
	return isFlooded || p.getThrottle(call).shouldRefuse(now)
}

// checkAvailable reports whether the node may get requests. If not, it starts a handshake when one is due.
func (p *peer) checkAvailable() bool {
	if !p.suspected.Load() {
		return true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := 0; index < len(p.pool) && p.dialingCount == 0 && p.router.getTime() >= p.nextRedial; index++ {
		p.openConnection(index)
	}
	return false
}

// checkConnected reports whether a request would be sent without waiting for a handshake. It starts one if necessary.
func (p *peer) checkConnected() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.openConnection(0) != nil && p.dialingCount == 0
}

// observeHint notes a response that names this suspected node as a leader, and reports whether such responses began less
// than hintTrustDuration ago.
func (p *peer) observeHint() (isTrusted bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.router.getTime()
	if p.firstHintAt == 0 || now-p.lastHintAt > 2*timing.FailoverInterval {
		p.firstHintAt = now
	}
	p.lastHintAt = now
	return now-p.firstHintAt < hintTrustDuration
}

// sendCall passes the ownership of call to a connection, or returns false if that has just closed.
func (p *peer) sendCall(call *Call) bool {
	index := 0
	if len(p.pool) > 1 {
		index = int(p.nextPoolIndex.Add(1) % uint32(len(p.pool)))
	}
	target := p.pool[index].Load()
	if target == nil {
		p.mutex.Lock()
		target = p.openConnection(index)
		p.mutex.Unlock()
	}
	return target != nil && target.sendCall(call)
}

// openConnection returns the connection at index, which is nil once the peer is closed. The caller holds mutex.
func (p *peer) openConnection(index int) *connection {
	if p.pool[index].Load() == nil && !p.closed {
		p.dialingCount++
		p.pool[index].Store(startConnection(p, index))
		p.router.armSweep()
	}
	return p.pool[index].Load()
}

// GetHandshakeError returns the cause for which the last connection to node was not established, or nil.
func (r *Router) GetHandshakeError(node base.NodeID) error {
	p := r.table.Load().findPeer(node)
	if p == nil {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.handshakeError
}

// finishDial records the end of a handshake.
func (p *peer) finishDial(err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dialingCount--
	if p.handshakeError = err; err == nil {
		p.suspected.Store(false)
	}
}

// forgetConnection forgets a connection that has ended.
func (p *peer) forgetConnection(index int, suspect, wasSilent bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.closeDoublingCount = min(p.closeDoublingCount+1, maxCloseDoublingCount)
	if !wasSilent {
		p.closeDoublingCount = 0
	}
	if suspect {
		p.suspectLocked()
	}
	p.pool[index].Store(nil)
}

// suspectLocked marks the node as suspected and schedules the next connection attempt. The caller holds mutex.
func (p *peer) suspectLocked() {
	now := p.router.getTime()
	if !p.suspected.Swap(true) {
		p.suspectedAt = now
	}
	delay := min(max((now-p.suspectedAt)/redialDivisor, minRedialDelay), maxRedialDelay)
	p.nextRedial = now + delay - p.router.options.Environment.DrawDuration(delay/4)
}

// suspectSilentNode marks the node as suspected, unless the cause is a handshake that has ended meanwhile.
func (p *peer) suspectSilentNode(isEstablished bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isEstablished || p.dialingCount > 0 {
		p.suspectLocked()
	}
}

func (p *peer) endSuspicion() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.suspected.Store(false)
}

// closePeers ends all connections of peers, which may contain nil. Their Calls are retried.
func closePeers(peers []*peer) {
	for _, p := range peers {
		if p == nil {
			continue
		}
		p.mutex.Lock()
		p.closed = true
		for index := range p.pool {
			if open := p.pool[index].Load(); open != nil {
				open.stream.Abort(ErrClosed)
			}
		}
		p.mutex.Unlock()
	}
}
