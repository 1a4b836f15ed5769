package txparticipant

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/node/txmessage"
)

// Shard is the participant of one Leadership.
type Shard struct {
	participant *Participant
	leadership  Leadership
	id          base.ShardID
	listFlags   uint8
	hasEnded    bool
	// table has the records after the last entry whose results have arrived. It is nil until it is loaded.
	table *transaction.Table
	loadState
	// prepares indexes the requests with isPending. It is nil unless an abort, a fence, an inspect step or a poll has arrived since checkRecords.
	prepares map[transaction.AttemptID]*request
	// highestPriority is that of the youngest intent that the leadership has had.
	highestPriority transaction.Priority
	// oldIndex is the highest index of any intent at the last checkRecords.
	oldIndex base.LogIndex
	// hasLargeIntent is false if each intent is below minLargePartSize.
	hasLargeIntent bool
	log            logProgress

	proposalState
	waiterQueue
	readState
}

type loadState struct {
	isLoading, mayHaveIntents bool
	onLoad                    func()
}

// request is a step or a single-tag write, from its arrival until its answer.
type request struct {
	step transaction.Step
	// requester gets the result. It is zero for a forget.
	requester base.NodeID
	// write is nil for a step.
	write  Write
	isWide bool
	// isPending is set for a prepare or an inspect step that is neither answered nor canceled.
	isPending, isCanceled bool
	// isListed is set once the request has been in Shard.waiters, Shard.withheld or a wait, which may still refer to it.
	isListed bool
	// wait is nil unless the request is in Shard.waiters.
	wait *wait
	// intent is set while the vote is withheld.
	intent *transaction.Intent
}

// NewShard returns the Shard of a leader whose state and log have no record or step.
func (p *Participant) NewShard(id base.ShardID, leadership Leadership) *Shard {
	return &Shard{participant: p, leadership: leadership, id: id, table: &transaction.Table{}}
}

// ResumeShard returns the Shard of any other leader. It refuses steps until it has loaded its records and called onLoad. With
// mayHaveIntents it also delays all reads.
func (p *Participant) ResumeShard(id base.ShardID, leadership Leadership, mayHaveIntents bool, onLoad func()) *Shard {
	s := p.NewShard(id, leadership)
	s.table, s.loadState = nil, loadState{mayHaveIntents: mayHaveIntents, onLoad: onLoad}
	s.markContended()
	return s
}

// GetTable returns the shard's records, or nil until they are loaded. The caller must not change them.
func (s *Shard) GetTable() *transaction.Table { return s.table }

func (s *Shard) finishLoad(table *transaction.Table) {
	if s.isLoading = false; s.hasEnded || table == nil {
		return
	}
	s.table = table
	for _, intent := range table.ListIntents() {
		s.observeIntent(intent)
	}
	for _, record := range table.ListVoteRecords() {
		s.retainRecord(record.Attempt)
	}
	s.onLoad()
	s.admitDeferredReads()
	s.markChanged()
}

func (s *Shard) observeIntent(intent *transaction.Intent) {
	s.highestPriority = max(s.highestPriority, intent.Priority)
	s.participant.exchange.ObservePriority(intent.Priority)
	if s.markRecording(); len(intent.Part) >= minLargePartSize {
		s.hasLargeIntent = true
	}
}

func (s *Shard) markChanged() { s.participant.changed.addShard(s) }

// ReceiveMessage takes a KindStep or a KindPoll. The table must be loaded.
func (s *Shard) ReceiveMessage(from base.NodeID, message *txmessage.Message) {
	step := &message.Step
	switch {
	case message.Kind == txmessage.KindPoll:
		s.answerPoll(from, message)
		return
	case step.Kind == transaction.StepPrepare:
		r := s.participant.allocateRequest()
		r.step, r.requester, r.isWide = *step, from, message.IsWide
		s.acceptPrepare(r)
		return
	case step.Kind == transaction.StepInspect:
		s.acceptInspection(from, step)
		return
	case step.Outcome != transaction.OutcomeCommit:
		pending := s.findPrepare(step.Attempt)
		if pending != nil {
			s.cancelPrepare(pending)
		} else if step.Kind == transaction.StepResolve && s.table.FindIntent(step.Attempt) == nil {
			return
		}
	}
	r := s.participant.allocateRequest()
	r.step, r.requester = *step, from
	if s.queueRequest(r); step.Kind == transaction.StepDecide || step.Kind == transaction.StepResolve {
		s.observeEndingIntent(step.Attempt)
	}
}

func (s *Shard) answerPoll(from base.NodeID, poll *txmessage.Message) {
	switch intent, pending := s.table.FindIntent(poll.Step.Attempt), s.findPrepare(poll.Step.Attempt); {
	case pending != nil && pending.wait != nil: // The first report may be lost.
		s.reportWait(pending)
	case pending != nil:
	case intent == nil:
		s.sendMessage(from, new(poll.MakeRefusal(command.CodeLeadershipLost, 0)))
	case s.isDurable():
		s.sendVote(from, transaction.StepPrepare, intent)
	}
}

func (s *Shard) acceptPrepare(r *request) {
	if r.isPending = true; s.prepares != nil {
		s.prepares[r.step.Attempt] = r
	}
	s.participant.exchange.ObservePriority(r.step.Prepare.Priority)
	if !s.queueBehindWaiters(r) {
		s.queueRequest(r)
	}
}

// acceptInspection ignores the repetition of a pending step, which has all keys of its part.
func (s *Shard) acceptInspection(from base.NodeID, step *transaction.Step) {
	if s.findPrepare(step.Attempt) != nil {
		return
	}
	r := s.participant.allocateRequest()
	r.step, r.requester, r.isPending, s.prepares[step.Attempt] = *step, from, true, r
	s.queueRequest(r)
}

