package txcoordinator

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/node/txmessage"
)

// ResumeAttempts continues the attempts of the earlier leaders of home, which must have committed in its term.
func (c *Coordinator) ResumeAttempts(home Home) {
	for _, intent := range home.GetTable().ListIntents() {
		if intent.Attempt.Home == home.GetShard() {
			c.recoverAttempt(home, intent)
		}
	}
	for _, decision := range home.GetTable().ListDecisions() {
		var parts []part
		for vote := range decision.Votes.IterateParts() {
			parts = append(parts, part{shard: vote.Shard, version: vote.Version})
		}
		a := c.inheritAttempt(home, decision.Attempt, nil, parts)
		a.outcome, a.commitEpoch = transaction.OutcomeCommit, decision.CommitEpoch
		a.beginResolves()
	}
}

func (c *Coordinator) inheritAttempt(home Home, id transaction.AttemptID, r *request, parts []part) *attempt {
	a := &attempt{coordinator: c, home: home, id: id, request: r}
	a.setParts(parts)
	c.attempts.addInheritedAttempt(a)
	c.scheduleCheck(checkInterval)
	return a
}

// recoverAttempt asks every other shard for its vote. The earlier leader may have acknowledged the attempt if all have voted.
func (c *Coordinator) recoverAttempt(home Home, intent *transaction.Intent) {
	parts := []part{{shard: home.GetShard(), version: intent.Version}}
	for _, shard := range intent.Participants {
		parts = append(parts, part{shard: shard, isInvolved: true})
	}
	r := c.addRequest(home, intent.RequestID, intent.Fingerprint, intent.Priority)
	a := c.inheritAttempt(home, intent.Attempt, r, parts)
	a.commitEpoch = intent.Epoch
	c.AttemptCount++
	c.RecoveredCount++
	if len(parts) == 1 {
		a.commitAttempt()
		return
	}
	a.beginPhase(transaction.StepFence, parts[1:])
	a.sendBurst()
}

// ReceiveQuery takes a KindQuery or a KindAbortRequest for home.
//
// It needs no confirmation of the leadership. A leader that has committed in its term has every prepare and decide of the earlier
// terms that can ever commit, and knows the attempts of its own term. So a deposed one can be wrong only about later terms.
func (c *Coordinator) ReceiveQuery(home Home, from base.NodeID, query *txmessage.Message) {
	id := query.Step.Attempt
	a := c.attempts.findAttempt(id)
	if a != nil && a.request != nil {
		if query.Kind == txmessage.KindAbortRequest {
			a.handleAbortRequest(query.IsOlder)
		}
		return
	}
	if a != nil && a.hasQueuedStep(query.Shard, from) {
		return
	}
	if !home.HasCommittedInTerm() || id.Term > home.GetTerm() {
		return
	}
	resolve := transaction.Step{Kind: transaction.StepResolve, Attempt: id, Outcome: transaction.OutcomeAbort}
	if decision := home.GetTable().FindDecision(id); decision != nil {
		resolve.Outcome, resolve.CommitEpoch = transaction.OutcomeCommit, decision.CommitEpoch
		resolve.Version = home.GetTable().FindVoteVersion(decision, query.Shard)
	}
	if query.Shard != id.Home {
		c.exchange.SendMessage(from, max(resolve.CommitEpoch, home.GetEpoch()), &txmessage.Message{Kind: txmessage.KindStep, Shard: query.Shard, Step: resolve})
	}
}

// hasQueuedStep reports whether node is about to receive the step of shard.
func (a *attempt) hasQueuedStep(shard base.ShardID, node base.NodeID) bool {
	c, p := a.coordinator, a.findPart(shard)
	return p != nil && p.state == partSent && p.node == node && c.backlog.isQueued(p.startedAt, c.host.GetInstant())
}

// handleAbortRequest aborts only an attempt of this term. The leader that began an inherited one may have acknowledged it.
func (a *attempt) handleAbortRequest(isOlder bool) {
	switch r := a.request; {
	case a.stepKind != transaction.StepPrepare:
	case isOlder:
		a.abortAttempt(AbortConflict)
	case a.coordinator.host.GetInstant().Sub(a.votedAt) >= r.voteTimeout:
		// The next attempt locks no other key until these shards vote.
		for index := range a.nextIndex {
			if state := a.parts[index].state; state == partSent || state == partUnsent {
				r.firstParts = append(r.firstParts, index)
			}
		}
		r.voteTimeout *= 2
		a.abortAttempt(AbortTimeout)
	}
}
