package intents

import (
	"math"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
)

// A shard answers command.StatusPartlyApplied only if a recovery explains why it disagrees with the home. If a restore, a revert,
// a salvage or the expiry of a receipt can explain that, it answers command.StatusPartlyReverted.

func rejectStep(result *transaction.StepResult, rejection command.Result) {
	result.Status, result.Result = transaction.StatusRejected, rejection
}

// checkEarlierPart rejects candidate if the shard has its part from an execution that the home may have lost.
func (m *Machine) checkEarlierPart(step *transaction.Step, candidate *transaction.Intent, result *transaction.StepResult) error {
	recoveryNumber, isRepetition := candidate.Attempt.Term.GetRecoveryNumber(), step.RetryRule == transaction.RetryByEachShard
	if summary := m.shard.GetSummary(); candidate.Fingerprint == 0 || !isRepetition && !summary.MayHaveReceiptBelow(recoveryNumber) {
		return nil
	}
	query := PartQuery{RequestID: step.RequestID, Fingerprint: candidate.Fingerprint, RecoveryLimit: recoveryNumber, PrecedesKeepReceipt: isRepetition}
	for index := range candidate.Writes {
		query.Keys = append(query.Keys, candidate.Writes[index].Key)
	}
	err := m.requireAbsentPart(step.RetryRule, &query, result)
	if isRepetition && result.Status == transaction.StatusDone && m.table.HasIntentWithFingerprint(candidate.Fingerprint) {
		result.Status = transaction.StatusKeyLocked // The earlier execution may have yet to write its part.
	}
	return err
}

// requireAbsentPart leaves result unchanged if no key has a write of query. Without a recovery of the home, a restore or
// transaction.RetryByEachShard, the home's request ID decides alone.
func (m *Machine) requireAbsentPart(rule transaction.RetryRule, query *PartQuery, result *transaction.StepResult) error {
	part, err := m.shard.FindPart(query)
	if rule == transaction.RetryByEachShard && part.Receipt == nil && err == nil {
		query.RecoveryLimit = math.MaxUint32
		part, err = m.shard.FindPart(query)
		part.Receipt = nil // No recovery explains it.
	}
	if part.Receipt != nil {
		rejectStep(result, command.Result{Status: command.StatusPartlyApplied, CommitEpoch: part.Receipt.CommitEpoch})
	} else if part.MayHaveKey {
		rejectStep(result, command.Result{Status: command.StatusPartlyReverted})
	}
	return err
}

// inspectPart sets the result of a transaction.StepInspect, and changes nothing.
func (m *Machine) inspectPart(step *transaction.Step, result *transaction.StepResult) error {
	inspection := step.Inspection
	query := PartQuery{Fingerprint: inspection.Fingerprint, Keys: inspection.Keys, RecoveryLimit: step.Attempt.Term.GetRecoveryNumber()}
	if step.RetryRule == transaction.RetryByEachShard {
		query.RequestID = inspection.RequestID
	}
	if !inspection.IsCommitted {
		return m.requireAbsentPart(step.RetryRule, &query, result)
	}
	query.RequestID, query.VoteVersion, query.RecoveryLimit = inspection.RequestID, inspection.VoteVersion, math.MaxUint32
	part, err := m.shard.FindPart(&query)
	if part.HasAllKeys || err != nil {
		return err
	}
	hasRecovery, mayHaveExpired := inspection.VoteVersion < m.shard.GetRecoveryVersion(), m.shard.GetSummary().MayHaveExpired(inspection.CommitEpoch)
	switch {
	case m.table.HasIntentWithFingerprint(inspection.Fingerprint):
		result.Status = transaction.StatusUnresolved
	case part.HasRecord || inspection.IsImported:
		rejectStep(result, command.Result{Status: command.StatusPartlyReverted})
	case mayHaveExpired && !hasRecovery: // The protocol has written the part.
	case hasRecovery && !mayHaveExpired:
		rejectStep(result, command.Result{Status: command.StatusPartlyApplied, CommitEpoch: inspection.CommitEpoch})
	default:
		rejectStep(result, command.Result{Status: command.StatusPartlyReverted})
	}
	return nil
}
