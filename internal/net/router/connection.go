package router

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/timing"
)

// Silence is counted in sweeps, not in elapsed time, so a pause of this process condemns no node.
const (
	sweepInterval         = timing.ClientSweepInterval
	pingSweepCount        = int(timing.ClientPingAfter / sweepInterval)
	fastFailureSweepCount = int(timing.ClientFastSilenceTimeout / sweepInterval)
	failureSweepCount     = int(timing.ClientSilenceTimeout / sweepInterval)
	// A silent connection loses its Calls early, but stays open until closeSweepCount. If the node is only busy, the
	// handshakes of thousands of new connections would keep it so. Each such closure doubles the limit, up to 5.2 s.
	closeSweepCount       = 2 * failureSweepCount
	maxCloseDoublingCount = 2

	noDeadline time.Duration = math.MaxInt64
)

var errSilent = errors.New("no answer to a ping or a handshake")

// connection owns the Calls whose attempts are on one stream connection.
type connection struct {
	peer *peer
	// poolIndex is the index in peer.pool.
	poolIndex int
	stream    Connection
	// isEstablished is set once requests may have left. HandleHandshake sets it while it holds mutex, and sends the
	// Calls that have waited.
	isEstablished bool

	mutex   sync.Mutex
	calls   map[uint64]*Call // By tag. Nil once the connection has ended.
	lastTag uint64
	// earliestDeadline is a lower bound for calls.
	earliestDeadline time.Duration
	// unansweredCount includes the handshake and the attempts of expired Calls.
	unansweredCount    int
	silentSweepCount   int
	closeDoublingCount int
	// isEvacuated is set from the loss of the Calls until the next sign of liveness.
	isEvacuated bool
	redirects   redirectBacklog
	// handshakeTimer ends a handshake that has lost its Calls. It replaces the sweeps, which in a process with thousands of
	// clients would take the CPU from the handshakes.
	handshakeTimer Timer
}

// startConnection requires that the caller holds the mutex of owner.
func startConnection(owner *peer, poolIndex int) *connection {
	c := &connection{peer: owner, poolIndex: poolIndex,
		calls: map[uint64]*Call{}, earliestDeadline: noDeadline, unansweredCount: 1, closeDoublingCount: owner.closeDoublingCount}
	// HandleHandshake, the first event, waits for the mutex of owner, so no event precedes this assignment.
	c.stream = owner.router.options.Environment.OpenConnection(owner.node, owner.clusterID, c)
	return c
}

// HandleHandshake implements ConnectionHandler.
func (c *connection) HandleHandshake(err error) {
	c.peer.finishDial(err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.handshakeTimer != nil {
		c.handshakeTimer.Stop()
		c.handshakeTimer = nil
	}
	if err != nil {
		return
	}
	c.isEstablished = true
	c.unansweredCount = len(c.calls)
	c.closeDoublingCount = 0
	if c.silentSweepCount >= fastFailureSweepCount { // The next handshake would be slow too.
		c.closeDoublingCount = maxCloseDoublingCount
	}
	c.silentSweepCount, c.isEvacuated = 0, false
	now := c.peer.router.getTime()
	for _, tag := range slices.Sorted(maps.Keys(c.calls)) {
		if now >= c.calls[tag].deadline { // The next sweep ends it.
			c.unansweredCount--
			continue
		}
		request := c.calls[tag].Request
		request.Tag, request.Timeout = tag, c.calls[tag].deadline-now
		c.stream.SendRequest(request)
	}
}

func (c *connection) abortHandshake() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isEstablished && c.calls != nil {
		c.stream.Abort(errSilent)
	}
}

// HandleClose implements ConnectionHandler.
func (c *connection) HandleClose(err error) {
	c.mutex.Lock()
	calls := c.calls
	c.calls = nil
	suspect := c.unansweredCount > 0
	c.mutex.Unlock()
	c.peer.forgetConnection(c.poolIndex, suspect, errors.Is(err, errSilent))
	c.retryCalls(calls, c.isEstablished, err)
}

// retryCalls retries calls, which the connection no longer owns, in submission order.
func (c *connection) retryCalls(calls map[uint64]*Call, mayBeAppended bool, err error) {
	cause := fmt.Errorf("node=%s: %w", c.peer.node.Name, err)
	for _, tag := range slices.Sorted(maps.Keys(calls)) {
		c.peer.getThrottle(calls[tag]).inFlightCount.Add(-1)
		calls[tag].endAttempt(mayBeAppended)
		c.peer.router.retryCall(calls[tag], c.peer.node.ID, 0, cause)
	}
}

func (c *connection) sendCall(call *Call) bool {
	c.mutex.Lock()
	if c.calls == nil {
		c.mutex.Unlock()
		return false
	}
	if c.unansweredCount == 0 {
		c.silentSweepCount = 0
	}
	c.unansweredCount++
	c.peer.getThrottle(call).inFlightCount.Add(1)
	c.lastTag++
	c.calls[c.lastTag] = call
	if call.Node != 0 {
		call.nodeAttempt.Store(&attemptID{c, c.lastTag})
	}
	c.earliestDeadline = min(c.earliestDeadline, call.deadline)
	request := call.Request // Another goroutine may own call once mutex is released.
	request.Tag = c.lastTag
	isEstablished := c.isEstablished
	c.mutex.Unlock()
	if isEstablished {
		c.stream.SendRequest(request)
	}
	c.peer.router.armSweep()
	return true
}

