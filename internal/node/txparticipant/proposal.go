package txparticipant

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/transaction"
)

const (
	// targetEntrySize bounds the encoded steps of an entry with the parts that they write. A larger step has its own entry.
	targetEntrySize = 128 << 10
	// minLargePartSize is the size from which a part also counts for the entry that writes it.
	minLargePartSize = 4 << 10
	// maxForgetCount bounds the forgets of one round.
	maxForgetCount = 4096
	// forgetDelay is how long a forget waits for another step with which it can share an entry.
	forgetDelay = 500 * time.Millisecond
)

type proposalState struct {
	// queue has the requests for the next round, and proposedEntries those of each entry that is not applied.
	queue           []*request
	proposedEntries [][]*request
	// forgettable are the attempts whose Decision has all its resolves, and retained those whose record waits for sync.
	forgettable, retained []transaction.AttemptID
	// forgetAt is when forgettable gets an entry of its own.
	forgetAt env.Instant
}

func (s *Shard) queueRequest(r *request) {
	if s.queue == nil {
		s.queue = takeLast(&s.participant.freeQueues)
	}
	s.queue = append(s.queue, r)
	s.participant.proposing.addShard(s)
}

// ForgetDecision takes an attempt whose resolves have all committed. The node must have the state IDs of their results.
func (s *Shard) ForgetDecision(attempt transaction.AttemptID) {
	if len(s.forgettable) == 0 {
		s.forgetAt = s.participant.host.GetInstant().Add(forgetDelay)
	}
	s.forgettable = append(s.forgettable, attempt)
	s.markRecording()
}

// retainRecord keeps the Decision or the VoteRecord of attempt until the node is in sync.
func (s *Shard) retainRecord(attempt transaction.AttemptID) {
	s.retained = append(s.retained, attempt)
	s.markRecording()
}

// checkForgets schedules a round if a forget is overdue.
func (s *Shard) checkForgets(now env.Instant) {
	if len(s.retained) > 0 && transaction.MayForgetVoteRecord(s.participant.host.GetStateID()) {
		s.forgettable, s.retained = append(s.forgettable, s.retained...), nil
	}
	if len(s.forgettable) > 0 && now >= s.forgetAt {
		s.participant.proposing.addShard(s)
	}
}

// queueForgets must run in the input that proposes the queue, because it depends on the node's state ID.
func (s *Shard) queueForgets() {
	stateID, count := s.participant.host.GetStateID(), min(len(s.forgettable), maxForgetCount)
	for _, attempt := range s.forgettable[:count] {
		mayForget := transaction.MayForgetVoteRecord(stateID)
		if !mayForget {
			decision := s.table.FindDecision(attempt)
			mayForget = decision != nil && transaction.MayForgetDecision(decision.CommitEpoch, stateID, s.leadership.GetEpoch())
		}
		if !mayForget {
			s.retainRecord(attempt)
			continue
		}
		r := s.participant.allocateRequest()
		r.step.Kind, r.step.Attempt = transaction.StepForget, attempt
		s.queue = append(s.queue, r)
	}
	s.forgettable = slices.Delete(s.forgettable, 0, count)
}

// proposeQueue appends the queue to the log in order, or refuses it.
func (s *Shard) proposeQueue() {
	shardCode := s.leadership.CheckSteps()
	if shardCode == command.CodeOK {
		s.queueForgets()
	}
	queue, size, writtenSize := s.queue, 0, 0
	s.queue = nil
	batch := queue[:0]
	for _, r := range queue {
		code := shardCode
		if code == command.CodeOK && r.step.Kind == transaction.StepPrepare {
			code = s.leadership.CheckPrepare(&r.step.Prepare)
		}
		if code != command.CodeOK || r.isCanceled {
			s.refuseRequest(r, code)
			continue
		}
		stepSize, partSize := s.participant.measureStep(r), len(s.findWrittenPart(&r.step))
		if r.write != nil || size+writtenSize+stepSize+partSize > targetEntrySize {
			s.proposeEntry(slices.Clip(batch), size)
			batch, size, writtenSize = batch[len(batch):], 0, 0
		}
		if r.write != nil {
			r.write.Propose()
		} else {
			batch, size, writtenSize = append(batch, r), size+stepSize, writtenSize+partSize
		}
	}
	s.proposeEntry(batch, size)
}

// measureStep returns the encoded size of the step of r, which is zero for a write.
func (p *Participant) measureStep(r *request) int {
	if r.write != nil {
		return 0
	}
	p.encodedStep = r.step.AppendTo(p.encodedStep[:0])
	return len(p.encodedStep)
}

// findWrittenPart returns the part that step commits, or nil if no part is large. An entry applies as one batch.
func (s *Shard) findWrittenPart(step *transaction.Step) []byte {
	if s.hasLargeIntent && step.Outcome == transaction.OutcomeCommit {
		if intent := s.table.FindIntent(step.Attempt); intent != nil {
			return intent.Part
		}
	}
	return nil
}

// proposeEntry takes the encoded size of the steps of requests.
func (s *Shard) proposeEntry(requests []*request, size int) {
	if len(requests) == 0 {
		return
	}
	entry := make([]byte, 0, command.StepsHeaderSize+size)
	for _, r := range requests {
		entry = transaction.AppendStep(entry, &r.step)
		command.MarkLargePart(entry, s.findWrittenPart(&r.step))
	}
	if len(s.proposedEntries) == 0 {
		s.log.progressAt = s.participant.host.GetInstant()
	}
	s.proposedEntries = append(s.proposedEntries, requests)
	s.leadership.ProposeSteps(entry)
}

func (s *Shard) takeProposedEntry() []*request {
	requests := s.proposedEntries[0]
	s.proposedEntries = slices.Delete(s.proposedEntries, 0, 1)
	return requests
}
