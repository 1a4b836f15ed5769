package intents

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
)

// PartialEntryError reports a read that has failed after the first change of an entry. The changes must not be committed. It does
// not wrap Cause, whose class would tell the caller that nothing has changed.
type PartialEntryError struct {
	Shard base.ShardID
	Index base.LogIndex
	Cause error
}

func (e *PartialEntryError) Error() string {
	return "an entry with steps is partly applied: " + e.Cause.Error()
}

// Machine applies entries, of any shards. It keeps only scratch space between them.
type Machine struct {
	shard Shard
	table *transaction.Table
	entry Entry

	// candidates and results are parallel to steps. A candidate is the Intent that a prepare stores if it succeeds.
	steps       []transaction.Step
	candidates  []*transaction.Intent
	results     []transaction.StepResult
	key, header []byte
	request     Request
	commit      transaction.Commit
}

// ApplySteps applies the encoded steps in data, and keeps table equal to the records of shard. The results are valid until the
// next call. After any error but a PartialEntryError, shard and table are unchanged.
func (m *Machine) ApplySteps(shard Shard, table *transaction.Table, entry Entry, data []byte) ([]transaction.StepResult, error) {
	m.shard, m.table, m.entry = shard, table, entry
	clear(m.results)
	m.results = m.results[:0]
	if err := m.decodeSteps(data); err != nil {
		return nil, err
	}
	for index := range m.steps {
		if err := m.loadInputs(index); err != nil {
			return nil, err
		}
	}
	for index := range m.steps {
		step := &m.steps[index]
		m.results = append(m.results, transaction.StepResult{Kind: step.Kind, Attempt: step.Attempt, Status: transaction.StatusDone})
		result := &m.results[index]
		if !m.isFirstPrepare(index) {
			shard.BeginChanges()
		}
		if err := m.applyStep(index, result); err != nil && m.isFirstPrepare(index) {
			return nil, err
		} else if err != nil {
			return nil, &PartialEntryError{entry.Shard, entry.Index, err}
		}
		table.ApplyResult(result)
	}
	if err := shard.FinishEntry(); err != nil {
		return nil, &PartialEntryError{entry.Shard, entry.Index, err}
	}
	return m.results, nil
}

func (m *Machine) decodeSteps(data []byte) (err error) {
	clear(m.steps)
	clear(m.candidates)
	m.candidates = m.candidates[:0]
	m.steps, err = transaction.DecodeSteps(data, m.steps[:0])
	for index := 0; err == nil && index < len(m.steps); index++ {
		var candidate *transaction.Intent
		if step := &m.steps[index]; step.Kind == transaction.StepPrepare {
			candidate, err = transaction.NewIntent(step.Attempt, &step.Prepare)
		}
		m.candidates = append(m.candidates, candidate)
	}
	return err
}

// isFirstPrepare reports whether the reads of the step at index precede all changes, even without loadInputs.
func (m *Machine) isFirstPrepare(index int) bool { return index == 0 && m.candidates[0] != nil }

// loadInputs performs each read that the step at index may need.
func (m *Machine) loadInputs(index int) error {
	step, candidate := &m.steps[index], m.candidates[index]
	switch {
	case m.isFirstPrepare(index):
		return nil
	case candidate != nil:
		return m.loadPrepareInputs(step, candidate)
	case step.Kind == transaction.StepInspect:
		return m.inspectPart(step, &transaction.StepResult{})
	case step.Outcome == transaction.OutcomeReject:
		_, _, err := m.findResult(Request{ID: step.Rejection.RequestID, Fingerprint: step.Rejection.Fingerprint, RetryRule: step.RetryRule})
		if err == nil {
			_, err = m.shard.HasAbortedAttempt(step.Rejection.RequestID)
		}
		if err != nil {
			return err
		}
		return m.shard.LoadPart(&transaction.Intent{RequestID: step.Rejection.RequestID})
	case step.Outcome == transaction.OutcomeCommit:
		if intent := m.table.FindIntent(step.Attempt); intent != nil {
			return m.shard.LoadPart(intent)
		}
	}
	return nil
}

func (m *Machine) applyStep(index int, result *transaction.StepResult) error {
	switch step := &m.steps[index]; step.Kind {
	case transaction.StepPrepare:
		return m.applyPrepare(index, result)
	case transaction.StepDecide:
		return m.applyDecide(index, result)
	case transaction.StepResolve:
		return m.applyResolve(index, result)
	case transaction.StepFence:
		m.applyFence(step.Attempt, result)
	case transaction.StepInspect:
		return m.inspectPart(step, result)
	case transaction.StepForget:
		if decision := m.table.FindDecision(step.Attempt); decision != nil {
			m.shard.DeleteRecord(m.makeKey(transaction.RecordDecision, step.Attempt), decision)
		}
		if record := m.table.FindVoteRecord(step.Attempt); record != nil {
			m.shard.DeleteRecord(m.makeKey(transaction.RecordVote, step.Attempt), record)
		}
	}
	return nil
}

func (m *Machine) applyFence(attempt transaction.AttemptID, result *transaction.StepResult) {
	if intent := m.table.FindIntent(attempt); intent != nil {
		result.Status, result.Vote = transaction.StatusPrepared, intent.Vote
		return
	}
	if record := m.table.FindVoteRecord(attempt); record != nil {
		result.Status, result.Vote = transaction.StatusPrepared, record.Vote
		return
	}
	if result.Status = transaction.StatusRefused; !m.table.IsFenced(attempt) {
		m.key, m.header = transaction.AppendFenceKey(m.key[:0], attempt.Home), transaction.AppendFence(m.header[:0], m.entry.Epoch, attempt.Term)
		m.shard.StoreRecord(m.key, m.header, nil)
	}
}

// makeKey returns a key that is valid until the next call.
func (m *Machine) makeKey(kind transaction.RecordKind, attempt transaction.AttemptID) []byte {
	m.key = transaction.AppendRecordKey(m.key[:0], kind, attempt)
	return m.key
}

func (m *Machine) storeRecord(kind transaction.RecordKind, attempt transaction.AttemptID, record transaction.Record) {
	m.header = record.AppendTo(m.header[:0])
	m.shard.StoreRecord(m.makeKey(kind, attempt), m.header, nil)
}

// findResult finds nothing for an empty request ID.
func (m *Machine) findResult(request Request) (result command.Result, found bool, err error) {
	if len(request.ID) == 0 {
		return result, false, nil
	}
	m.request = request
	if result, found, err = m.shard.FindResult(&m.request); err != nil || !found {
		return result, false, err
	}
	result, err = CompleteResult(m.shard, request.ID, result)
	return result, true, err
}

// CompleteResult converts the stored result of a multi-tag transaction with requestID to that for its client.
func CompleteResult(shard Shard, requestID []byte, stored command.Result) (result command.Result, err error) {
	if result = stored; result.Status == command.StatusApplied {
		var success command.RequestRecord
		success, err = shard.FindLastSuccess(requestID)
		result.Version = 0 // It is that of only the home's keys.
		result.IsImported, result.CommitEpoch = success.IsImported, success.Epoch
	} else if result.Replayed {
		result.HasAbortedAttempt, err = shard.HasAbortedAttempt(requestID)
	}
	return result, err
}
