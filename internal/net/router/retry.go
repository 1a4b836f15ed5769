package router

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
)

const (
	minBackoff = 4 * time.Millisecond
	maxBackoff = timing.ClientMaxBackoff
	// probeSpacing stretches maxBackoff once more than 2,500 shards wait, as when a whole site is down,
	// so that a Router sends at most about 50,000 probes a second.
	probeSpacing = 20 * time.Microsecond
	// A shard that has had no leader for long is probed at 1/outageDivisor of that time, up to
	// maxOutageBackoff. Otherwise the probes of all clients starve the surviving site, and the clients' own
	// deadline checks. An election is over before this exceeds maxBackoff.
	outageDivisor    = 16
	maxOutageBackoff = timing.ClientMaxOutageBackoff
	// siteLossBackoff replaces maxBackoff while both primary voters of a shard are suspected. Every client then connects
	// to the other site, and frequent probes would take the CPU from those handshakes.
	siteLossBackoff = 4 * timing.TickInterval
	// lockedBackoff replaces maxBackoff while a removal locks a shard. All shards are locked together, and the refusals of frequent
	// probes would take the CPU from their removals.
	lockedBackoff = 4 * timing.TickInterval
	// Once no shard has served a Call for siteOutageAfter, all shards share one probe in each 1/siteOutageDivisor of that
	// time, up to maxSiteProbeInterval. The probes at the surviving site are then proportional to the number of clients,
	// and not to that of their waiting Calls.
	siteOutageAfter      = timing.FailoverInterval
	siteOutageDivisor    = 8
	maxSiteProbeInterval = 8 * timing.TickInterval
	// maxRefreshDeferral covers the case that the only members which answer have an outdated topology too.
	maxRefreshDeferral = 8 * timing.FailoverInterval
)

// queueKind says what the Calls of a retryQueue wait for. A refusal tells nothing about the Calls of another kind.
type queueKind uint8

const (
	leaderQueue queueKind = iota
	replicaReadQueue
	bothSitesReadQueue
	newSnapshotQueue
	queueKindCount
)

type queueKey struct {
	shard base.ShardID
	kind  queueKind
}

// retryQueues holds the Calls that wait for a retry. However many wait in one queue, only one of them,
// the probe, is sent after each backoff. The others follow once a probe is not refused.
type retryQueues struct {
	router *Router
	mutex  sync.Mutex
	queues map[queueKey]*retryQueue
	// failingSince is the time of the first probe since a Call was last served, or zero.
	failingSince atomic.Int64
	lastProbeAt  [queueKindCount]time.Duration
	// leaderlessExpiry is ahead while nodes with no newer topology say that they know no reachable leader.
	leaderlessExpiry atomic.Int64
	// refreshDeferredAt is the time of the first request that admitRefresh has deferred, or zero.
	refreshDeferredAt time.Duration
}

// admitRefresh reports whether a refusal should cause a request for the topology. A client that reaches a leaderless
// shard's members needs none, because their answers announce a new one. The caller holds mutex.
func (r *retryQueues) admitRefresh(now time.Duration) bool {
	if now-r.refreshDeferredAt > 2*maxRefreshDeferral || r.refreshDeferredAt == 0 {
		r.refreshDeferredAt = now
	}
	if int64(now) < r.leaderlessExpiry.Load() && now-r.refreshDeferredAt < maxRefreshDeferral {
		return false
	}
	r.refreshDeferredAt = 0
	return true
}

// observeService records that a node has served a Call.
func (r *retryQueues) observeService() {
	if r.failingSince.Load() != 0 {
		r.failingSince.Store(0)
	}
}

// admitProbe limits the probes of one kind in all shards together. The caller holds mutex.
func (r *retryQueues) admitProbe(kind queueKind, now time.Duration) bool {
	if r.failingSince.Load() == 0 || now-slices.Max(r.lastProbeAt[:]) > 2*siteOutageAfter { // An idle client knows of no outage.
		r.failingSince.Store(int64(now))
	}
	outage := now - time.Duration(r.failingSince.Load())
	if outage >= siteOutageAfter && now-r.lastProbeAt[kind] < min(outage/siteOutageDivisor, maxSiteProbeInterval) {
		return false
	}
	r.lastProbeAt[kind] = now
	return true
}

type retryQueue struct {
	calls     []*Call
	backoff   time.Duration
	timer     Timer
	createdAt time.Duration
	// nextProbe is when timer fires. A Call that would expire before then fails at once, while no attempt
	// of it is in flight.
	nextProbe time.Duration
	// refused is set if a Call has arrived since the last probe.
	refused bool
	// isLocked is set if that Call has come through addLockedCall.
	isLocked bool
}

func (r *retryQueues) addCall(call *Call, kind queueKind) { r.queueCall(call, kind, false) }

// addLockedCall takes a Call that the leader has refused because of a removal.
func (r *retryQueues) addLockedCall(call *Call) { r.queueCall(call, leaderQueue, true) }