// cancelScan asks the node to end the attempt with scanTag. The node answers both, and no Call awaits the second answer.
func (c *connection) cancelScan(scanTag uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isEstablished && c.calls[scanTag] != nil {
		c.unansweredCount++
		c.lastTag++
		c.stream.SendRequest(command.Request{Tag: c.lastTag, Query: command.MakeScanCancellation(scanTag)})
	}
}

// Respond implements command.Responder.
func (c *connection) Respond(tag uint64, response *command.Response) {
	c.mutex.Lock()
	call := c.calls[tag]
	delete(c.calls, tag)
	c.unansweredCount--
	c.redirects.observeResponse(response.Code, tag, c.lastTag)
	c.mutex.Unlock()
	if call == nil {
		return
	}
	// A read that is refused before the node's state machine lacked memory for its page, which says nothing about the load.
	// Nor does the full queue of one key.
	if response.Code == command.CodeOverloaded && (response.Generation != 0 || call.Request.Command != nil) && response.Leader != c.peer.node.ID {
		c.peer.getThrottle(call).observeRefusal(c.peer.router.getTime())
	} else {
		c.peer.getThrottle(call).observeAnswer()
	}
	c.peer.router.handleResponse(call, c.peer.node.ID, response)
}

// checkProgress expires Calls and measures silence. It reports whether the connection needs another sweep.
func (c *connection) checkProgress(now time.Duration) bool {
	c.mutex.Lock()
	if c.handshakeTimer != nil && len(c.calls) == 0 {
		c.mutex.Unlock()
		return false
	}
	waiting := c.unansweredCount > 0
	c.silentSweepCount++
	if !waiting || !c.stream.CheckSilence() {
		c.silentSweepCount = 0
	}
	silentSweepCount, isEstablished := c.silentSweepCount, c.isEstablished
	expired, shouldClose := c.takeExpiredCalls(now), silentSweepCount >= closeSweepCount<<c.closeDoublingCount
	hasRecovered := c.isEvacuated && silentSweepCount == 0 && c.calls != nil
	var evacuated, redirected map[uint64]*Call
	if c.redirects.countSweep() && c.calls != nil {
		redirected, c.calls = c.calls, map[uint64]*Call{}
	}
	if hasRecovered {
		c.isEvacuated = false
	} else if silentSweepCount >= c.getSilenceLimit(now) && c.calls != nil && (!c.isEvacuated || len(c.calls) > 0) {
		evacuated, c.calls, c.isEvacuated = c.calls, map[uint64]*Call{}, true
		if !isEstablished && c.handshakeTimer == nil {
			remainingSweepCount := max(closeSweepCount<<c.closeDoublingCount-silentSweepCount, 1)
			c.handshakeTimer = c.peer.router.options.Environment.StartTimer(time.Duration(remainingSweepCount)*sweepInterval, c.abortHandshake)
		}
	}
	c.mutex.Unlock()
	for _, call := range expired {
		c.peer.router.finishCall(call, nil, ErrTimeout)
	}
	if redirected != nil {
		c.retryCalls(redirected, true, errNotLeader)
	}
	switch {
	case hasRecovered:
		c.peer.endSuspicion()
	case evacuated != nil:
		c.peer.recordSilence(now)
		c.peer.suspectSilentNode(isEstablished)
		c.retryCalls(evacuated, isEstablished, errSilent)
	case shouldClose:
		c.stream.Abort(errSilent)
	case silentSweepCount == pingSweepCount:
		c.stream.SendPing()
	}
	return waiting
}

// getSilenceLimit returns the number of silent sweeps after which the Calls are retried. The caller holds mutex.
func (c *connection) getSilenceLimit(now time.Duration) int {
	switch {
	case !c.isEstablished || len(c.calls) == 0:
		return failureSweepCount
	case c.peer.writeThrottle.isActive(now) || c.peer.readThrottle.isActive(now):
		return 2 * failureSweepCount // Sending every Call again would add to the overload.
	case c.peer.allowsFastFailure(now):
		return fastFailureSweepCount
	default:
		return failureSweepCount
	}
}

// takeExpiredCalls removes the Calls whose deadline has passed, and returns them in submission order.
func (c *connection) takeExpiredCalls(now time.Duration) (expired []*Call) {
	if now < c.earliestDeadline {
		return nil
	}
	c.earliestDeadline = noDeadline
	var expiredTags []uint64
	for tag, call := range c.calls {
		if now >= call.deadline {
			expiredTags = append(expiredTags, tag)
		} else {
			c.earliestDeadline = min(c.earliestDeadline, call.deadline)
		}
	}
	slices.Sort(expiredTags)
	for _, tag := range expiredTags {
		expired = append(expired, c.calls[tag])
		c.peer.getThrottle(c.calls[tag]).inFlightCount.Add(-1)
		delete(c.calls, tag)
	}
	return expired
}

// armSweep schedules sweepConnections unless it is scheduled.
func (r *Router) armSweep() {
	if !r.sweepArmed.Load() && r.sweepArmed.CompareAndSwap(false, true) {
		r.sweepTimer.Reset(sweepInterval)
	}
}

// sweepConnections repeats while any connection awaits an answer.
func (r *Router) sweepConnections() {
	r.sweepArmed.Store(false)
	// In a starved process a sweep can outlast its interval. Overlapping ones would count that as silence.
	if !r.sweepMutex.TryLock() {
		r.armSweep()
		return
	}
	defer r.sweepMutex.Unlock()
	now := r.getTime()
	for _, member := range r.table.Load().peers {
		if member == nil {
			continue
		}
		for index := range member.pool {
			if open := member.pool[index].Load(); open != nil && open.checkProgress(now) {
				r.armSweep()
			}
		}
	}
}
