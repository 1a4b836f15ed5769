package reapply

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// An exported multi-tag transaction is executed again as a new attempt (package transaction). Each prepare applies the rules of
// any other transaction to its part, with CheckPart. The parts of a shard return in no fixed order, so its position does not
// cover them. Instead the home marks the transaction when it writes its part, and it alone has the WorkItem, with all writes.

const (
	// recoveredSuffix ends the ID of the record of a part that a retained intent has written. Its key is a result of makeAttemptKey,
	// Transaction is the version of the writes, and Payload is set once an export has confirmed them.
	recoveredSuffix = "\x14"
	// markExecuted: the key is the encoded command.TransactionID of a multi-tag transaction that an export has executed again.
	markExecuted keyMark = "\x15"
	// markRetried: the key is such an ID of a transaction whose request has had another execution. Payload is the
	// version of a retry whose writes a resolution may erase, and otherwise zero.
	markRetried keyMark = "\x16"
	// finishedSuffix ends the ID of the record of a request whose retained intent an export has confirmed. Its key is the fingerprint,
	// Transaction is the version of the writes, and Payload is the one that they had in the old site.
	finishedSuffix = "\x19"
)

// makeAttemptKey includes the home, because a command.TransactionID is unique only there.
func makeAttemptKey(attempt command.Attempt) []byte {
	return AppendID(codec.AppendUvarint(nil, attempt.Home), attempt.GetID())
}

// CheckPart changes no key. It returns command.StatusApplicable if the shard may prepare part, whose bounds it ignores.
// Replayed means that the home has decided the transaction before, and Version is then set if the work list has it open.
// A transaction is answered before its parts are written, so a conflict on a key that an earlier one still locks is not final.
// The status is then command.StatusShardLocked.
func (t *Transaction) CheckPart(part *command.Reapplication) (command.Result, error) {
	if !t.header.IsResolution() {
		if _, isFound, err := t.findRecovery(); isFound || err != nil {
			return command.Result{Status: command.StatusPartRecovered}, err
		}
	}
	if err := t.loadPartHistory(part); err != nil {
		return command.Result{}, err
	}
	t.recordResolvedRequest(part)
	if t.presence == presencePart { // Below version.V6, the request ID of a reapplied transaction looks like that of a retained part.
		if isExecuted, err := t.findExecutedMark(); !isExecuted || !t.header.Part.IsHome() || err != nil {
			return command.Result{Status: command.StatusPartRecovered}, err
		}
	}
	if t.header.Part.IsHome() {
		switch result, err := t.findWholeDecision(); {
		case result.Status == command.StatusRetried && t.header.IsRepair:
		case result.Status == command.StatusRetried && !t.header.IsResolution():
			return t.checkRetriedHome(part)
		case result.Status != 0 || err != nil:
			return result, err
		case t.header.IsRepair: // At most the other parts have an execution.
			return command.Result{Status: command.StatusPartsMissing}, nil
		}
	}
	if isRetried, err := t.findRetriedOrphan(part); isRetried || err != nil {
		return command.Result{Status: command.StatusRetried}, err
	}
	found, err := t.findPartConflict(part)
	if !found.isSet() {
		found.status = command.StatusApplicable
	} else if found.writeIndex < len(part.Writes) && t.shard.HasPendingExportedWrite(part.Writes[found.writeIndex].Key) {
		return command.Result{Status: command.StatusShardLocked}, err
	}
	return command.Result{Status: found.status, FailedCondition: found.writeIndex}, err
}

// checkRetriedHome is CheckPart for the home of a transaction with command.StatusRetried.
func (t *Transaction) checkRetriedHome(part *command.Reapplication) (command.Result, error) {
	switch found, err := t.checkEarlierConflicts(part); {
	case !found.isSet():
		return command.Result{Status: command.StatusRetried}, err
	case t.isListed():
		return t.describeItem(true), err
	default:
		return command.Result{Status: command.StatusRetriedDependent, FailedCondition: found.writeIndex}, err
	}
}

