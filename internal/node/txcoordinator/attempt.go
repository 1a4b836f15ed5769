package txcoordinator

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/node/txmessage"
)

// attempt passes through three phases, each of which sends one kind of step: prepare or fence, decide, and resolve.
type attempt struct {
	coordinator *Coordinator
	home        Home
	id          transaction.AttemptID
	// request is nil once the decide has committed.
	request *request
	// parts starts with the home. indexByShard is nil unless there are many.
	parts        []part
	indexByShard map[base.ShardID]int
	inlineParts  [2]part
	// stepKind is that of the phase. pendingCount parts have no result for it, and deferredCount of those are partDeferred.
	stepKind                    transaction.StepKind
	pendingCount, deferredCount int
	// votedAt is the start of the attempt, or the arrival of its latest vote.
	votedAt     env.Instant
	commitEpoch base.Epoch

	outcome   transaction.Outcome
	votes     command.Parts
	rejection *transaction.Rejection
	// failure, unless it is command.CodeOK, ends the request after an abort.
	failure command.Code
	// checkedResult is set with stepCopyCheck and transaction.StepInspect. inspections is then parallel to parts.
	checkedResult *checkedResult
	inspections   []transaction.Inspection

	// nextIndex is that of the first part that sendBurst has not visited.
	nextIndex        int
	isPaced, isEnded bool
}

func (a *attempt) setParts(parts []part) {
	if a.parts = parts; len(parts) > maxNarrowPartCount {
		a.indexByShard = make(map[base.ShardID]int, len(parts))
		for index := range parts {
			a.indexByShard[parts[index].shard] = index
		}
	}
}

func (a *attempt) findPart(shard base.ShardID) *part {
	if index, isKnown := a.indexByShard[shard]; isKnown {
		return &a.parts[index]
	}
	for index := 0; index < len(a.parts) && a.indexByShard == nil; index++ {
		if a.parts[index].shard == shard {
			return &a.parts[index]
		}
	}
	return nil
}

// addAttempt returns a new attempt of r, which has no phase yet.
func (r *request) addAttempt() *attempt {
	if r.firstExpiresAt.Sub(r.coordinator.host.GetInstant()) <= 2*maxRecentAge {
		r.coordinator.isFullCheck = true // The usual check skips recent attempts, and would miss the deadline of this request.
	}
	c := r.coordinator
	a := &attempt{coordinator: c, home: r.home, id: transaction.AttemptID{Home: r.home.GetShard(), Term: r.home.GetTerm()}, request: r}
	parts := slices.Grow(a.inlineParts[:0], len(r.parts))
	for index := range r.parts {
		parts = append(parts, part{shard: r.parts[index].Shard})
	}
	a.setParts(parts)
	a.votedAt = c.host.GetInstant()
	c.attempts.addNewAttempt(a, a.votedAt)
	c.scheduleCheck(checkInterval)
	return a
}

func (r *request) startAttempt(firstParts []int) {
	a := r.addAttempt()
	parts := a.parts
	r.attempt, r.firstParts = a, nil
	r.coordinator.AttemptCount++
	a.beginPhase(transaction.StepPrepare, parts)
	if len(firstParts) > 0 {
		for index := range parts {
			parts[index].state = partDeferred
		}
		for _, index := range firstParts {
			parts[index].state = partUnsent
		}
		a.deferredCount = len(parts) - len(firstParts)
	}
	a.sendBurst()
}

// beginPhase makes addressed, which is a range of a.parts, await a step of kind.
func (a *attempt) beginPhase(kind transaction.StepKind, addressed []part) {
	a.stepKind, a.pendingCount, a.deferredCount, a.nextIndex = kind, len(addressed), 0, 0
	for index := range a.parts {
		a.parts[index].state = partDone
	}
	for index := range addressed {
		addressed[index].delivery = delivery{state: partUnsent}
	}
}

func (a *attempt) handleVote(p *part, vote *txmessage.Message) {
	switch vote.Status {
	case transaction.StatusPrepared:
		p.state, p.version, a.commitEpoch = partDone, vote.Vote.Version, max(a.commitEpoch, vote.Vote.Epoch)
		a.votedAt = a.coordinator.host.GetInstant()
		if a.pendingCount--; a.pendingCount == 0 {
			a.commitAttempt()
		} else if a.pendingCount == a.deferredCount && a.request.awaitTurn() {
			a.releaseDeferredParts()
		}
	case transaction.StatusRejected:
		a.rejectAttempt(p, vote.Result)
	case transaction.StatusAnswered: // The request ID has a committed result, so the home will never vote.
		if !a.request.escalateRetry(&vote.Result) {
			a.request.acknowledgeCalls(checkedResult{result: vote.Result, epoch: a.home.GetEpoch()})
		}
		a.decideAttempt(transaction.OutcomeAbort)
	default:
		if a.stepKind == transaction.StepPrepare { // A later leader has sent a fence, or the recovery token is outdated.
			a.failure = command.CodeLeadershipLost
		}
		a.abortAttempt(AbortRefusal)
	}
}