func (r *retryQueues) queueCall(call *Call, kind queueKind, isLocked bool) {
	key := queueKey{call.Request.Shard, kind}
	r.mutex.Lock()
	if r.router.closed.Load() {
		r.mutex.Unlock()
		r.router.finishCall(call, nil, ErrClosed)
		return
	}
	queue := r.queues[key]
	if queue == nil {
		now := r.router.getTime()
		queue = &retryQueue{backoff: minBackoff, createdAt: now, nextProbe: now + minBackoff}
		queue.timer = r.router.options.Environment.StartTimer(minBackoff, func() { r.probeShard(key, queue) })
		r.queues[key] = queue
	}
	call.hopCount, call.isProbe, call.queueKind = 0, false, kind
	queue.refused, queue.isLocked = true, isLocked
	isExpiring := call.deadline <= queue.nextProbe || errors.Is(r.router.getClusterMismatch(), ErrClusterChanged)
	if !isExpiring {
		queue.calls = append(queue.calls, call)
	}
	r.mutex.Unlock()
	if isExpiring {
		r.router.expireCall(call)
	}
}

// probeShard runs when the backoff of queue has elapsed.
func (r *retryQueues) probeShard(key queueKey, queue *retryQueue) {
	r.mutex.Lock()
	if r.queues[key] != queue {
		r.mutex.Unlock()
		return
	}
	backoffLimit := max(maxBackoff, time.Duration(len(r.queues))*probeSpacing)
	wasRefused, now := queue.refused, r.router.getTime()
	if !wasRefused && queue.backoff >= backoffLimit {
		r.mutex.Unlock()
		r.releaseShard(key)
		return
	}
	// The queue outlives an unanswered probe. If it started again at minBackoff, slow answers would cause
	// more probes, which would slow the answers further.
	backoffLimit = max(backoffLimit, min((now-queue.createdAt)/outageDivisor, maxOutageBackoff))
	if r.router.table.Load().suspectsPrimaryVoters(key.shard) {
		backoffLimit = max(backoffLimit, siteLossBackoff)
	}
	if queue.isLocked {
		backoffLimit = max(backoffLimit, lockedBackoff)
	}
	queue.refused, queue.backoff = false, min(2*queue.backoff, backoffLimit)
	delay := queue.backoff - r.router.options.Environment.DrawDuration(queue.backoff/4)
	queue.nextProbe = now + delay
	queue.timer.Reset(delay)
	expired := queue.takeExpiredCalls(queue.nextProbe)
	// An unanswered probe may be waiting at a leader for the secondary site. Reads need not wait with it.
	sendCount := len(queue.calls)
	if wasRefused && sendCount > 0 {
		sendCount = 1
		if !r.admitProbe(key.kind, now) {
			sendCount, queue.refused = 0, true
		}
	}
	sent := slices.Clone(queue.calls[:sendCount])
	clear(queue.calls[:sendCount])
	queue.calls = queue.calls[sendCount:]
	needsRefresh := wasRefused && !queue.isLocked && r.admitRefresh(now)
	r.mutex.Unlock()
	if needsRefresh {
		r.router.options.RequestRefresh(0)
	}
	for _, call := range expired {
		r.router.expireCall(call)
	}
	for _, call := range sent {
		call.isProbe = wasRefused
		r.router.dispatchCall(call, now)
	}
}

// takeExpiredCalls removes the Calls that are canceled or whose deadline is not after limit.
func (q *retryQueue) takeExpiredCalls(limit time.Duration) (expired []*Call) {
	q.calls = slices.DeleteFunc(q.calls, func(call *Call) bool {
		if call.deadline > limit && call.state.Load()&stateFinished == 0 {
			return false
		}
		expired = append(expired, call)
		return true
	})
	return expired
}

// releaseShard sends every Call in the queue of key.
func (r *retryQueues) releaseShard(key queueKey) {
	r.mutex.Lock()
	queue := r.queues[key]
	delete(r.queues, key)
	r.mutex.Unlock()
	if queue != nil {
		queue.timer.Stop()
		for _, call := range queue.calls {
			r.router.dispatchCall(call, r.router.getTime())
		}
	}
}

func (r *retryQueues) releaseAll() {
	r.mutex.Lock()
	keys := slices.SortedFunc(maps.Keys(r.queues), func(a, b queueKey) int {
		return cmp.Or(cmp.Compare(a.shard, b.shard), cmp.Compare(a.kind, b.kind))
	})
	r.mutex.Unlock()
	for _, key := range keys {
		r.releaseShard(key)
	}
}

// expireCall ends a Call that has no attempt in flight.
func (r *Router) expireCall(call *Call) {
	if call.expiry != nil && call.expiry.isClusterWide {
		r.finishCall(call, call.expiry.response, nil)
		return
	}
	if mismatch := r.getClusterMismatch(); errors.Is(mismatch, ErrClusterChanged) {
		r.finishCall(call, nil, mismatch)
		return
	} else if mismatch != nil {
		call.cause = mismatch
	} else if errors.Is(call.cause, errUnreachable) {
		call.cause = r.explainUnreachableShard(call.Request.Shard)
	}
	if call.cause == nil {
		r.finishCall(call, nil, ErrUnavailable)
		return
	}
	r.finishCall(call, nil, fmt.Errorf("%w: %w", ErrUnavailable, call.cause))
}

// explainUnreachableShard adds the cause of a failed handshake, such as an expired certificate, to errUnreachable.
func (r *Router) explainUnreachableShard(shard base.ShardID) error {
	current := r.GetTopology()
	for _, id := range current.Layouts[shard] {
		if err := r.GetHandshakeError(id); err != nil {
			return fmt.Errorf("%w: node=%s: %v", errUnreachable, current.FindNode(id).Name, err) //nolint:errorlint // The code of the Call does not depend on err.
		}
	}
	return errUnreachable
}