// findRetriedOrphan reports whether a client's retry has written a part whose home the sender cannot ask, and no resolution can erase that.
func (t *Transaction) findRetriedOrphan(part *command.Reapplication) (bool, error) {
	if t.header.WithheldStatus != command.StatusPartsMissing || t.header.Part.IsHome() || t.header.Part.Fingerprint == 0 {
		return false, nil
	}
	if dependency, err := t.checkEarlierConflicts(part); dependency.isSet() || err != nil {
		return false, err
	}
	executions, err := t.shard.ListLaterPartExecutions(t.header.Generation, t.header.Part.Fingerprint, listWrittenKeys(part))
	return slices.ContainsFunc(executions, func(execution Execution) bool { return t.isRetry(execution) && !execution.IsRewound }), err
}

// isListed reports whether the work list has the conflict that a run has found for the transaction.
func (t *Transaction) isListed() bool {
	return t.item.State == ItemOpen && !t.item.IsWithheld && t.item.Generation >= t.header.Generation
}

// findRecovery returns the record of a retained intent that has written the part. It is zero if that intent is still prepared.
func (t *Transaction) findRecovery() (record Record, isFound bool, err error) {
	key := makeAttemptKey(t.header.Part.Attempt)
	if t.shard.HasIntent(t.header.Part.Attempt) {
		return record, true, nil
	}
	for generation := t.header.Generation; generation <= t.context.LastGeneration && !isFound && err == nil; generation++ {
		record, isFound, err = t.selectRecords(generation).loadKeyRecord(key, recoveredSuffix)
	}
	return record, isFound, err
}

// loadPartHistory is loadHistory for a part. Only the home has the WorkItem.
func (t *Transaction) loadPartHistory(part *command.Reapplication) error {
	if t.header.Part.IsHome() {
		return t.loadHistory(part)
	}
	return t.loadPresence(part)
}

// findExecutedMark reports whether an export has executed the transaction again, which only its home records.
func (t *Transaction) findExecutedMark() (isFound bool, err error) {
	for generation := t.header.Generation - 1; generation <= t.header.Generation+1 && !isFound && err == nil; generation++ {
		isFound, err = t.selectRecords(generation).findMark(AppendID(nil, t.header.GetID()), markExecuted)
	}
	return isFound, err
}

// findWholeDecision follows loadHistory. It returns the zero value unless the transaction is present, or the work list decides it.
func (t *Transaction) findWholeDecision() (command.Result, error) {
	isExecuted, err := t.findExecutedMark()
	if err != nil {
		return command.Result{}, err
	}
	retry, isRetried, err := t.records.loadKeyRecord(AppendID(nil, t.header.GetID()), string(markRetried))
	switch {
	case isRetried || err != nil:
	case t.header.Action == command.ReapplyListParts && t.header.IsRepair: // Retained entries precede every resolution.
		retry, isRetried = t.storeRetriedMark(max(t.lastRetry, 1)), true
	case t.presence == presenceWhole: // A rerun must find that after the release of the request IDs.
		retry, isRetried = t.storeRetriedMark(t.lastRetry), true
	}
	switch {
	case err != nil:
		return command.Result{}, err
	case retry.Payload != 0 && !isExecuted && t.item.State != ItemDiscarded && t.item.Resolution == command.Resolution{}:
		t.lastRetry = max(t.lastRetry, base.Version(retry.Payload))
		return command.Result{Status: command.StatusRetried}, nil
	case isRetried || isExecuted || t.item.State == ItemApplied:
		if t.item.State == ItemOpen && t.header.Action == command.ReapplyTransaction { // The prepare is the last command of its run.
			t.closeWorkItem(ItemApplied)
		}
		return command.Result{Status: command.StatusApplied, Replayed: true}, nil
	case t.item.State == ItemDiscarded:
		return command.Result{Status: command.StatusDiscarded, Replayed: true}, nil
	case t.header.IsResolution() && t.item.State != ItemOpen:
		return command.Result{Status: command.StatusConflictUnknown}, nil
	case t.header.IsResolution() && t.item.Status == command.StatusPartsMissing:
		return command.Result{Status: command.StatusPartsMissing}, nil
	case t.header.IsResolution() && t.lastRetry != 0 && t.presence == presenceUnknown: // A resolved revert may have erased it.
		return command.Result{Status: command.StatusRetried}, nil
	case !t.header.IsResolution() && t.isListed():
		return t.describeItem(true), nil
	default:
		return command.Result{}, nil
	}
}

