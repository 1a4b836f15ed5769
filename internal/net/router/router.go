package router

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/net/inputage"
)

// maxHopCount bounds the attempts that follow each other without a backoff.
const maxHopCount = 3

// Options configure a Router.
type Options struct {
	Environment Environment
	// RequestRefresh asks for a call of SetTopology and must not block. source is a node that has a newer
	// topology, or zero after a failure.
	RequestRefresh func(source base.NodeID)
	// ConnectionsPerNode is at least 1.
	ConnectionsPerNode int
	// MaxPendingSize bounds the bytes of unfinished Calls.
	MaxPendingSize int64
	// LocalSite is the site whose replicas are asked first for a snapshot. Nil means the secondary site.
	LocalSite *base.SiteID
	// AdoptsMaxWriteStall lets a Response.MaxWriteStall replace the value of SetTopology.
	AdoptsMaxWriteStall bool
}

// Router is safe for concurrent use. SetTopology must precede the first Submit.
type Router struct {
	options Options

	// mutex serializes SetTopology, state reports and Close, and guards latestState.
	mutex         sync.Mutex
	latestState   observedState
	table         atomic.Pointer[routingTable]
	maxWriteStall atomic.Int64
	closed        atomic.Bool

	generation atomic.Uint64
	// claims also follows the generations of a cluster that issues no recoveryToken.
	claims        recoverytoken.Tracker
	recoveryToken atomic.Uint64
	// hasResponse is set by each response, and cleared by TakeResponseFlag.
	hasResponse    atomic.Bool
	highestStateID atomic.Uint64
	pendingSize    atomic.Int64

	// mismatch is why the nodes refused the last request for a topology, or nil.
	mismatch atomic.Pointer[error]

	retries    retryQueues
	sweepTimer Timer
	sweepArmed atomic.Bool
	sweepMutex sync.Mutex
	// firstBackoff starts with that of any peer. If that of a second peer starts before it expires, so does
	// sharedBackoff, which applies to all peers.
	firstBackoff, sharedBackoff silenceBackoff
}

// New returns a Router with no topology.
func New(options Options) *Router {
	r := &Router{options: options}
	r.retries = retryQueues{router: r, queues: map[queueKey]*retryQueue{}}
	r.sweepTimer = options.Environment.StartTimer(time.Hour, r.sweepConnections)
	r.sweepTimer.Stop()
	return r
}

// SetClusterMismatch gives the cause of the Calls that expire from now on: the nodes belong to another cluster.
// With an ErrClusterChanged, Calls expire at their first refusal. Nil clears it.
func (r *Router) SetClusterMismatch(cause error) { r.mismatch.Store(&cause) }

func (r *Router) getClusterMismatch() error {
	if cause := r.mismatch.Load(); cause != nil {
		return *cause
	}
	return nil
}

// GetEnvironment returns Options.Environment.
func (r *Router) GetEnvironment() Environment { return r.options.Environment }

// RequestTopology asks for a newer topology, after Calls with a Node have failed.
func (r *Router) RequestTopology() { r.options.RequestRefresh(0) }

// GetGeneration returns the highest generation of any topology or Response.
func (r *Router) GetGeneration() base.Generation { return base.Generation(r.generation.Load()) }

// GetRecoveryToken returns the highest recovery token of any topology or Response, or zero.
func (r *Router) GetRecoveryToken() recoverytoken.Token {
	return recoverytoken.Token(r.recoveryToken.Load())
}

// TakeResponseFlag reports whether a response with the version of its node's topology has arrived since the previous call.
func (r *Router) TakeResponseFlag() bool { return r.hasResponse.Swap(false) }

// ObserveRecoveryToken takes a token that cluster has issued, or zero.
func (r *Router) ObserveRecoveryToken(cluster base.ClusterID, token recoverytoken.Token) {
	if token > r.GetRecoveryToken() {
		r.claims.ObserveToken(token.MakeClaimToken(cluster), r.getTime)
		raiseValue(&r.recoveryToken, uint64(token))
	}
}

// GetHighestStateID returns the highest state ID of any Response.
func (r *Router) GetHighestStateID() base.StateID { return base.StateID(r.highestStateID.Load()) }

// GetMaxTimeout returns the longest timeout of a Call. It leaves time to notice the deadline within
// MaxWriteStall, even while the retries of an outage keep the process busy. No retry outlives its request ID.
func (r *Router) GetMaxTimeout() time.Duration {
	maxWriteStall := time.Duration(r.maxWriteStall.Load())
	return min(max(maxWriteStall-max(4*sweepInterval, maxWriteStall/10), maxWriteStall/2), inputage.MaxAge)
}

