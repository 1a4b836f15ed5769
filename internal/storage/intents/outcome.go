package intents

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
)

func (m *Machine) applyDecide(index int, result *transaction.StepResult) error {
	step := &m.steps[index]
	isCommitted, err := m.endIntent(index, step.Votes.FindVersion(step.Attempt.Home), result)
	switch {
	case err != nil:
		return err
	case isCommitted:
		return m.storeCommit(step, result)
	case step.Outcome == transaction.OutcomeReject:
		return m.storeRejection(step, result)
	case result.Removed != nil && len(result.Removed.RequestID) > 0:
		m.shard.MarkAborted(result.Removed.RequestID)
	}
	return nil
}

func (m *Machine) applyResolve(index int, result *transaction.StepResult) error {
	step := &m.steps[index]
	isCommitted, err := m.endIntent(index, step.Version, result)
	if isCommitted && transaction.IsCarriedOver(step.CommitEpoch, m.entry.Epoch) {
		result.VoteRecord = &transaction.VoteRecord{Attempt: step.Attempt, Epoch: m.entry.Epoch, Vote: result.Removed.Vote}
		m.storeRecord(transaction.RecordVote, step.Attempt, result.VoteRecord)
	}
	return err
}

// endIntent removes the Intent of the step at index, if any. It writes that if the step commits the vote with version.
func (m *Machine) endIntent(index int, version base.Version, result *transaction.StepResult) (isCommitted bool, err error) {
	step := &m.steps[index]
	intent := m.table.FindIntent(step.Attempt)
	if intent == nil {
		return false, nil
	}
	result.Removed = intent
	m.shard.DeleteRecord(m.makeKey(transaction.RecordIntent, step.Attempt), intent)
	if step.Outcome != transaction.OutcomeCommit || version != intent.Version {
		return false, nil
	}
	m.commit = transaction.Commit{
		Intent: intent, CommitEpoch: step.CommitEpoch, Epoch: m.entry.Epoch, Version: m.entry.Version,
		Position: transaction.Position{Index: m.entry.Index, StepIndex: index}, Votes: step.Votes,
	}
	result.IsWritten, err = m.shard.WritePart(&m.commit)
	return true, err
}

func (m *Machine) storeCommit(step *transaction.Step, result *transaction.StepResult) error {
	intent := result.Removed
	if len(intent.Participants) > 0 {
		result.Decision = &transaction.Decision{Attempt: step.Attempt, Epoch: m.entry.Epoch, CommitEpoch: step.CommitEpoch, Votes: step.Votes}
		m.storeRecord(transaction.RecordDecision, step.Attempt, result.Decision)
	}
	if result.Status, result.Result = transaction.StatusAnswered, command.MakeCommitResult(step.Votes); len(intent.RequestID) == 0 {
		return nil
	}
	stored := result.Result
	stored.Version = m.entry.Version
	m.request = Request{ID: intent.RequestID, Fingerprint: intent.Fingerprint, Writes: intent.Writes, Reapplication: intent.Reapplication}
	return m.shard.StoreResult(&m.request, stored, step.CommitEpoch)
}

// storeRejection answers with the earlier result of the request ID, if any. It does not answer while another attempt has the ID.
func (m *Machine) storeRejection(step *transaction.Step, result *transaction.StepResult) error {
	rejection, requestID := step.Rejection, step.Rejection.RequestID
	if len(requestID) == 0 {
		result.Status, result.Result = transaction.StatusAnswered, rejection.Result
		result.Result.HasAbortedAttempt = rejection.WasResent
		return nil
	}
	hasAbortedAttempt, err := m.shard.HasAbortedAttempt(requestID)
	if err != nil {
		return err
	}
	if hasAbortedAttempt = hasAbortedAttempt || rejection.WasResent; hasAbortedAttempt {
		m.shard.MarkAborted(requestID) // An earlier mark could expire before the result.
	}
	if holder := m.table.FindRequestHolder(requestID); holder != nil && holder != result.Removed {
		return nil
	}
	if result.Removed == nil { // Otherwise the prepare has found the ID free.
		stored, found, err := m.findResult(Request{
			ID: requestID, Fingerprint: rejection.Fingerprint, Writes: []command.Write{{Key: rejection.FirstKey}}, RetryRule: step.RetryRule,
		})
		if found || err != nil {
			result.Status, result.Result = transaction.StatusAnswered, stored
			return err
		}
	}
	result.Status, result.Result = transaction.StatusAnswered, rejection.Result
	if status := rejection.Result.Status; status == command.StatusPartlyApplied || status == command.StatusPartlyReverted { // The receipt gives that answer for as long as it holds.
		return nil
	}
	result.Result.HasAbortedAttempt = hasAbortedAttempt
	m.request = Request{ID: requestID, Fingerprint: rejection.Fingerprint}
	return m.shard.StoreResult(&m.request, rejection.Result, m.entry.Epoch)
}
