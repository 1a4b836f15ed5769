package txcoordinator

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/node/txmessage"
)

const (
	// The attempts that are older than maxRecentAge are checked every checkInterval.
	checkInterval = timing.TickInterval
	maxRecentAge  = 100 * time.Millisecond
	// All are checked retryInterval after a refusal. Each running attempt delays that by checkCost, up to checkInterval.
	retryInterval = 5 * time.Millisecond
	checkCost     = time.Microsecond
	// An attempt sends up to maxBurstCount steps in each burstInterval, so that a wide one fills no round.
	maxBurstCount = 256
	burstInterval = time.Millisecond
	// A step without a reply is repeated after its age, within these limits. Messages are lost only with their connection.
	minReplyTimeout, maxReplyTimeout = 250 * time.Millisecond, 2 * time.Second
)

type partState uint8

const (
	partDone partState = iota
	// partDeferred waits for the votes of all other parts that are pending.
	partDeferred
	// partUnsent is due at retryAt.
	partUnsent
	// partSent awaits a reply from node until retryAt.
	partSent
)

// part is one shard of an attempt.
type part struct {
	shard base.ShardID
	// version is that of the vote.
	version base.Version
	// isInvolved is set if the shard may have received a prepare.
	isInvolved bool
	delivery
}

// delivery is the state of a part's step in the current phase.
type delivery struct {
	state partState
	node  base.NodeID
	// mayBeAppended is set if an earlier copy of the step than the latest one may be in a log. That also holds after
	// any refusal once isPolled is set, because it may answer the poll.
	mayBeAppended, isPolled bool
	// isWaiting is set if the latest copy of a prepare has waited for a lock.
	isWaiting          bool
	startedAt, retryAt env.Instant
}

func (a *attempt) releaseDeferredParts() {
	for index := range a.parts {
		if a.parts[index].state == partDeferred {
			a.parts[index].state = partUnsent
		}
	}
	a.deferredCount, a.nextIndex = 0, 0
	a.sendBurst()
}

// sendBurst sends the next steps of the phase.
func (a *attempt) sendBurst() {
	for count := 0; a.nextIndex < len(a.parts) && count < maxBurstCount; a.nextIndex++ {
		if a.parts[a.nextIndex].state == partUnsent {
			a.sendStep(a.nextIndex, txmessage.KindStep)
			count++
		}
	}
	if c := a.coordinator; a.nextIndex < len(a.parts) && !a.isPaced {
		if len(c.paced) == 0 {
			c.burstAt = c.host.GetInstant().Add(burstInterval)
		}
		a.isPaced, c.paced = true, append(c.paced, a)
	}
}

func (a *attempt) sendStep(index int, kind txmessage.Kind) {
	c, p := a.coordinator, &a.parts[index]
	now, message := c.host.GetInstant(), txmessage.Message{Kind: kind, Shard: p.shard}
	if p.startedAt == 0 {
		p.startedAt = now
	}
	isAbort := a.stepKind == transaction.StepResolve && a.outcome != transaction.OutcomeCommit
	if index > 0 && kind == txmessage.KindStep && !isAbort && len(c.outages) > 0 && !c.outages.admitStep(p.shard, now) {
		a.scheduleRetry(p, now)
		return
	}
	a.buildStep(index, &message)
	p.isWaiting = p.isWaiting && kind == txmessage.KindPoll
	if index == 0 {
		p.state, p.node, p.retryAt = partSent, 0, env.Never
		c.submitted = message
		a.home.SubmitStep(&c.submitted)
		return
	}
	p.node, p.isInvolved = c.exchange.FindLeader(p.shard), true
	p.state, p.retryAt = partSent, now.Add(min(max(now.Sub(p.startedAt), minReplyTimeout), maxReplyTimeout))
	epoch := max(a.commitEpoch, a.home.GetEpoch())
	if a.stepKind == transaction.StepPrepare || a.stepKind == stepCopyCheck { // It exposes no entry.
		epoch = 0
	}
	switch c.exchange.SendMessage(p.node, epoch, &message); {
	case isAbort:
		a.handleResolve(p)
	case p.node == 0:
		a.scheduleRetry(p, now)
		c.outages.beginOutage(p.shard, now)
	}
}

