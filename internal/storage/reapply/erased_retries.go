package reapply

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// A shard can execute a dropped transaction before the resolution of an earlier put or delete of its key, which then erases that
// write. So the work list has such a transaction although it is present, and its resolution repairs it: it executes the erased
// writes again. A shard answers command.StatusWriteObsolete for any other write, and the sender omits that key.

// erasure says whether an earlier transaction has replaced a write of a retry.
type erasure uint8

const (
	erasureNone erasure = iota
	// erasureUnknown means that the key may have the write again.
	erasureUnknown
	erasureCertain
)

// isRetry defines the executions that a resolution can erase: those that the old site did not know, and that the export of t has not
// ordered. One is a diverged entry, a retained intent, or a client's command since the promotion, also if a later export has put that back.
func (t *Transaction) isRetry(execution Execution) bool {
	switch {
	case execution.IsImported:
		return false
	case t.isDiverged(execution.Version):
		return true
	case execution.PastEpochs != "":
		return execution.PastEpochs.GetFirstGeneration() > t.header.Generation
	default:
		return t.shard.FindIssuingGeneration(execution.Version) > t.header.Generation
	}
}

// findLastRetry returns the highest Execution.EntryVersion if isRetry holds for one of executions, and otherwise zero.
func (t *Transaction) findLastRetry(executions []Execution) (last base.Version) {
	if !slices.ContainsFunc(executions, t.isRetry) {
		return 0
	}
	for _, execution := range executions {
		last = max(last, execution.EntryVersion)
	}
	return last
}

// hasOnlyAdditionsSince reports whether key is absent, or has only been added to since replaced.
func (t *Transaction) hasOnlyAdditionsSince(key []byte, replaced replacement) (bool, error) {
	current, err := t.shard.ReadValue(key)
	origin := current.SumOrigin
	return current.Version == 0 || replaced.hasVersion(current.Version) || replaced.hasVersion(origin.Version) || origin.WasAbsent && origin.Version > replaced.writeVersion, err
}

// findErasure takes a write of part, whose last retry had the entry with the version lastRetry, or zero if that is unknown.
func (t *Transaction) findErasure(part *command.Reapplication, write *command.ExportedWrite, lastRetry base.Version) (erasure, error) {
	if t.progress == nil || t.progress.LostRecords&KeyRecords != 0 {
		return erasureUnknown, nil
	}
	replaced, err := t.loadEarlierReplacement(write.Key)
	if err != nil {
		return erasureNone, err
	} else if replaced.entryVersion == 0 || replaced.entryVersion < lastRetry {
		return t.findEarlierReapplication(write, lastRetry)
	}
	if isLater, err := t.followsResolvedRequest(part, replaced); isLater || err != nil {
		return erasureNone, err
	}
	if isOverwritten, err := t.findRetriedReplacement(write.Key); isOverwritten || err != nil {
		return erasureNone, err
	}
	// Any other write than an addition, such as a revert, may have brought the retry back.
	isUnchanged, err := t.hasOnlyAdditionsSince(write.Key, replaced)
	if isUnchanged && replaced.position != 0 && !t.retries.HasRejection && lastRetry != 0 && lastRetry != replaced.entryVersion {
		return erasureCertain, err
	}
	return erasureUnknown, err
}

// findEarlierReapplication is findErasure for an earlier write that has returned after a put or a delete in a diverged entry. It has
// had no conflict, because the files of its run lacked that transaction (diverged_replacements.go).
// A repair would also replace what clients have added since.
func (t *Transaction) findEarlierReapplication(write *command.ExportedWrite, lastRetry base.Version) (erasure, error) {
	if write.Delta != nil {
		return erasureNone, nil
	}
	last, _, err := t.records.loadKeyRecord(write.Key, reappliedSuffix)
	// A multi-tag transaction is answered before its parts are written, and a dry run writes nothing.
	isPending := t.isDiverged(lastRetry) && (write.PreviewedVersion != 0 || t.shard.HasPendingExportedWrite(write.Key))
	if isPending || last.Transaction > lastRetry && base.Version(last.Payload) < t.header.Version {
		return erasureUnknown, err
	}
	return erasureNone, err
}

// checkErasedRetry finds a write of a retry that an earlier transaction has erased without a conflict of its key: as a resolution
// that the export of the next promotion has put back, or as in findEarlierReapplication.
func (t *Transaction) checkErasedRetry(part *command.Reapplication) (conflict, error) {
	if !t.header.IsCommand || !t.isEarlierExport() && t.header.LastDiverged == 0 || t.progress == nil || t.progress.LostRecords != 0 {
		return conflict{}, nil
	}
	lastRetry := t.lastRetry
	if t.header.IsMultiTag() && !t.header.Part.IsHome() {
		executions, err := t.listAllExecutions(t.getRequest(part), nil)
		if lastRetry = t.findLastRetry(executions); err != nil {
			return conflict{}, err
		}
	}
	return checkEachWrite(part, func(write *command.ExportedWrite) (command.Status, error) {
		if write.IsCondition || lastRetry == 0 {
			return 0, nil
		}
		erased, err := t.findErasure(part, write, lastRetry)
		return selectStatus(erased != erasureNone, command.StatusDependent), err
	})
}

// checkRepair takes a part of the resolution of a transaction that a retry has executed. It finds the first write that is not
// certainly erased, and reports whether any may be.
func (t *Transaction) checkRepair(part *command.Reapplication) (found conflict, hasErasure bool, _ error) {
	for index := range part.Writes {
		if part.Writes[index].IsCondition {
			continue
		}
		switch erased, err := t.findErasure(part, &part.Writes[index], t.lastRetry); {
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
	executions, err := t.listAllExecutions(t.getRequest(part), [][]byte{part.Writes[found.writeIndex].Key})
	if slices.ContainsFunc(executions, func(execution Execution) bool { return execution.IsRewound && execution.EntryVersion == t.lastRetry }) {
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

// listAllExecutions takes a result of getRequest.
func (t *Transaction) listAllExecutions(request *command.RequestRecord, keys [][]byte) ([]Execution, error) {
	if len(request.RequestID) > 0 {
		executions, _, err := t.shard.ListExecutions(t.header.Generation, request, keys)
		return executions, err
	}
	retained, err := t.shard.ListPartExecutions(t.header.Generation, request.Fingerprint, keys)
	if err != nil {
		return nil, err
	}
	later, err := t.shard.ListLaterPartExecutions(t.header.Generation, request.Fingerprint, keys)
	return append(retained, later...), err
}

// checkPartRepair is checkRepair for a part with command.Reapplication.IsRepair, whose home has found that all parts were executed.
func (t *Transaction) checkPartRepair(part *command.Reapplication) (conflict, error) {
	executions, err := t.listAllExecutions(t.getRequest(part), nil)
	if err != nil {
		return conflict{}, err
	}
	t.lastRetry = max(t.lastRetry, t.findLastRetry(executions))
	found, _, err := t.checkRepair(part)
	return found, err
}