func (a *attempt) listVotes() command.Parts {
	votes := make([]command.Part, 0, 4)
	for index := range a.parts {
		votes = append(votes, command.Part{Shard: a.parts[index].shard, Version: a.parts[index].version})
	}
	return command.MakeParts(votes...)
}

func (a *attempt) commitAttempt() {
	a.coordinator.CommitCount++
	a.votes = a.listVotes()
	a.request.isAnswered = a.stepKind != transaction.StepPrepare // An earlier call has started an inherited attempt.
	a.decideAttempt(transaction.OutcomeCommit)
	a.request.acknowledgeCalls(checkedResult{result: command.MakeCommitResult(a.votes), epoch: a.commitEpoch})
}

// rejectAttempt answers no call yet. Until the decide has committed, a new leader may find a vote for a repeated prepare.
func (a *attempt) rejectAttempt(p *part, result command.Result) {
	c, r := a.coordinator, a.request
	var firstKey []byte
	if command.DecodeCommand(r.data, &c.decoded) == nil && len(c.decoded.Writes) > 0 {
		result = (&transaction.Part{Shard: p.shard}).TranslateRejection(result, &c.decoded, c.host.GetShardCount())
		firstKey = c.decoded.Writes[0].Key
	}
	a.rejection = &transaction.Rejection{
		RequestID: r.requestID, Fingerprint: r.fingerprint, FirstKey: firstKey, Result: result, WasResent: p.mayBeAppended || r.mayBeRevived,
	}
	if r.reappliedParts != nil {
		a.rejection.RequestID, a.rejection.Result.Version = nil, base.Version(p.shard)
	}
	c.RejectionCount++
	a.decideAttempt(transaction.OutcomeReject)
}

func (a *attempt) abortAttempt(reason AbortReason) {
	a.coordinator.AbortCounts[reason]++
	a.request.mayBeRevived = a.request.mayBeRevived || a.failure == command.CodeOK || a.failure.IsOutcomeUnknown()
	a.decideAttempt(transaction.OutcomeAbort)
}

func (a *attempt) decideAttempt(outcome transaction.Outcome) {
	a.outcome = outcome
	a.beginPhase(transaction.StepDecide, a.parts[:1])
	a.sendBurst()
}

// handleDecide follows the commit of the decide.
func (a *attempt) handleDecide(reply *txmessage.Message) {
	r := a.request
	a.request, r.attempt = nil, nil
	a.beginResolves()
	isAnswered := reply.Status == transaction.StatusAnswered
	switch isEscalated := isAnswered && r.escalateRetry(&reply.Result); {
	case isAnswered && !isEscalated:
		r.acknowledgeCalls(checkedResult{
			result: reply.Result, epoch: max(a.commitEpoch, a.home.GetEpoch()), isFromRejection: a.outcome == transaction.OutcomeReject,
		})
	case a.failure == command.CodeOK && (a.outcome == transaction.OutcomeAbort || isEscalated) && r.expireCalls():
		r.scheduleAttempt()
		return
	}
	if a.failure == command.CodeOK || r.mayBeRevived {
		a.failure = command.CodeLeadershipLost
	}
	r.endRequest(a.failure)
}

// beginResolves sends an abort only once, and only to the shards that may have a prepare. They query the home if it is lost.
func (a *attempt) beginResolves() {
	a.beginPhase(transaction.StepResolve, a.parts[1:])
	for index := 1; index < len(a.parts) && a.outcome != transaction.OutcomeCommit; index++ {
		if !a.parts[index].isInvolved {
			a.parts[index].state = partDone
			a.pendingCount--
		}
	}
	if a.sendBurst(); a.pendingCount == 0 {
		a.endAttempt()
	}
}

func (a *attempt) handleResolve(p *part) {
	p.state = partDone
	if a.pendingCount--; a.pendingCount > 0 {
		return
	}
	if a.endAttempt(); a.outcome == transaction.OutcomeCommit {
		a.home.ForgetDecision(a.id)
	}
}

func (a *attempt) endAttempt() {
	if !a.isEnded {
		a.isEnded = true
		a.coordinator.attempts.removeAttempt(a)
	}
}