// findPrepare returns a pending prepare or inspect step of attempt, or nil.
func (s *Shard) findPrepare(attempt transaction.AttemptID) *request {
	if s.prepares == nil {
		s.prepares = map[transaction.AttemptID]*request{}
		for _, r := range slices.Concat(slices.Concat(s.proposedEntries...), s.queue, s.waiters, s.withheld) {
			if r.isPending {
				s.prepares[r.step.Attempt] = r
			}
		}
		s.markRecording()
	}
	return s.prepares[attempt]
}

// cancelPrepare keeps r from being answered, and from being proposed again. An intent that it has stored counts as voted.
func (s *Shard) cancelPrepare(r *request) {
	r.isCanceled = true
	s.finishRequest(r)
}

// finishRequest removes r from the indexes of s.
func (s *Shard) finishRequest(r *request) {
	if r.isPending = false; s.prepares != nil && s.prepares[r.step.Attempt] == r {
		delete(s.prepares, r.step.Attempt)
	}
	if r.wait != nil {
		s.removeWaiter(r)
	}
	if r.intent != nil {
		delete(s.withheldIntents, r.intent)
	}
}

// HandleResults takes the result of the oldest entry that the shard has proposed.
func (s *Shard) HandleResults(result *command.Result) {
	s.log.observeResult(0, s.participant.host.GetInstant())
	requests, results := s.takeProposedEntry(), transaction.GetStepResults(result)
	for index, r := range requests {
		if results == nil { // A job or a removal has locked the shard.
			s.refuseRequest(r, command.CodeNotServing)
			continue
		}
		s.handleResult(r, &results[index])
	}
	s.participant.recycleEntry(requests)
	if len(s.waiters)+len(s.holds) > 0 {
		s.markChanged()
	}
}

func (s *Shard) handleResult(r *request, result *transaction.StepResult) {
	s.table.ApplyResult(result)
	if result.Added != nil {
		s.observeIntent(result.Added)
	}
	if result.Removed != nil && len(s.waitedKeys) > 0 {
		s.observeEndedHolder(result.Removed)
	}
	if len(s.endingIntents) > 0 && result.Kind != transaction.StepPrepare {
		delete(s.endingIntents, result.Attempt)
	}
	if result.VoteRecord != nil {
		s.retainRecord(result.Attempt)
	}
	switch {
	case r.isCanceled, result.Kind == transaction.StepForget:
	case result.Kind == transaction.StepResolve && r.step.Outcome == transaction.OutcomeAbort:
	case result.Status == transaction.StatusKeyLocked, result.Status == transaction.StatusRequestLocked:
		s.queueWaiter(r)
	case result.Status == transaction.StatusWritesHeld:
		s.refuseRequest(r, command.CodeWritesHeld)
	case result.Added != nil:
		s.handleNewIntent(r, result.Added)
	case result.Status == transaction.StatusPrepared && s.table.FindIntent(result.Attempt) != nil: // The vote may have been sent.
		s.finishRequest(r)
		if s.isDurable() {
			s.sendVote(r.requester, result.Kind, s.table.FindIntent(result.Attempt))
		}
	default:
		s.finishRequest(r)
		s.sendResult(r.requester, result)
	}
}

// isDurable reports whether enough disks hold a committed intent for its vote.
func (s *Shard) isDurable() bool { return !s.leadership.NeedsPartner() }

func (s *Shard) sendVote(to base.NodeID, kind transaction.StepKind, intent *transaction.Intent) {
	s.observeVote(intent)
	s.sendResult(to, &transaction.StepResult{Kind: kind, Attempt: intent.Attempt, Status: transaction.StatusPrepared, Vote: intent.Vote})
}

func (s *Shard) sendResult(to base.NodeID, result *transaction.StepResult) {
	s.sendMessage(to, &txmessage.Message{
		Kind: txmessage.KindResult, Shard: s.id, Step: transaction.Step{Kind: result.Kind, Attempt: result.Attempt},
		Status: result.Status, Vote: result.Vote, Result: result.Result, Clock: s.participant.exchange.GetReading(),
	})
}

func (s *Shard) sendMessage(to base.NodeID, message *txmessage.Message) {
	s.participant.exchange.SendMessage(to, s.leadership.GetEpoch(), message)
}

// refuseRequest ends r, which has had no effect unless code.IsOutcomeUnknown.
func (s *Shard) refuseRequest(r *request, code command.Code) {
	s.finishRequest(r)
	switch {
	case r.write != nil:
		r.write.Fail()
	case r.step.Kind == transaction.StepForget:
		s.retainRecord(r.step.Attempt)
	case !r.isCanceled:
		delete(s.endingIntents, r.step.Attempt)
		refused := txmessage.Message{Kind: txmessage.KindStep, Shard: s.id, Step: r.step}
		s.sendMessage(r.requester, new(refused.MakeRefusal(code, 0)))
	}
}

// End fails all requests. It must follow the end of the leadership.
func (s *Shard) End() {
	s.hasEnded = true
	for _, r := range slices.Concat(slices.Concat(s.proposedEntries...), s.withheld) {
		s.refuseRequest(r, command.CodeLeadershipLost)
	}
	for _, r := range s.queue {
		s.refuseRequest(r, command.CodeNotLeader)
	}
	for _, r := range s.waiters {
		if r.wait != nil {
			s.refuseRequest(r, command.CodeNotLeader)
		}
	}
	s.expireReads()
}