func (t *Transaction) storeRetriedMark(erasableRetry base.Version) Record {
	record := Record{Transaction: t.context.Version, Payload: uint64(erasableRetry)}
	t.records.storeKeyRecord(AppendID(nil, t.header.GetID()), string(markRetried), record)
	return record
}

func (t *Transaction) describeItem(isReplayed bool) command.Result {
	return command.Result{Status: t.item.Status, FailedCondition: t.item.WriteIndex, Version: t.item.Version, Replayed: isReplayed}
}

func (t *Transaction) findPartConflict(part *command.Reapplication) (conflict, error) {
	if t.header.IsResolution() {
		checkObsolete := t.checkOverwrittenAdditions
		if t.header.IsRepair {
			checkObsolete = t.checkPartRepair
		} else if t.isUnsafeToRepeat(part) {
			return conflict{status: command.StatusPresenceUnknown}, nil
		}
		if obsolete, err := checkObsolete(part); obsolete.isSet() || err != nil {
			return obsolete, err
		}
		if unknown, err := t.checkUnknownPositions(part); unknown.isSet() || err != nil {
			return unknown, err
		}
		if restored, err := t.checkRestoredAdditions(part, t.header.Epoch); restored.isSet() || err != nil {
			return restored, err
		}
		if expiring, err := t.checkExpiringCounters(part); expiring.isSet() || err != nil || t.header.OverridesRejection || t.header.IsRepair {
			return expiring, err
		}
		return t.checkRequests(part)
	}
	t.canRenumber = true
	found, _, err := t.findConflict(part)
	if !found.isSet() && len(part.Requests) > 0 && t.hasClientCommand() && !t.retries.IsComplete { // No sum shows a retry.
		found.status = command.StatusRejectionsUnknown
	}
	if found.isSet() || err != nil {
		return found, err
	}
	return t.checkExpiredCounters(part)
}

// executeMultiTagCommand is ExecuteCommand for the commands that write no part.
func (t *Transaction) executeMultiTagCommand() (command.Result, error) {
	hasIntent := t.shard.HasIntent(t.header.Part.Attempt) || t.shard.HasRetainedIntent(t.header.Generation, t.header.Part.Fingerprint)
	if hasIntent || t.header.Action == command.ReapplyListParts && t.shard.IsReexecuting(t.header.GetID()) {
		return command.Result{Status: command.StatusShardLocked}, nil
	}
	switch t.recordMergedRejections(); t.header.Action {
	case command.ReapplyCheckPart:
		return t.previewPart()
	case command.ReapplyListParts:
		return t.listParts()
	case command.ReapplyBlockPart:
		t.Verdict.conflict.status = t.header.WithheldStatus
		return command.Result{Status: command.StatusApplied}, t.blockKeys(t.header)
	case command.ReapplyExpireCounter:
		return t.expireCounter()
	default: // Only a prepare may execute a part.
		return command.Result{Status: command.StatusJobMalformed}, nil
	}
}

// previewPart is CheckPart with the result of previewCounters. It confirms the writes of a retained intent.
func (t *Transaction) previewPart() (command.Result, error) {
	if err := t.listEarlierReplacements(); err != nil {
		return command.Result{}, err
	}
	result, err := t.CheckPart(t.header)
	if err != nil {
		return result, err
	}
	switch result.Status {
	case command.StatusApplicable:
		result.Counters, err = t.previewCounters(t.header)
	case command.StatusPartRecovered:
		if err := t.confirmRecovery(); err != nil {
			return result, err
		}
		if err := t.confirmRepeatedAttempt(); err != nil {
			return result, err
		}
		return t.checkRecoveredPart()
	case command.StatusRetried: // The home takes another attempt for a retry.
		err = t.confirmRepeatedAttempt()
	}
	return result, err
}

// checkRecoveredPart is checkRetriedHome for a part with command.StatusPartRecovered. Replayed means that the home has closed
// its listing as a retry.
func (t *Transaction) checkRecoveredPart() (command.Result, error) {
	if err := t.loadPartHistory(t.header); err != nil {
		return command.Result{}, err
	}
	if t.item.State == ItemApplied || t.item.State == ItemDiscarded {
		if isRetried, err := t.records.findMark(AppendID(nil, t.header.GetID()), markRetried); isRetried || err != nil {
			return command.Result{Status: command.StatusPartRecovered, Replayed: true}, err
		}
	}
	found, err := t.checkEarlierConflicts(t.header)
	if found.isSet() {
		return command.Result{Status: command.StatusRecoveredDependent, FailedCondition: found.writeIndex}, err
	}
	return command.Result{Status: command.StatusPartRecovered}, err
}

