package txcoordinator

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/core/version"
)

// initialVoteTimeout is how long the first attempt may block other requests without a new vote.
const initialVoteTimeout = 100 * time.Millisecond

// request is one execution of a transaction. It ends with the decide of its last attempt.
type request struct {
	coordinator *Coordinator
	home        Home
	requestID   []byte
	// key is that in Coordinator.requests.
	key         uint64
	fingerprint uint64
	// receiptFingerprint is that of the client's command, also in a reapplication. It is zero without a request ID.
	receiptFingerprint uint64
	priority           transaction.Priority
	// data is the client's command, and parts are its parts. An inherited request has neither until a retry joins it.
	data  []byte
	parts []transaction.Part
	// requiredToken is the condition of the call that has supplied data, or zero. Every shard checks it.
	requiredToken recoverytoken.Token
	// reappliedParts replace data if the request executes an exported transaction again.
	reappliedParts []command.ReappliedPart
	// calls have no result yet. isAnswered is set once one has had it.
	calls       []Call
	isAnswered  bool
	inlineCalls [1]Call
	// expiresAt ends the wait for votes. It does not depend on the timeouts of the calls, which may be too short for any attempt.
	expiresAt   env.Instant
	voteTimeout time.Duration
	// firstExpiresAt is the first value of expiresAt, near which the first call must be answered. Zero means unknown.
	firstExpiresAt env.Instant
	// attempt is nil unless one that this leader has started lacks its decide.
	attempt *attempt
	// firstParts are the indexes of the parts that the next attempt prepares before the others.
	firstParts []int
	// mayBeRevived is set once an attempt has been aborted that may have all votes in the logs of the other site.
	mayBeRevived bool
	// retryRule is that of the steps of the next attempt.
	retryRule transaction.RetryRule
	// rewoundCommitEpoch is that of the last success that the home remembers. It is set with transaction.RetryByEachShard.
	rewoundCommitEpoch base.Epoch
}

// IsRunning reports whether a call of the encoded transaction in data would join an attempt.
func (c *Coordinator) IsRunning(home Home, data []byte) bool {
	return command.DecodeCommand(data, &c.decoded) == nil && c.findRequest(home, c.decoded.RequestID) != nil
}

// StartCall executes a valid transaction of home, or joins its running attempt.
func (c *Coordinator) StartCall(home Home, submitted *command.Request, call Call) {
	data := submitted.Command
	if command.DecodeCommand(data, &c.decoded) != nil {
		call.Fail(command.CodeInvalid)
		return
	}
	r, fingerprint := c.findRequest(home, c.decoded.RequestID), command.ComputeFingerprint(data)
	isNew := r == nil
	if isNew {
		r = c.addRequest(home, c.decoded.RequestID, fingerprint, c.exchange.AllocatePriority(c.host.GetWallTime()))
	} else if r.fingerprint != fingerprint || r.home != home { // Its retry learns whether the request ID has a result.
		call.Fail(command.CodeNotServing)
		return
	}
	if r.data == nil {
		r.data, r.parts = data, transaction.Split(&c.decoded, c.host.GetShardCount())
		if len(r.requestID) > 0 {
			r.receiptFingerprint = fingerprint
		}
		if len(r.requestID) > 0 && c.host.GetClusterVersion() >= version.V6 {
			r.retryRule = transaction.RetryIfPresent
		}
		if submitted.Claim.IsCondition {
			r.requiredToken = submitted.Claim.Token
		}
	}
	r.calls = append(r.calls, call)
	r.expiresAt = c.host.GetInstant().Add(c.host.GetMaxWriteStall())
	if isNew {
		r.scheduleAttempt()
	}
}

// StartReapplication executes an exported transaction of home again. Its rejection is not stored, and its Version is the
// shard of the part that its index refers to.
func (c *Coordinator) StartReapplication(home Home, parts []command.ReappliedPart, call Call) {
	header, err := command.DecodeReapplication(parts[0].Header)
	if err != nil || command.DecodeCommand(parts[0].Data, &c.decoded) != nil {
		call.Fail(command.CodeInvalid)
		return
	}
	if c.findRequest(home, c.decoded.RequestID) != nil {
		call.Fail(command.CodeNotServing)
		return
	}
	r := c.addRequest(home, c.decoded.RequestID, 0, c.exchange.AllocatePriority(c.host.GetWallTime()))
	if len(header.Requests) > 0 {
		r.receiptFingerprint = header.Requests[0].Fingerprint
	}
	for _, part := range parts {
		r.parts = append(r.parts, transaction.Part{Shard: part.Shard, Data: part.Data})
	}
	r.reappliedParts, r.calls, r.expiresAt = parts, []Call{call}, c.host.GetInstant().Add(c.host.GetMaxWriteStall())
	r.scheduleAttempt()
}