// Submit starts call and never blocks. call.Handler may run before Submit returns.
func (r *Router) Submit(call *Call) {
	timeout := r.GetMaxTimeout()
	if call.Request.Timeout > 0 {
		timeout = min(timeout, call.Request.Timeout)
	}
	now := r.getTime()
	call.deadline = now + timeout
	call.submittedAt = now
	if call.Request.Command != nil && !call.Request.Claim.IsCondition {
		call.Request.Claim = r.claims.MakeClaim(now - call.InputAge)
	}
	if r.pendingSize.Add(call.getSize()) > r.options.MaxPendingSize {
		r.finishCall(call, nil, ErrQueueFull)
		return
	}
	r.dispatchCall(call, now)
}

// Close ends every Call with ErrClosed and waits for all connections to end. A Handler must not call it.
func (r *Router) Close() {
	r.mutex.Lock()
	r.closed.Store(true)
	r.mutex.Unlock()
	if table := r.table.Load(); table != nil {
		closePeers(table.peers)
	}
	r.retries.releaseAll()
	r.options.Environment.WaitForConnections()
	r.sweepTimer.Stop()
}

func (r *Router) getTime() time.Duration { return r.options.Environment.GetTime() }

// finishCall is the last use of call by its owner.
func (r *Router) finishCall(call *Call, response *command.Response, err error) {
	r.pendingSize.Add(-call.getSize())
	call.deliverOutcome(response, err)
}

// dispatchCall starts an attempt at the shard's presumed leader.
func (r *Router) dispatchCall(call *Call, now time.Duration) {
	for {
		if r.closed.Load() {
			r.finishCall(call, nil, ErrClosed)
			return
		}
		if now >= call.deadline {
			r.expireCall(call)
			return
		}
		target := r.selectTarget(call)
		if target == nil && call.Node != 0 {
			r.finishCall(call, nil, ErrNodeRefused)
			return
		}
		if target == nil && call.isReplicaRead() && r.finishReplicaPass(call) {
			r.finishCall(call, call.expiry.response, nil)
			return
		}
		if target == nil {
			call.setCause(errUnreachable)
			kind := leaderQueue
			if call.isReplicaRead() && call.Request.RequireBothSites {
				kind = bothSitesReadQueue
			} else if call.isReplicaRead() {
				kind = replicaReadQueue
			}
			r.retries.addCall(call, kind)
			return
		}
		// Only a retry can tell whether an earlier attempt was applied, so it is never refused here.
		if call.state.Load()&stateMayBeAppended == 0 && target.shouldRefuse(call, now) {
			r.finishCall(call, nil, ErrThrottled)
			return
		}
		if call.state.Or(stateInFlight)&stateFinished != 0 {
			r.finishCall(call, nil, nil)
			return
		}
		call.Request.Timeout = call.deadline - now
		if target.sendCall(call) {
			return
		}
		call.endAttempt(false)
	}
}

// handleResponse ends or retries call after source answered its attempt.
func (r *Router) handleResponse(call *Call, source base.NodeID, response *command.Response) {
	isCurrent := r.observeResponse(source, response)
	if isCurrent && r.options.AdoptsMaxWriteStall && response.MaxWriteStall > 0 {
		r.adoptMaxWriteStall(call, response)
	}
	if call.bypassedPeer != nil {
		r.observeBypass(call, source, response.Code)
	}
	if isCurrent && response.ClaimRefusal.Age > 0 {
		r.handleClaimRefusal(call, response)
		return
	}
	var cause error
	switch response.Code {
	case command.CodeOK, command.CodeInvalid, command.CodeForbidden:
	case command.CodeSecondaryUnavailable:
		// An ordinary write is refused only while its shard is blocked, which a heal or a mode switch ends.
		if !call.Request.RequireBothSites {
			cause = ErrBlocked
		}
	case command.CodeOverloaded, command.CodeDiskFull, command.CodeWritesHeld:
		// A refusal is final unless only a retry can tell whether the write was applied.
		if call.Request.Command != nil && call.state.Load()&stateMayBeAppended != 0 {
			call.endAttempt(false)
			call.setCause(errOverloaded)
			r.retries.addCall(call, leaderQueue)
			return
		}
	case command.CodeNotLeader, command.CodeLeadershipLost:
		cause = errNotLeader
	case command.CodeNoMajority:
		cause = ErrNoMajority
	case command.CodeNotServing:
		cause = errNotServing
		if claim := call.Request.Claim; isCurrent && claim.IsCondition && response.RecoveryToken != 0 && claim.Token > r.GetRecoveryToken() {
			cause = errUnknownToken
		}
	case command.CodeSnapshotExpired, command.CodeSnapshotUnavailable:
		if isCurrent {
			cause = call.recordSnapshotRefusal(source, response)
		}
	default: // CodeTimeout, or a code of a later version, which proves nothing.
		r.finishCall(call, nil, ErrTimeout)
		return
	}
	if cause == nil && isCurrent {
		r.retries.observeService()
		if call.isProbe {
			r.retries.releaseShard(queueKey{call.Request.Shard, call.queueKind})
		}
		r.finishCall(call, response, nil)
		return
	}
	call.endAttempt(response.Code == command.CodeOK || response.Code.IsOutcomeUnknown())
	if !isCurrent {
		r.retryCall(call, source, 0, errOldGeneration)
		return
	}
	r.retryCall(call, source, response.Leader, cause)
}