func (a *attempt) buildStep(index int, message *txmessage.Message) {
	step := &message.Step
	switch step.Kind, step.Attempt = a.stepKind, a.id; {
	case a.stepKind == transaction.StepPrepare:
		r := a.request
		message.IsWide, message.RequiredToken = r.isWide(), r.requiredToken
		if r.reappliedParts != nil {
			step.Prepare.Reapplication = r.reappliedParts[index].Header
		}
		if step.RetryRule = r.retryRule; r.retryRule == transaction.RetryByEachShard {
			step.RequestID = r.requestID
		}
		step.Prepare.Fingerprint = r.receiptFingerprint
		if step.Prepare.Priority, step.Prepare.Part = r.priority, r.parts[index].Data; index == 0 {
			step.Prepare.Fingerprint, step.Prepare.Participants = r.fingerprint, make([]base.ShardID, len(a.parts)-1)
			for i := range step.Prepare.Participants {
				step.Prepare.Participants[i] = a.parts[i+1].shard
			}
		}
	case a.stepKind == stepCopyCheck:
		message.Kind, message.PrimarySite = txmessage.KindCopyCheck, a.request.calls[0].GetPrimarySite()
	case a.stepKind == transaction.StepInspect:
		step.Inspection, step.RetryRule = &a.inspections[index], a.request.retryRule
	case a.stepKind == transaction.StepFence:
	case a.outcome == transaction.OutcomeCommit && index == 0:
		step.Outcome, step.CommitEpoch, step.Votes = a.outcome, a.commitEpoch, a.votes
	case a.outcome == transaction.OutcomeCommit:
		step.Outcome, step.CommitEpoch, step.Version = a.outcome, a.commitEpoch, a.parts[index].version
	case index == 0:
		if step.Outcome, step.Rejection = a.outcome, a.rejection; a.outcome == transaction.OutcomeReject {
			step.RetryRule = a.request.retryRule
		}
	default:
		step.Outcome = transaction.OutcomeAbort
	}
}

// handleRefusal repeats the step, unless it is a prepare that the shard will not accept soon.
func (a *attempt) handleRefusal(p *part, from base.NodeID, code command.Code) {
	now := a.coordinator.host.GetInstant()
	switch p.mayBeAppended = p.mayBeAppended || code.IsOutcomeUnknown() || p.isPolled; {
	case p.state != partSent || p != &a.parts[0] && from != p.node:
	case a.stepKind == transaction.StepPrepare && (code == command.CodeWritesHeld || code == command.CodeDiskFull):
		if a.failure = code; p.mayBeAppended {
			a.failure = command.CodeLeadershipLost
		}
		a.abortAttempt(AbortRefusal)
	case a.stepKind == transaction.StepPrepare && code == command.CodeKeyOverloaded && !p.mayBeAppended && !a.request.mayBeRevived:
		a.failure = code
		a.abortAttempt(AbortRefusal)
	case code == command.CodeKeyOverloaded: // A refusal of the call would not be definite.
		a.scheduleRetry(p, now.Add(maxBackoff))
		p.isWaiting = true
	case isRoutingFailure(code) && p != &a.parts[0]:
		a.scheduleRetry(p, now)
		a.coordinator.outages.beginOutage(p.shard, now)
	default:
		a.scheduleRetry(p, now.Add(computeBackoff(now.Sub(p.startedAt))))
	}
}

// Advance runs the timers, and returns when it must be called again.
func (c *Coordinator) Advance() env.Instant {
	now := c.host.GetInstant()
	if len(c.paced) > 0 && now >= c.burstAt {
		paced := c.paced
		c.paced = nil
		for _, a := range paced {
			if a.isPaced = false; !a.isEnded && !a.home.HasEnded() {
				a.sendBurst()
			}
		}
	}
	if now >= c.checkAt {
		c.checkAttempts(now)
	}
	if len(c.paced) > 0 {
		return min(c.burstAt, c.checkAt)
	}
	return c.checkAt
}