func (t *Transaction) confirmRecovery() error {
	key := makeAttemptKey(t.header.Part.Attempt)
	if t.presence == presencePart { // A rerun must find that after the release of the request IDs.
		t.records.storeKeyRecord(key, recoveredSuffix, Record{Transaction: t.context.Version, Payload: 1})
		return nil
	}
	record, isFound, err := t.records.loadKeyRecord(key, recoveredSuffix)
	if !isFound || record.Payload != 0 || err != nil {
		return err
	}
	if err := t.confirmRetainedWrites(record.Transaction); err != nil {
		return err
	}
	t.records.storeKeyRecord(key, recoveredSuffix, Record{Transaction: record.Transaction, Payload: 1, IsPermanent: true})
	finished := Record{Transaction: record.Transaction, Payload: uint64(t.header.Version), IsPermanent: true}
	t.records.storeKeyRecord(codec.AppendUint64(nil, t.getRequest(t.header).Fingerprint), finishedSuffix, finished)
	return nil
}

// restoreOldVersion gives the execution by a confirmed intent its version in the old site. With the one of the promoted site, it would
// count as a retry of each later execution of the request, which a revert permits.
func (t *Transaction) restoreOldVersion(part *command.Reapplication, executions []Execution) error {
	if len(executions) == 0 || !t.header.IsMultiTag() {
		return nil
	}
	finished, isFound, err := t.records.loadKeyRecord(codec.AppendUint64(nil, t.getRequest(part).Fingerprint), finishedSuffix)
	for index := range executions {
		if isFound && executions[index].Version == finished.Transaction && base.Version(finished.Payload) < t.header.Version {
			executions[index].Version, t.finishedVersion, t.retries.HasSuccess = base.Version(finished.Payload), finished.Transaction, false
		}
	}
	return err
}

// listParts returns the decision of the home, which is the conflict of the header unless it has had another.
func (t *Transaction) listParts() (command.Result, error) {
	header := t.header
	if err := t.loadHistory(header); err != nil {
		return command.Result{}, err
	}
	decided, err := t.findWholeDecision()
	if decided.Status == command.StatusRetried {
		decided = t.decideRetriedListing()
	}
	isOpen := t.item.State == ItemOpen
	switch {
	case err != nil:
		return decided, err
	case decided.Status == command.StatusApplied && isOpen:
		t.closeWorkItem(ItemApplied)
		return decided, nil
	case header.WithheldStatus == command.StatusPartRecovered:
		return command.Result{Status: header.WithheldStatus}, t.closeRecoveredItem()
	case isOpen && header.WithheldStatus == command.StatusRequestIDReused:
	case isOpen && header.WithheldStatus == command.StatusPresenceUnknown && t.item.WriteCount <= header.CountWrites():
	case decided.Status != 0:
		if isOpen && t.item.Generation > header.Generation { // Like any other conflict of both exports, it takes its order from the earlier one.
			t.item.Epoch, t.item.Rank = header.Epoch, header.Rank
			t.shard.StoreWorkRecord(MakeItemKey(t.item.ID), t.item.EncodeValue())
		}
		return decided, nil
	case isOpen && header.WithheldStatus == command.StatusPartsMissing && t.item.WriteCount >= header.CountWrites():
		return t.describeItem(true), nil
	}
	t.Verdict = Verdict{conflict: conflict{header.WithheldStatus, header.FirstWriteIndex}}
	t.Verdict.contents.AddPart(header)
	t.storeWorkPart(header, true)
	return t.describeItem(false), nil
}

// decideRetriedListing replaces the command.StatusRetried of findWholeDecision. Only the sender knows whether a part depends on a
// conflict or awaits a repair. With command.StatusPartRecovered it confirms that none does, unless IsTentative says that it lacks
// some. A run with all parts can then list the transaction again.
func (t *Transaction) decideRetriedListing() command.Result {
	switch {
	case t.header.WithheldStatus == command.StatusPartRecovered:
		if !t.header.IsTentative {
			t.storeRetriedMark(0)
			t.confirmRetryInOtherExport()
		}
		return command.Result{Status: command.StatusApplied, Replayed: true}
	case t.isListed():
		return t.describeItem(true)
	default:
		return command.Result{}
	}
}

