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

// checkEarlierPart rejects candidate if the shard has its part from an execution whose result the home may have lost.
func (m *Machine) checkEarlierPart(candidate *transaction.Intent, result *transaction.StepResult) error {
	recoveryNumber := candidate.Attempt.Term.GetRecoveryNumber()
	if summary := m.shard.GetSummary(); candidate.Fingerprint == 0 || !summary.MayHaveReceiptBelow(recoveryNumber) {
		return nil
	}
	query := PartQuery{Fingerprint: candidate.Fingerprint, RecoveryLimit: recoveryNumber}
	for index := range candidate.Writes {
		query.Keys = append(query.Keys, candidate.Writes[index].Key)
	}
	return m.requireAbsentPart(&query, result)
}

// requireAbsentPart leaves result unchanged if no key has a write of query. Without a recovery of the home or a restore, the
// home's request ID decides alone.
func (m *Machine) requireAbsentPart(query *PartQuery, result *transaction.StepResult) error {
	part, err := m.shard.FindPart(query)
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
	if !inspection.IsCommitted {
		return m.requireAbsentPart(&query, result)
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
