package reapply

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/core/command"
)

// conflictRules are in the order of their precedence. Each takes one part of a transaction, and only reads.
var conflictRules = [...]func(*Transaction, *command.Reapplication) (conflict, error){
	(*Transaction).checkDiscarded,
	(*Transaction).checkLostRecords,
	(*Transaction).checkEarlierConflicts,
	(*Transaction).checkRequests,
	(*Transaction).checkUnknownValues,
	(*Transaction).checkKeys,
	(*Transaction).checkDivergedReplacements,
	(*Transaction).checkSupersededWrites,
	(*Transaction).checkShard,
	(*Transaction).checkClientConditions,
	(*Transaction).checkRejectedWrites,
	(*Transaction).checkRewind,
	(*Transaction).checkOverlaps,
	(*Transaction).checkDeltas,
}

// historyRuleCount is the number of the first conflictRules that also apply to a transaction which is already present.
const historyRuleCount = 3

// findConflict is the only validation of a transaction, small or large, real or in a dry run. It returns the first of conflictRules
// that part violates, if any.
func (t *Transaction) findConflict(part *command.Reapplication) (found conflict, ruleIndex int, err error) {
	if t.header.IsRejection {
		return conflict{}, 0, nil
	}
	for ruleIndex = range conflictRules {
		if found, err = conflictRules[ruleIndex](t, part); found.isSet() || err != nil {
			break
		}
	}
	// Any other status would state that the transaction is absent.
	if t.presence == presenceUnknown && (found.isSet() || t.isUnsafeToRepeat(part)) && !slices.Contains(finalStatuses, found.status) {
		found = conflict{status: command.StatusPresenceUnknown}
	}
	return found, ruleIndex, err
}

// checkEachWrite returns the first status of check that is not zero.
func checkEachWrite(part *command.Reapplication, check func(*command.ExportedWrite) (command.Status, error)) (conflict, error) {
	for index := range part.Writes {
		if status, err := check(&part.Writes[index]); status != 0 || err != nil {
			return conflict{status, index}, err
		}
	}
	return conflict{}, nil
}

// selectStatus returns status if isConflict is set, and otherwise zero.
func selectStatus(isConflict bool, status command.Status) command.Status {
	if isConflict {
		return status
	}
	return 0
}

// findClientEvent needs no record if no client has written since the promotion.
func (t *Transaction) findClientEvent(event Event, subject []byte) (Evidence, error) {
	if !t.hasClientCommand() {
		return EventAbsent, nil
	}
	return t.shard.FindEvent(t.header.Generation, event, subject)
}

// checkDiscarded finds a transaction that an operator has discarded before the shard decided it.
func (t *Transaction) checkDiscarded(*command.Reapplication) (conflict, error) {
	return conflict{status: selectStatus(t.item.State == ItemDiscarded, command.StatusDiscarded)}, nil
}

func (t *Transaction) checkLostRecords(*command.Reapplication) (conflict, error) {
	return conflict{status: selectStatus(t.progress.LostRecords != 0, command.StatusProgressLost)}, nil
}

// checkEarlierConflicts finds a key whose exported value builds on a write that was not installed.
func (t *Transaction) checkEarlierConflicts(part *command.Reapplication) (conflict, error) {
	found, err := checkEachWrite(part, func(write *command.ExportedWrite) (command.Status, error) {
		earlier, err := t.loadKeyConflict(write.Key)
		isLater := t.header.IsMultiTag() && earlier.transaction >= t.header.Version // No position orders the parts.
		isIndependent := earlier.transaction == 0 || isLater || earlier.hasOnlyDeltas && t.isCommutative(write)
		return selectStatus(!isIndependent, command.StatusDependent), err
	})
	if found.isSet() || err != nil {
		return found, err
	}
	return t.checkErasedRetry(part)
}

// loadKeyConflict includes the conflicts of the export that has the undone transactions of this one.
func (t *Transaction) loadKeyConflict(key []byte) (keyConflict, error) {
	own, err := t.records.loadKeyConflict(key)
	if err != nil || t.progress.UndonePosition == 0 || own.transaction != 0 && !own.hasOnlyDeltas {
		return own, err
	}
	removed, err := t.selectRecords(t.header.Generation + 1).loadKeyConflict(key)
	return cmp.Or(removed, own), err
}

// findVersion3Conflict returns the decision on a transaction for which only its keys have records.
func (t *Transaction) findVersion3Conflict(part *command.Reapplication) (conflict, error) {
	return checkEachWrite(part, func(write *command.ExportedWrite) (command.Status, error) {
		earlier, err := t.records.loadKeyConflict(write.Key)
		return selectStatus(earlier.transaction <= t.header.Version, earlier.status), err
	})
}