// confirmRetryInOtherExport keeps a rerun of the other export from listing a transaction that a resolution has found intact. Only the
// confirmation by a resolution has no Writes.
func (t *Transaction) confirmRetryInOtherExport() {
	id := t.header.GetID()
	for generation := max(id.Generation, t.context.LastGeneration-1); generation <= t.context.LastGeneration && len(t.header.Writes) == 0; generation++ {
		if generation != t.header.Generation && t.state.FindProgress(generation) != nil {
			t.selectRecords(generation).storeKeyRecord(AppendID(nil, id), string(markRetried), Record{Transaction: t.context.Version})
		}
	}
}

// closeRecoveredItem closes an open item, unless it writes a key that the present parts of the header do not.
func (t *Transaction) closeRecoveredItem() error {
	if t.item.State != ItemOpen || len(t.header.Writes) == 0 {
		return nil
	}
	stored, err := t.shard.LoadWorkRecord(MakePartKey(t.item.ID, 0))
	if err != nil || stored == nil {
		return err
	}
	listed, err := command.DecodeStoredReapplication(stored)
	if err != nil {
		return schema.MakeRecordError([]byte{byte(schema.KindInternal)})
	}
	isPresent := map[string]bool{}
	for _, write := range t.header.Writes {
		isPresent[string(write.Key)] = true
	}
	if !slices.ContainsFunc(listed.Writes, func(write command.ExportedWrite) bool { return !write.IsCondition && !isPresent[string(write.Key)] }) {
		t.closeWorkItem(ItemApplied)
	}
	return nil
}

// PlanPartWrite precedes the commit of a part that CheckPart has accepted. It does the reads of the returned function, which
// records that commit.
func (t *Transaction) PlanPartWrite(part *command.Reapplication) (_ func(), err error) {
	if t.header.Part.IsHome() {
		if t.item, err = t.loadWorkItem(); err != nil {
			return nil, err
		}
	}
	closeItem := func() {
		if t.item.State == ItemOpen {
			t.closeWorkItem(ItemApplied)
		}
	}
	if t.header.IsResolution() {
		recordSums, err := t.planExpiringSums(part)
		return func() {
			recordSums()
			t.recordWrittenKeys(part, nil)
			closeItem()
		}, err
	}
	overlaps, err := t.loadOverlaps(part)
	if err != nil {
		return nil, err
	}
	renumberKeys, err := t.records.planRenumbering(t.shard, part.Writes, t.context.Version, t.header)
	return func() {
		renumberKeys()
		t.recordWrittenKeys(part, nil)
		closeItem()
		t.recordMergedRejections()
		if t.header.Part.IsHome() {
			t.records.storeKeyRecord(AppendID(nil, t.header.GetID()), string(markExecuted), Record{Transaction: t.context.Version, IsPermanent: true})
		}
		for index := range part.Requests {
			t.recordPossibleRetry(&part.Requests[index])
		}
		for index := range part.Writes {
			t.storeMarks(&part.Writes[index])
		}
		t.updateOverlaps(part, overlaps)
	}, err
}

// PlanRecovery is PlanPartWrite for an intent of attempt that the last promotion has retained. The old site may have written
// it too, and then exports it. fingerprint is zero without a request ID.
func PlanRecovery(
	shard Shard, context Context, state *State, attempt command.Attempt, fingerprint uint64, writes []command.ExportedWrite,
) (func(), error) {
	if state.FindProgress(context.LastGeneration) == nil {
		return func() {}, nil
	}
	records := recordSet{shard, state, context.LastGeneration}
	renumberKeys, err := records.planRenumbering(shard, writes, context.Version, nil)
	return func() {
		renumberKeys()
		records.storeKeyRecord(makeAttemptKey(attempt), recoveredSuffix, Record{Transaction: context.Version, IsPermanent: true})
		records.storeRetainedRequest(shard, fingerprint, context.Version)
	}, err
}
