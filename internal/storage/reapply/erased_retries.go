package reapply

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// A client's retry can execute a dropped transaction before the resolution of an earlier put or delete of its key, which then
// erases that write. So the work list has such a transaction although it is present, and its resolution repairs it: it executes
// the erased writes again. A shard answers command.StatusWriteObsolete for any other write, and the sender omits that key.

// replacedSuffix ends the ID of the record of the last resolution that has put or deleted a key. Transaction is the version of that
// write, and Payload is the version of the transaction in its export.
const replacedSuffix = "\x17"

// erasure says whether the resolution of an earlier transaction has replaced a write of a client's retry.
type erasure uint8

const (
	erasureNone erasure = iota
	// erasureUnknown means that the key may have the write again.
	erasureUnknown
	erasureCertain
)

// isRetry reports whether execution is that of a client after the promotion.
func (t *Transaction) isRetry(execution Execution) bool {
	return !execution.IsImported && execution.PastEpochs == "" && t.shard.FindIssuingGeneration(execution.Version) > t.header.Generation
}

// findLastRetry returns the highest version of executions if one of them is a client's retry of t, and otherwise zero.
func (t *Transaction) findLastRetry(executions []Execution) (last base.Version) {
	if !slices.ContainsFunc(executions, t.isRetry) {
		return 0
	}
	for _, execution := range executions {
		last = max(last, execution.Version)
	}
	return last
}

// recordReplacedKeys follows the installation of part by a resolution.
func (t *Transaction) recordReplacedKeys(part *command.Reapplication) {
	for index := 0; t.progress != nil && index < len(part.Writes); index++ {
		if write := &part.Writes[index]; !write.IsCondition && write.Delta == nil {
			t.records.storeKeyRecord(write.Key, replacedSuffix, Record{Transaction: t.context.Version, Payload: uint64(t.header.Version)})
		}
	}
}

// hasOnlyAdditionsSince reports whether key is absent, or has only been added to since the put or the delete with version.
func (t *Transaction) hasOnlyAdditionsSince(key []byte, version base.Version) (bool, error) {
	current, err := t.shard.ReadValue(key)
	origin := current.SumOrigin
	return current.Version == 0 || current.Version == version || origin.Version == version || origin.WasAbsent && origin.Version > version, err
}

// findErasure takes a key of a transaction that a retry has executed. t.lastRetry is zero if the shard lacks the version of that.
func (t *Transaction) findErasure(key []byte) (erasure, error) {
	replaced, isFound, err := t.records.loadKeyRecord(key, replacedSuffix)
	if !isFound || replaced.Transaction < t.lastRetry || base.Version(replaced.Payload) > t.header.Version || err != nil {
		return erasureNone, err
	}
	if isOverwritten, err := t.findRetriedReplacement(key); isOverwritten || err != nil {
		return erasureNone, err
	}
	// Any other write than an addition, such as a revert, may have brought the retry back.
	isUnchanged, err := t.hasOnlyAdditionsSince(key, replaced.Transaction)
	// After a further promotion, an execution can have returned later than its version says.
	areVersionsOrdered := t.context.LastGeneration == t.header.Generation && t.header.GetID().Generation == t.header.Generation
	if isUnchanged && areVersionsOrdered && !t.retries.HasRejection && t.lastRetry != 0 && t.lastRetry != replaced.Transaction {
		return erasureCertain, err
	}
	return erasureUnknown, err
}

// checkRepair takes a part of the resolution of a transaction that a retry has executed. It finds the first write that is not
// certainly erased, and reports whether any may be.
func (t *Transaction) checkRepair(part *command.Reapplication) (found conflict, hasErasure bool, _ error) {
	for index := range part.Writes {
		if part.Writes[index].IsCondition {
			continue
		}
		switch erased, err := t.findErasure(part.Writes[index].Key); {
		case erased == erasureUnknown || err != nil:
			return conflict{command.StatusPresenceUnknown, index}, true, err
		case erased == erasureCertain:
			hasErasure = true
		case !found.isSet():
			found = conflict{command.StatusWriteObsolete, index}
		}
	}
	if !found.isSet() {
		return found, hasErasure, nil
	}
	// A revert since the retry may have removed that write.
	executions, err := t.listLaterExecutions(t.getRequest(part), [][]byte{part.Writes[found.writeIndex].Key})
	if slices.ContainsFunc(executions, func(execution Execution) bool { return execution.IsRewound && execution.Version == t.lastRetry }) {
		found.status = command.StatusPresenceUnknown
	}
	return found, hasErasure, err
}

// getRequest returns a record without a RequestID unless the shard of part stores that.
func (t *Transaction) getRequest(part *command.Reapplication) *command.RequestRecord {
	if t.hasRequestRecord(part) {
		return &part.Requests[0]
	}
	return &command.RequestRecord{Fingerprint: t.header.Part.Fingerprint}
}

// listLaterExecutions takes a result of getRequest. Its own result includes every retry.
func (t *Transaction) listLaterExecutions(request *command.RequestRecord, keys [][]byte) ([]Execution, error) {
	if len(request.RequestID) == 0 {
		return t.shard.ListLaterPartExecutions(t.header.Generation, request.Fingerprint, keys)
	}
	executions, _, err := t.shard.ListExecutions(t.header.Generation, request, keys)
	return executions, err
}

// checkPartRepair is checkRepair for a part with command.Reapplication.IsRepair.
func (t *Transaction) checkPartRepair(part *command.Reapplication) (conflict, error) {
	if !t.header.Part.IsHome() {
		executions, err := t.listLaterExecutions(t.getRequest(part), nil)
		if err != nil {
			return conflict{}, err
		}
		t.lastRetry = t.findLastRetry(executions)
	}
	found, _, err := t.checkRepair(part)
	return found, err
}