// checkRequests finds a request that a client has retried since the promotion.
func (t *Transaction) checkRequests(part *command.Reapplication) (conflict, error) {
	if t.retries.HasRejection || t.earlierPresence == presenceReturned {
		return conflict{status: command.StatusRequestIDReused}, nil
	}
	for index := 0; index < len(part.Requests) && (t.hasClientCommand() || t.isEarlierExport()); index++ {
		request := &part.Requests[index]
		first, isRemembered, err := t.shard.FindRequest(request.RequestID)
		if err != nil {
			return conflict{}, err
		}
		// A retry since the promotion has a higher version. Any other success is the old site's, and was retained or put back.
		isOriginal := first.Result.Status == command.StatusApplied && first.Result.Version != 0 && first.Result.Version <= request.Result.Version
		isOriginal = isOriginal || first.PastEpochs.Precedes(request.PastEpochs, t.header.Generation)
		isOriginal = isOriginal || t.finishedVersion != 0 && first.Result.Version == t.finishedVersion
		if isFound, err := t.findLaterMark(request.RequestID, markLaterRejection); isFound || err != nil {
			return conflict{status: command.StatusRequestIDReused}, err
		}
		rejection, err := t.findClientEvent(RequestRejected, request.RequestID)
		if isRemembered && !isOriginal || rejection == EventFound || err != nil {
			return conflict{status: command.StatusRequestIDReused}, err
		}
	}
	return conflict{}, nil
}

// checkKeys finds a written or required key that is not in the state from which the old site continued.
func (t *Transaction) checkKeys(part *command.Reapplication) (conflict, error) {
	return checkEachWrite(part, func(write *command.ExportedWrite) (command.Status, error) {
		current, err := t.shard.ReadVersion(write.Key)
		if err != nil {
			return 0, err
		}
		switch state, err := t.records.loadKeyState(write.Key, current); {
		case err != nil:
			return 0, err
		case state.isRenumbered && state.unconfirmedCount == 0 && write.HadTTL && (write.Delete || current == 0 || t.isCommutative(write)):
			if current != 0 { // Concurrent additions have no order, and a value with a ttl stores no SumOrigin.
				return 0, nil
			}
			return t.checkAbsentKey(write)
		// An addition does not commute with the delete of a retained intent that the old site may have aborted.
		case state.isRenumbered && !state.precedesPosition(t.header.Version) && (!t.isCommutative(write) || current == 0 && state.unconfirmedCount > 0):
			return command.StatusConditionFailed, nil
		case state.precedesPosition(t.header.Version) && current != 0 && t.canRenumber:
			t.needsRenumbering = t.needsRenumbering || !write.IsCondition && !t.isCommutative(write)
			return 0, nil
		case current == 0:
			return t.checkAbsentKey(write)
		case current > write.Version && t.isCommutative(write):
			return t.checkChangedCounter(write)
		case t.isDiverged(current) && t.isCommutative(write) && !t.header.IsMultiTag(): // checkExpiredCounters does this for a part.
			value, err := t.shard.ReadValue(write.Key)
			return selectStatus(value.Expiry.Deadline != 0, command.StatusDiverged), err
		// Every version since the promotion is above the exported ones. An overlapping export has stored an equal one.
		case current > max(write.Version, t.header.LastDiverged):
			return command.StatusConditionFailed, nil
		}
		// Replacing the value of a retained entry that the old site discarded would leave its transaction in part.
		isDiscarded := t.mayDiverge(write) && t.isDiverged(current) && current != write.Version
		return selectStatus(current > write.Version || isDiscarded, command.StatusDiverged), nil
	})
}

// mayDiverge reports whether write conflicts with a diverged entry that has changed its key. Such an entry counts like the command
// of a client: even an unconditional put would replace a write whose retry is then skipped.
func (t *Transaction) mayDiverge(write *command.ExportedWrite) bool {
	return t.header.LastDiverged != 0 && !write.IsRewritten && !t.isCommutative(write)
}

// mayFollowDivergedDelete takes a write whose key is absent. A diverged delete leaves no tombstone.
func (t *Transaction) mayFollowDivergedDelete(write *command.ExportedWrite) bool {
	isDelta := t.header.IsMultiTag() && t.isCommutative(write) // The sum of a single-tag addition would bring back the deleted value.
	return t.header.LastDiverged != 0 && !t.header.IsUnconditional && !write.IsRewritten && !isDelta && (write.Delete || write.IsUpdate)
}

func (t *Transaction) checkAbsentKey(write *command.ExportedWrite) (command.Status, error) {
	if status, err := t.checkRecordedDeletes(write); status != 0 || err != nil || !t.mayFollowDivergedDelete(write) {
		return status, err
	}
	isReapplied, err := t.records.findReappliedAbsence(write.Key) // Otherwise a retained entry may have deleted the key.
	return selectStatus(!isReapplied, command.StatusDiverged), err
}