func (c *Coordinator) scheduleCheck(delay time.Duration) {
	c.checkAt = min(c.checkAt, c.host.GetInstant().Add(delay))
}

func (c *Coordinator) scheduleFullCheck(delay time.Duration) {
	if !c.attempts.isEmpty() {
		c.isFullCheck = true
		c.scheduleCheck(min(max(delay, time.Duration(c.attempts.runningCount)*checkCost), checkInterval))
	}
}

func (c *Coordinator) checkAttempts(now env.Instant) {
	if t := &c.attempts; c.isFullCheck {
		t.watchOldAttempts(now)
	} else {
		t.watchOldAttempts(now.Add(-maxRecentAge))
	}
	c.checkAt, c.isFullCheck, c.blockedCallCount = env.Never, false, 0
	c.expireWideRequests()
	for _, a := range c.attempts.watched {
		a.checkAttempt(now)
	}
	if c.attempts.removeEndedAttempts(); !c.attempts.isEmpty() {
		c.scheduleCheck(checkInterval)
	}
}

// scheduleRetry makes a check from retryAt on send the step of p.
func (a *attempt) scheduleRetry(p *part, retryAt env.Instant) {
	p.state, p.retryAt = partUnsent, retryAt
	a.coordinator.scheduleFullCheck(retryInterval)
}

func (a *attempt) checkAttempt(now env.Instant) {
	switch r := a.request; {
	case a.isEnded:
	case a.home.HasEnded(), a.checkedResult != nil && !r.expireCalls():
		if a.endAttempt(); r != nil {
			r.endRequest(command.CodeLeadershipLost)
		}
	case r != nil && !r.expireCalls() && a.stepKind == transaction.StepPrepare && now >= r.expiresAt:
		a.abortAttempt(AbortTimeout)
	default:
		a.repeatSteps(now)
		a.checkWaits(now)
	}
}

// handleWait takes the report that the prepare of p waits for a lock.
func (a *attempt) handleWait(p *part, from base.NodeID) {
	if a.stepKind == transaction.StepPrepare && p.state == partSent && (p == &a.parts[0] || from == p.node) && !p.isWaiting {
		p.isWaiting = true
		a.request.setWaiting(true)
	}
}

// checkWaits tells the calls whether they wait for a shard without a leader or for a lock, neither of which is load.
func (a *attempt) checkWaits(now env.Instant) {
	c, r := a.coordinator, a.request
	if r == nil {
		return
	}
	hasOutage := len(c.outages) > 0 &&
		slices.ContainsFunc(a.parts, func(p part) bool { return p.state == partUnsent && c.outages.findOutage(p.shard, now) != nil })
	isWaiting := slices.ContainsFunc(a.parts, func(p part) bool { return p.state != partDone && p.isWaiting })
	if hasOutage {
		for _, call := range r.calls {
			call.MarkBlocked()
			c.blockedCallCount++
		}
	} else {
		r.setWaiting(isWaiting)
	}
	if (hasOutage || isWaiting) && a.stepKind == transaction.StepPrepare {
		a.yieldTurn()
	}
}

// repeatSteps sends the steps that were refused, whose node has failed, or whose reply is overdue.
func (a *attempt) repeatSteps(now env.Instant) {
	for index := range a.nextIndex {
		switch p := &a.parts[index]; {
		case p.state == partSent && index > 0 && !a.coordinator.exchange.IsReachable(p.node):
			p.mayBeAppended = true
			a.sendStep(index, txmessage.KindStep)
		case p.state != partUnsent && p.state != partSent || now < p.retryAt:
		case p.state == partSent && a.coordinator.backlog.isQueued(p.startedAt, now):
		case p.state == partSent && (a.stepKind == transaction.StepPrepare || a.stepKind == transaction.StepInspect):
			p.isPolled = true
			a.sendStep(index, txmessage.KindPoll)
		default:
			a.sendStep(index, txmessage.KindStep)
		}
	}
}
