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
	// prepares has the prepares that are neither answered nor canceled.
	prepares map[transaction.AttemptID]*request
	// highestPriority is that of the youngest intent that the leadership has had.
	highestPriority transaction.Priority
	// oldIndex is the highest index of any intent at the last checkRecords.
	oldIndex base.LogIndex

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
	write                    Write
	isWide, requireBothSites bool
	isCanceled               bool
	// wait is nil unless the request is in Shard.waiters.
	wait *wait
	// intent is set while the vote is withheld.
	intent *transaction.Intent
}

// NewShard returns the Shard of a leader whose state and log have no record or step.
func (p *Participant) NewShard(id base.ShardID, leadership Leadership) *Shard {
	return &Shard{participant: p, leadership: leadership, id: id, table: &transaction.Table{}, prepares: map[transaction.AttemptID]*request{}}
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
	s.markRecording()
}

func (s *Shard) markChanged() { s.participant.changed.addShard(s) }

// ReceiveMessage takes a KindStep or a KindPoll. The table must be loaded.
func (s *Shard) ReceiveMessage(from base.NodeID, message *txmessage.Message) {
	attempt := message.Step.Attempt
	pending, intent := s.prepares[attempt], s.table.FindIntent(attempt)
	if message.Step.Kind == transaction.StepPrepare {
		switch {
		case pending != nil, intent != nil && s.leadership.NeedsPartner():
		case intent != nil:
			s.sendVote(from, transaction.StepPrepare, intent)
		case message.Kind == txmessage.KindPoll:
			s.sendMessage(from, new(message.MakeRefusal(command.CodeLeadershipLost, 0)))
		default:
			s.acceptPrepare(&request{step: message.Step, requester: from, isWide: message.IsWide, requireBothSites: message.RequireBothSites})
		}
		return
	}
	if pending != nil {
		s.cancelPrepare(pending)
	}
	if message.Step.Kind == transaction.StepResolve && message.Step.Outcome == transaction.OutcomeAbort && pending == nil && intent == nil {
		return
	}
	s.queueRequest(&request{step: message.Step, requester: from})
	if intent != nil && message.Step.Kind != transaction.StepFence {
		s.observeEndingIntent(attempt)
	}
}

func (s *Shard) acceptPrepare(r *request) {
	s.prepares[r.step.Attempt] = r
	s.participant.exchange.ObservePriority(r.step.Prepare.Priority)
	if !s.queueBehindWaiters(r) {
		s.queueRequest(r)
	}
}

// cancelPrepare keeps r from being answered, and from being proposed again. An intent that it has stored counts as voted.
func (s *Shard) cancelPrepare(r *request) {
	r.isCanceled = true
	s.finishRequest(r)
}

// finishRequest removes r from the indexes of s.
func (s *Shard) finishRequest(r *request) {
	if s.prepares[r.step.Attempt] == r {
		delete(s.prepares, r.step.Attempt)
	}
	if r.wait != nil {
		s.removeWaiter(r)
	}
}

// HandleResults takes the result of the oldest entry that the shard has proposed.
func (s *Shard) HandleResults(result *command.Result) {
	requests, results := s.takeProposedEntry(), transaction.GetStepResults(result)
	for index, r := range requests {
		if results == nil { // A job or a removal has locked the shard.
			s.refuseRequest(r, command.CodeNotServing)
			continue
		}
		s.handleResult(r, &results[index])
	}
	if len(s.waiters)+len(s.holds) > 0 {
		s.markChanged()
	}
}

func (s *Shard) handleResult(r *request, result *transaction.StepResult) {
	s.table.ApplyResult(result)
	if result.Added != nil {
		s.observeIntent(result.Added)
	}
	if result.Removed != nil {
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
	default:
		s.finishRequest(r)
		if intent := s.table.FindIntent(result.Attempt); intent != nil {
			s.observeVote(intent)
		}
		s.sendResult(r.requester, result)
	}
}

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