// checkRecordedDeletes takes a write whose key has been absent since the promotion, at least for a time.
func (t *Transaction) checkRecordedDeletes(write *command.ExportedWrite) (command.Status, error) {
	byClient, err := t.findClientDelete(write)
	if err != nil {
		return 0, err
	}
	switch byExport, err := t.findExportedDelete(write); {
	case err != nil:
		return 0, err
	case max(byClient, byExport) == EventFound:
		return command.StatusConditionFailed, nil
	case max(byClient, byExport) == EventUnknown:
		return command.StatusDeletesUnknown, nil
	default:
		return 0, nil
	}
}

// findClientDelete takes a write whose key is absent. If its required value has expired, a client's transaction may rely
// on that, which only the records of conditions rule out.
func (t *Transaction) findClientDelete(write *command.ExportedWrite) (Evidence, error) {
	deletion, err := t.findClientEvent(KeyDeleted, write.Key)
	if deletion != EventAbsent || err != nil || !t.requiresValue(write) || !t.context.HasExpiringKeys {
		return deletion, err
	}
	conditions, err := t.findClientEvent(KeyInCondition, nil)
	return min(conditions, EventUnknown), err
}

// requiresValue reports whether write is known to depend on a value of its key. Every write of a merged transaction may.
func (t *Transaction) requiresValue(write *command.ExportedWrite) bool {
	return write.IsUpdate && !t.header.IsMerged
}

func (t *Transaction) checkSupersededWrites(part *command.Reapplication) (conflict, error) {
	if !t.records.hasRecords(ShardRecords) {
		return conflict{}, nil
	}
	index, err := t.shard.FindSupersededWrite(&t.header.ReapplicationRules, part.Writes)
	return conflict{selectStatus(index >= 0, command.StatusSuperseded), index}, err
}

// checkShard finds the conflicts that concern no single key or request.
func (t *Transaction) checkShard(part *command.Reapplication) (conflict, error) {
	header := t.header
	hasMoved := header.ComparedAt != 0 && t.progress.Position > header.ComparedAt && !t.completesInterruption()
	if hasMoved || (header.NeedsUnchangedShard || header.ComparedAt != 0) && t.hasClientCommand() {
		return conflict{status: command.StatusShardChanged}, nil
	}
	if header.IsRefused {
		return conflict{status: command.StatusRefused}, nil
	}
	// The export of an earlier promotion always needs the rejections. Without them that promotion was below cluster
	// version 3, and the export does not say whether it builds on removed writes.
	isRejectable := len(part.Requests) > 0 && !header.IsUnconditional
	if isRejectable && t.progress.MayLackRejections || header.IsMerged && (t.progress.MayLackRejections || t.progress.HasDroppedRejection) {
		return conflict{status: command.StatusRejectionsUnknown}, nil
	}
	mayBeRejected := isRejectable && t.hasClientCommand() && t.context.HasExpiredRequests
	if !mayBeRejected && !t.isEarlierExport() || t.retries.IsComplete {
		return conflict{}, nil
	}
	rejections, err := t.shard.FindEvent(header.Generation, RequestRejected, nil)
	return conflict{status: selectStatus(rejections == EventUnknown, command.StatusRejectionsUnknown)}, err
}

// checkClientConditions finds a write that would falsify, in retrospect, the condition of a client's transaction. Without
// a record of that, t counts as following that transaction, which its own unchanged conditions allow.
func (t *Transaction) checkClientConditions(part *command.Reapplication) (conflict, error) {
	return checkEachWrite(part, func(write *command.ExportedWrite) (command.Status, error) {
		if write.IsCondition {
			return 0, nil
		}
		if isFound, err := t.findLaterMark(write.Key, markLaterCondition); isFound || err != nil {
			return command.StatusKeyInCondition, err
		}
		condition, err := t.findClientEvent(KeyInCondition, write.Key)
		return selectStatus(condition == EventFound, command.StatusKeyInCondition), err
	})
}

// checkRejectedWrites recognizes a rejected retry by its keys, because a merged transaction may lack its request ID.
func (t *Transaction) checkRejectedWrites(part *command.Reapplication) (conflict, error) {
	return checkEachWrite(part, func(write *command.ExportedWrite) (command.Status, error) {
		if write.IsCondition || !t.header.IsMerged {
			return 0, nil
		}
		rejection, err := t.findClientEvent(WriteRejected, write.Key)
		return selectStatus(rejection != EventAbsent, command.StatusRejectionsUnknown), err
	})
}

// checkRewind refuses a revert that can build on a restore or a revert which had a conflict. It would let the retries of
// present writes execute again. It also refuses a second execution that can depend on one.
func (t *Transaction) checkRewind(part *command.Reapplication) (conflict, error) {
	if t.progress.HasRewindConflict && part.HasRewindRequest() {
		return conflict{status: command.StatusRefused}, nil
	}
	return conflict{status: selectStatus(t.earlierPresence == presenceEarlier, command.StatusDependent)}, nil
}