func hashRequestID(home Home, requestID []byte) uint64 {
	return xxhash.Sum64(requestID) + uint64(home.GetShard())
}

// findRequest returns the running request with the hash of requestID, or nil. Its fingerprint covers its own ID.
func (c *Coordinator) findRequest(home Home, requestID []byte) *request {
	if r := c.requests[hashRequestID(home, requestID)]; r != nil && len(requestID) > 0 && !r.home.HasEnded() {
		return r
	}
	return nil
}

// addRequest retains requestID.
func (c *Coordinator) addRequest(home Home, requestID []byte, fingerprint uint64, priority transaction.Priority) *request {
	r := &request{coordinator: c, home: home, requestID: requestID, fingerprint: fingerprint, priority: priority, voteTimeout: initialVoteTimeout}
	r.firstExpiresAt = c.host.GetInstant().Add(c.host.GetMaxWriteStall())
	if r.calls = r.inlineCalls[:0]; len(requestID) > 0 {
		r.key = hashRequestID(home, requestID)
		c.requests[r.key] = r
	}
	return r
}

// scheduleAttempt starts an attempt, or queues a wide request.
func (r *request) scheduleAttempt() {
	if !r.awaitTurn() {
		return
	}
	c, firstParts := r.coordinator, r.firstParts
	for index := 1; index < len(r.parts) && len(r.firstParts) == 0; index++ { // Other keys stay free during an outage.
		if c.mayLackLeader(r.parts[index].Shard) {
			firstParts = append(firstParts, index)
		}
	}
	if r.isWide() && len(firstParts) == 0 { // The home's prepare looks the request ID up, so a retry costs two entries.
		firstParts = []int{0}
	}
	if r.retryRule == transaction.RetryByEachShard { // A rejection needs the home's verdict on all its keys.
		firstParts = []int{0}
	}
	r.startAttempt(firstParts)
}

// escalateRetry reports whether the home's result is no answer yet, and prepares r for the attempt that asks each shard.
func (r *request) escalateRetry(result *command.Result) bool {
	isEscalated := r.retryRule == transaction.RetryIfPresent && result.Status == command.StatusPartlyReverted
	if isEscalated {
		r.retryRule, r.rewoundCommitEpoch = transaction.RetryByEachShard, result.CommitEpoch
	}
	return isEscalated
}

// acknowledgeCalls gives checked to the calls that wait. All but the first call of an execution see it as a replay.
func (r *request) acknowledgeCalls(checked checkedResult) {
	calls, needsInspection := r.calls, r.needsInspection(&checked)
	if len(calls) == 0 {
		return
	}
	if r.isAnswered {
		markReplayed(&checked.result)
	}
	r.setWaiting(false)
	r.calls, r.isAnswered = nil, true
	r.confirmResult(calls, checked, needsInspection)
}

// endRequest fails the remaining calls with code, and starts the next wide request.
func (r *request) endRequest(code command.Code) {
	c, calls := r.coordinator, r.calls
	if r.calls = nil; c.requests[r.key] == r {
		delete(c.requests, r.key)
	}
	r.endTurn()
	for _, call := range calls {
		call.Fail(code)
	}
}

// expireCalls reports whether a client still waits. It ends the expired calls but the first, which accounts for the memory of r.
func (r *request) expireCalls() (isAwaited bool) {
	keptCount := 0
	for index, call := range r.calls {
		isExpired := call.CheckExpiry()
		if isAwaited = isAwaited || !isExpired; isExpired && index > 0 {
			call.Fail(command.CodeTimeout)
		} else {
			r.calls[keptCount] = call
			keptCount++
		}
	}
	r.calls = slices.Delete(r.calls, keptCount, len(r.calls))
	return isAwaited
}

func (r *request) setWaiting(isWaiting bool) {
	for _, call := range r.calls {
		call.SetWaiting(isWaiting)
	}
}