// adoptMaxWriteStall allows for a node that is cut off from the controllers, and so has an outdated setting. Such a node
// still refuses requests and serves snapshots, so only a leader's success raises the value.
func (r *Router) adoptMaxWriteStall(call *Call, response *command.Response) {
	if response.StateID != 0 && response.StateID < r.GetHighestStateID() {
		return
	}
	reported, known := int64(response.MaxWriteStall), r.maxWriteStall.Load()
	if reported < known || reported > known && response.Code == command.CodeOK && !call.isReplicaRead() {
		r.maxWriteStall.Store(reported)
	}
	call.deadline = min(call.deadline, call.submittedAt+r.GetMaxTimeout())
}

// handleClaimRefusal repeats call if it has a generated ID, or if the promotion or the forced recovery that response
// reports is older. Otherwise it ends call.
func (r *Router) handleClaimRefusal(call *Call, response *command.Response) {
	now := r.getTime()
	call.endAttempt(false)
	if !call.HasGeneratedID && now-call.submittedAt+call.InputAge >= response.ClaimRefusal.Age {
		call.cause = errPromoted
		r.expireCall(call)
		return
	}
	call.Request.Claim = response.ClaimRefusal.RenewClaim(response.Generation)
	r.dispatchCall(call, now)
}

func (r *Router) raiseGeneration(generation base.Generation) {
	r.claims.ObserveToken(recoverytoken.MakeFirstToken(generation), r.getTime)
	raiseValue(&r.generation, uint64(generation))
}

// observeResponse learns from response, and reports whether its generation is acceptable. A refusal that
// precedes the node's state machine carries no generation.
func (r *Router) observeResponse(source base.NodeID, response *command.Response) bool {
	if response.Generation == 0 && response.Code != command.CodeOK {
		return true
	}
	if !r.hasResponse.Load() { // A store for each response would contend between the connections.
		r.hasResponse.Store(true)
	}
	r.observeStateID(source, response)
	r.raiseGeneration(response.Generation)
	if current := r.GetTopology(); current != nil {
		r.ObserveRecoveryToken(current.ClusterID, response.RecoveryToken)
	}
	if IsNewer(response.Generation, response.TopologyVersion, r.GetTopology()) {
		r.options.RequestRefresh(source)
	}
	return response.Generation >= r.GetGeneration()
}

// retryCall redirects the shard away from source, to hint if that is usable, and schedules the next attempt.
func (r *Router) retryCall(call *Call, source, hint base.NodeID, cause error) {
	if call.Node != 0 {
		r.finishCall(call, nil, ErrNodeRefused)
		return
	}
	call.setCause(cause)
	if call.isReplicaRead() {
		r.dispatchCall(call, r.getTime())
		return
	}
	if errors.Is(cause, errSnapshotDelayed) { // source is the leader.
		r.retries.addCall(call, newSnapshotQueue)
		return
	}
	if errors.Is(cause, errNotServing) && hint == source {
		r.table.Load().targets[call.Request.Shard].Store(uint32(source))
		r.retries.addLockedCall(call)
		return
	}
	call.hopCount++
	r.observeRedirect(call.Request.Shard, source, hint)
	table := r.table.Load()
	isBypassed := errors.Is(cause, ErrNoMajority) && table.bypassSecondarySite(call.Request.Shard, source)
	followedHint := !isBypassed && table.redirectShard(call.Request.Shard, source, hint)
	if !followedHint && (errors.Is(cause, errNotLeader) || errors.Is(cause, ErrNoMajority)) {
		r.retries.leaderlessExpiry.Store(int64(r.getTime() + timing.FailoverInterval))
	}
	// A hint that names an unreachable node means that no election has taken place yet.
	if call.hopCount < maxHopCount && (followedHint || hint == 0 && !r.table.Load().suspectsPrimaryVoters(call.Request.Shard)) {
		r.dispatchCall(call, r.getTime())
	} else {
		r.retries.addCall(call, leaderQueue)
	}
}

func raiseValue(target *atomic.Uint64, value uint64) {
	for current := target.Load(); current < value && !target.CompareAndSwap(current, value); {
		current = target.Load()
	}
}
