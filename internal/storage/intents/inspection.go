package intents

import (
	"math"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
)

// checkEarlierPart rejects candidate if the shard has its part from an attempt that a recovery of the home may have dropped.
// Without such a recovery, the home's request ID decides alone.
func (m *Machine) checkEarlierPart(candidate *transaction.Intent, result *transaction.StepResult) error {
	if !candidate.NeedsReceipt(m.entry.Shard) {
		return nil
	}
	_, isFound, err := m.shard.FindReceipt(candidate.Fingerprint, candidate.Writes[0].Key, candidate.Attempt.Term.GetRecoveryNumber())
	if isFound {
		result.Status, result.Result = transaction.StatusRejected, command.Result{Status: command.StatusPartlyApplied}
	}
	return err
}

// inspectPart returns the status of a transaction.StepInspect, and changes nothing.
func (m *Machine) inspectPart(step *transaction.Step) (transaction.Status, error) {
	inspection := step.Inspection
	if !inspection.IsCommitted {
		_, isFound, err := m.shard.FindReceipt(inspection.Fingerprint, inspection.FirstKey, step.Attempt.Term.GetRecoveryNumber())
		if isFound {
			return transaction.StatusSplit, err
		}
		return transaction.StatusDone, err
	}
	if inspection.VoteVersion >= m.shard.GetRecoveryVersion() { // The protocol writes the part. Its receipt may have expired.
		return transaction.StatusDone, nil
	}
	receipt, isFound, err := m.shard.FindReceipt(inspection.Fingerprint, inspection.FirstKey, math.MaxUint32)
	switch {
	case isFound && receipt.Version > inspection.VoteVersion:
		return transaction.StatusDone, err
	case m.table.HasIntentWithFingerprint(inspection.Fingerprint):
		return transaction.StatusUnresolved, err
	default:
		return transaction.StatusSplit, err
	}
}
