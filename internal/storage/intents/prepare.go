package intents

import (
	"bytes"
	"slices"

	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
)

func (m *Machine) loadPrepareInputs(step *transaction.Step, candidate *transaction.Intent) error {
	if err := m.findOutcome(step, candidate, &transaction.StepResult{}); err != nil {
		return err
	}
	for _, condition := range candidate.Conditions {
		if _, err := m.shard.ReadVersion(condition.Key); err != nil {
			return err
		}
	}
	for index := range candidate.Writes {
		if write := &candidate.Writes[index]; write.Add != nil {
			if _, _, err := m.shard.ReadCounter(write.Key); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *Machine) applyPrepare(index int, result *transaction.StepResult) error {
	step, candidate := &m.steps[index], m.candidates[index]
	if intent := m.table.FindIntent(step.Attempt); intent != nil {
		result.Status, result.Vote = transaction.StatusPrepared, intent.Vote
		return nil
	}
	if m.table.FindVoteRecord(step.Attempt) != nil || m.table.IsFenced(step.Attempt) {
		result.Status = transaction.StatusRefused
		return nil
	}
	if err := m.checkRequest(step, candidate, result); err != nil || result.Status != transaction.StatusDone {
		return err
	}
	if m.entry.AreWritesHeld {
		result.Status = transaction.StatusWritesHeld
		return nil
	}
	if err := m.checkPart(candidate, result); err != nil || result.Status != transaction.StatusDone {
		return err
	}
	if err := m.findExpiringCounters(candidate); err != nil {
		return err
	}
	if step.RetryRule == transaction.RetryByEachShard || candidate.GetReceiptEpochs() != "" { // An export can have two executions.
		if err := m.shard.KeepReceipt(candidate.Fingerprint); err != nil {
			return err
		}
	}
	candidate.Vote = transaction.Vote{Version: m.entry.Version, Epoch: m.entry.Epoch}
	candidate.Position = transaction.Position{Index: m.entry.Index, StepIndex: index}
	candidate.PartOffset, _ = codec.FindOffset(m.entry.Data, step.Prepare.Part)
	if command.NeedsStamp(candidate.Part) {
		candidate.Stamp, candidate.ExpiryTime = m.entry.Stamp, m.entry.ExpiryTime
	}
	m.header = candidate.AppendHeader(m.header[:0])
	m.shard.StoreRecord(m.makeKey(transaction.RecordIntent, step.Attempt), m.header, step.Prepare.Part)
	result.Status, result.Vote, result.Added = transaction.StatusPrepared, candidate.Vote, candidate
	return nil
}

// findExpiringCounters sets candidate.ExpiringCounterIndexes. An export has no sums of a part, and omits every expiry.
func (m *Machine) findExpiringCounters(candidate *transaction.Intent) error {
	candidate.ExpiringCounterIndexes = nil
	for index := range candidate.Writes {
		if write := &candidate.Writes[index]; write.Add != nil {
			hasTTL, err := m.shard.HasTTL(write.Key)
			if err != nil {
				return err
			}
			replacesKey := func(earlier command.Write) bool { return earlier.Add == nil && bytes.Equal(earlier.Key, write.Key) }
			if hasTTL && !slices.ContainsFunc(candidate.Writes[:index], replacesKey) {
				candidate.ExpiringCounterIndexes = append(candidate.ExpiringCounterIndexes, index)
			}
		}
	}
	return nil
}

// checkRequest leaves result unchanged if the request ID of candidate is free.
func (m *Machine) checkRequest(step *transaction.Step, candidate *transaction.Intent, result *transaction.StepResult) error {
	if m.table.FindRequestHolder(candidate.RequestID) != nil {
		result.Status = transaction.StatusRequestLocked
		return nil
	}
	return m.findOutcome(step, candidate, result)
}

// findOutcome leaves result unchanged unless the transaction of candidate has a result or an earlier part, or is an exported one
// with a conflict.
func (m *Machine) findOutcome(step *transaction.Step, candidate *transaction.Intent, result *transaction.StepResult) error {
	if len(candidate.Reapplication) > 0 {
		checked, err := m.shard.CheckReapplication(candidate)
		if checked.Replayed {
			result.Status, result.Result = transaction.StatusAnswered, checked
		} else if checked.Status == command.StatusShardLocked {
			result.Status = transaction.StatusKeyLocked
		} else if checked.Status != command.StatusApplicable {
			checked.FailedCondition = min(checked.FailedCondition, command.MaxOperationCount-1)
			result.Status, result.Result = transaction.StatusRejected, checked
		}
		return err
	}
	stored, found, err := m.findResult(Request{ID: candidate.RequestID, Fingerprint: candidate.Fingerprint, Writes: candidate.Writes, RetryRule: step.RetryRule})
	if err == nil && !found {
		return m.checkEarlierPart(step, candidate, result)
	}
	result.Status, result.Result = transaction.StatusAnswered, stored
	return err
}

// checkPart leaves result unchanged if candidate can commit. One certain failure rejects it, even if another key is locked.
// But an addition fails only if all conditions hold, because a failed condition may tell the client that it has booked already.
func (m *Machine) checkPart(candidate *transaction.Intent, result *transaction.StepResult) error {
	if err := m.checkConditions(candidate, result); err != nil || result.Status != transaction.StatusDone {
		return err
	}
	for index := range candidate.Locks {
		lock := &candidate.Locks[index]
		held := m.table.FindConflicts(lock)
		switch {
		case held != nil && (!lock.IsShared || !held.IsShared) || m.shard.IsReserved(lock.Key):
			result.Status = transaction.StatusKeyLocked
		case lock.IsShared:
			if err := m.checkSharedLock(candidate, lock, held, result); err != nil || result.Status == transaction.StatusRejected {
				return err
			}
		}
	}
	if !candidate.HasExclusiveAddition {
		return nil
	}
	return m.checkExclusiveAdditions(candidate, result)
}

// isBlocked reports whether the value of key may still change.
func (m *Machine) isBlocked(key []byte) bool {
	return m.table.FindLocks(key) != nil || m.shard.IsReserved(key)
}

func (m *Machine) checkSharedLock(candidate *transaction.Intent, lock *transaction.Lock, held *transaction.KeyLocks, result *transaction.StepResult) error {
	value, isInteger, err := m.shard.ReadCounter(lock.Key)
	if err != nil {
		return err
	}
	admission := transaction.AdmissionDenied
	if isInteger {
		admission, value = held.AdmitAddition(lock, value)
	}
	if admission == transaction.AdmissionUncertain {
		result.Status = transaction.StatusKeyLocked
	}
	if admission != transaction.AdmissionDenied {
		return nil
	}
	counter := counter{value, isInteger}
	for index := 0; index < len(candidate.Writes) && result.Status != transaction.StatusRejected; index++ {
		if write := &candidate.Writes[index]; bytes.Equal(write.Key, lock.Key) {
			counter.applyWrite(write, index, result)
		}
	}
	if held != nil {
		result.Result.Counters = "" // The key may never have that value.
	}
	return nil
}

func (m *Machine) checkConditions(candidate *transaction.Intent, result *transaction.StepResult) error {
	if len(candidate.Reapplication) > 0 { // Its conditions only name the keys that Shard.CheckReapplication checks.
		return nil
	}
	for index, condition := range candidate.Conditions {
		if m.isBlocked(condition.Key) {
			result.Status = transaction.StatusKeyLocked
			continue
		}
		version, err := m.shard.ReadVersion(condition.Key)
		if err != nil {
			return err
		}
		if version != condition.Version {
			result.Status = transaction.StatusRejected
			result.Result = command.Result{Status: command.StatusConditionFailed, FailedCondition: index, Version: version}
			return nil
		}
	}
	return nil
}

// checkExclusiveAdditions evaluates the writes of candidate in order, on the keys that have no intent.
func (m *Machine) checkExclusiveAdditions(candidate *transaction.Intent, result *transaction.StepResult) error {
	countersByKey := map[string]counter{}
	for index := 0; index < len(candidate.Writes) && result.Status != transaction.StatusRejected; index++ {
		write := &candidate.Writes[index]
		if m.isBlocked(write.Key) {
			continue
		}
		current, isKnown := countersByKey[string(write.Key)]
		if !isKnown && write.Add != nil {
			var err error
			if current.value, current.isInteger, err = m.shard.ReadCounter(write.Key); err != nil {
				return err
			}
		}
		current.applyWrite(write, index, result)
		countersByKey[string(write.Key)] = current
	}
	return nil
}

// counter is the value of a key as an addition reads it.
type counter struct {
	value     int64
	isInteger bool
}

// applyWrite changes c, or else sets result to the rejection of write, which has index.
func (c *counter) applyWrite(write *command.Write, index int, result *transaction.StepResult) {
	switch {
	case write.Delete:
		*c = counter{isInteger: true}
	case write.Add == nil:
		c.value, c.isInteger = command.ParseCounter(write.Value)
	case !c.isInteger:
		result.Status, result.Result = transaction.StatusRejected, command.Result{Status: command.StatusNotInteger, FailedCondition: index}
	default:
		var status command.Status
		if c.value, status = write.Add.ComputeSum(c.value); status != command.StatusApplied {
			result.Status = transaction.StatusRejected
			result.Result = command.Result{Status: status, FailedCondition: index, Counters: command.MakeCounters(c.value)}
		}
	}
}
