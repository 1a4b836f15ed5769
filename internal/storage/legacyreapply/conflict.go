package legacyreapply

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/reapply"
)

// isLegacy reports whether the command is from below version.V3. Replicas of that version apply it too, so it must have
// exactly the conflicts that they find.
func (r reapplier) isLegacy() bool { return r.Generation == 0 }

// hasClientCommand reports whether the shard has applied a client's command since the promotion. Only those advance the
// clock, so it is false for as long as writes are held.
func (r reapplier) hasClientCommand() bool {
	return r.context.LastClientTerm != 0 && r.context.LastClientTerm.CountPromotions() >= r.promotionCount
}

// findConflict returns StatusApplicable if there is none. conflicts has the first conflict of each key, or zero, and
// position is the version of the last Reapplication. isRepeated is that of exportOverlap.
func (r reapplier) findConflict(conflicts []reapply.Record, position base.Version, hasPassed, isRepeated bool) (command.Result, error) {
	if hasPassed && r.TracksCommandConflicts {
		if first, found, err := r.shard.LoadRecord(r.makeConflictKey()); found || err != nil {
			return command.Result{Status: command.Status(first.Payload), FailedCondition: int(first.Payload >> statusBitCount), Replayed: true}, err
		}
	}
	if isLost, err := r.isProgressLost(position, hasPassed); isLost || err != nil {
		return command.Result{Status: command.StatusProgressLost, Replayed: hasPassed}, err
	}
	for index, conflict := range conflicts {
		if version := conflict.Transaction; version != 0 && version <= r.Version {
			return command.Result{Status: command.Status(conflict.Payload), FailedCondition: index, Replayed: hasPassed}, nil
		}
	}
	if hasPassed {
		return command.Result{Status: command.StatusApplied, Version: r.Version, Replayed: true}, nil
	}
	if isRepeated {
		return command.Result{Status: command.StatusApplicable}, nil
	}
	var retainedAttempt base.Version
	for index := range r.Requests {
		status, version, err := r.checkRequest(&r.Requests[index])
		if status != command.StatusApplicable || err != nil {
			return command.Result{Status: status}, err
		}
		retainedAttempt = version
	}
	result, err := r.checkWrites(retainedAttempt)
	if result.Status == command.StatusApplicable && err == nil && r.TracksCommandConflicts {
		result, err = r.checkSupersededWrites()
	}
	if result.Status == command.StatusApplicable && err == nil && !r.isLegacy() {
		result.Status, err = r.checkShard(position)
	}
	if result.Status == command.StatusApplicable && err == nil && r.TracksCommandConflicts {
		result, err = r.checkClientConditions()
	}
	if result.Status == command.StatusApplicable && err == nil && r.IsMerged && r.hasClientCommand() {
		return r.checkRejectedKeys()
	}
	return result, err
}

// checkClientConditions finds a write that would falsify, in retrospect, the condition of a client's transaction. Without
// the tombstones, the Reapplication counts as following that transaction, which its own unchanged conditions allow.
func (r reapplier) checkClientConditions() (command.Result, error) {
	for index := range r.Writes {
		if r.Writes[index].IsCondition {
			continue
		}
		isFound, err := r.findLaterAccess(r.Writes[index].Key, LaterConditionSuffix)
		if !isFound && err == nil && r.hasClientCommand() {
			isFound, _, err = r.findTombstone(reapply.KeyInCondition, r.Writes[index].Key)
		}
		if isFound || err != nil {
			return command.Result{Status: command.StatusKeyInCondition, FailedCondition: index}, err
		}
	}
	return command.Result{Status: command.StatusApplicable}, nil
}

// checkRejectedKeys recognizes a rejected retry by its keys, because a merged transaction may lack its request ID.
func (r reapplier) checkRejectedKeys() (command.Result, error) {
	for index := range r.Writes {
		if r.Writes[index].IsCondition { // A retry would not write that key.
			continue
		}
		isRejected, isKnown, err := r.findTombstone(reapply.WriteRejected, r.Writes[index].Key)
		if isRejected || !isKnown {
			return command.Result{Status: command.StatusRejectionsUnknown, FailedCondition: index}, err
		}
	}
	return command.Result{Status: command.StatusApplicable}, nil
}

// checkRequest returns StatusRequestIDReused if a client is known to have retried request since the promotion. It also
// returns the version that the shard remembers for a successful attempt, or zero.
func (r reapplier) checkRequest(request *command.RequestRecord) (command.Status, base.Version, error) {
	record, isRemembered, err := r.shard.FindRequest(request.RequestID)
	var version base.Version
	if record.Result.Status == command.StatusApplied {
		version = record.Result.Version
	}
	// A retry since the promotion has a higher version. Any other success is the old site's, and was retained or put back.
	isOriginal := version != 0 && version <= request.Result.Version && !r.isLegacy()
	switch {
	case err != nil || !r.hasClientCommand():
		return command.StatusApplicable, version, err
	case isRemembered && !isOriginal:
		return command.StatusRequestIDReused, version, nil
	case r.isLegacy():
		return command.StatusApplicable, version, nil
	}
	isRejected, _, err := r.findTombstone(reapply.RequestRejected, request.RequestID)
	if isRejected {
		return command.StatusRequestIDReused, version, err
	}
	return command.StatusApplicable, version, err
}

// checkWrites returns the first conflict of a key. retainedAttempt is the version of another attempt of the same request.
func (r reapplier) checkWrites(retainedAttempt base.Version) (command.Result, error) {
	for index := range r.Writes {
		write := &r.Writes[index]
		current, err := r.shard.ReadVersion(write.Key)
		// Every version since the promotion is above the exported ones. An overlapping export has stored an equal one.
		isChanged := current > max(write.Version, r.LastDiverged)
		if r.isLegacy() {
			isChanged = current >= write.Version || r.NeedsUnchangedShard && r.hasClientCommand()
		}
		isKnown := true
		if err == nil && !isChanged && current == 0 && r.hasClientCommand() {
			isChanged, isKnown, err = r.findDelete(write)
		}
		if err == nil && !isChanged && current == 0 {
			var isRecorded bool
			isChanged, isRecorded, err = r.findLaterDelete(write)
			isKnown = isKnown && isRecorded
		}
		if err == nil && !isChanged && current == 0 {
			isChanged, err = r.findEarlierAbsence(write)
		}
		switch {
		case isChanged || err != nil:
			return command.Result{Status: command.StatusConditionFailed, FailedCondition: index, Version: current}, err
		case !isKnown:
			return command.Result{Status: command.StatusDeletesUnknown, FailedCondition: index}, nil
		case r.isDiverged(write, current, retainedAttempt):
			if isReapplied, err := r.isAbsenceReapplied(write.Key, current); !isReapplied {
				return command.Result{Status: command.StatusDiverged, FailedCondition: index, Version: current}, err
			}
		}
	}
	return command.Result{Status: command.StatusApplicable}, nil
}

// isAbsenceReapplied reports whether key is absent because of an earlier exported transaction, and not of a retained entry.
func (r reapplier) isAbsenceReapplied(key []byte, current base.Version) (isFound bool, err error) {
	if r.TracksCommandConflicts && current == 0 {
		_, isFound, err = r.shard.LoadRecord(r.makeAbsenceKey(key))
	}
	return isFound, err
}

// findDelete is findTombstone for a write whose key is absent. If its required value has expired, a client's transaction may
// rely on that. Only the condition tombstones tell, which a promotion below version.V4 does not start.
func (r reapplier) findDelete(write *command.ExportedWrite) (isFound, isKnown bool, err error) {
	isFound, isKnown, err = r.findTombstone(reapply.KeyDeleted, write.Key)
	if isKnown && !isFound && r.requiresValue(write) && r.context.HasExpiryClock {
		_, isKnown, err = r.findTombstone(reapply.KeyInCondition, nil)
	}
	return isFound, isKnown, err
}

// requiresValue reports whether write is known to depend on a value of its key. A merged transaction of a promotion below
// version.V4 has no conditions to check.
func (r reapplier) requiresValue(write *command.ExportedWrite) bool {
	return r.TracksCommandConflicts && write.IsUpdate && !r.IsMerged
}

// isDiverged reports whether write was computed without the retained entry that gave its key the version current.
// Replacing that value would leave the transaction of that entry in part.
func (r reapplier) isDiverged(write *command.ExportedWrite, current, retainedAttempt base.Version) bool {
	switch {
	case current > write.Version:
		return true
	case r.IsUnconditional || r.LastDiverged == 0 || write.IsRewritten:
		return false
	case current == 0:
		return (write.Delete || write.IsUpdate) && retainedAttempt == 0 // A retained entry may have deleted the key.
	default:
		return current >= r.FirstDiverged && current <= r.LastDiverged && current != write.Version && current != retainedAttempt
	}
}

// checkShard returns the conflicts that concern no single key.
func (r reapplier) checkShard(position base.Version) (command.Status, error) {
	hasMoved := r.ComparedAt != 0 && position > r.ComparedAt && position != r.Version
	if hasMoved || (r.NeedsUnchangedShard || r.ComparedAt != 0) && r.hasClientCommand() {
		return command.StatusShardChanged, nil
	}
	if r.IsRefused {
		return command.StatusRefused, nil
	}
	// An export of an earlier promotion always needs the tombstones. Without them that promotion was below version.V3,
	// and the export does not say whether it builds on removed writes.
	isEarlierPromotion := r.promotionCount != r.context.PromotionCount
	mayBeRejected := len(r.Requests) > 0 && !r.IsUnconditional && r.hasClientCommand() && r.context.HasExpiredPeriod
	if !isEarlierPromotion && !mayBeRejected {
		return command.StatusApplicable, nil
	}
	if _, isKnown, err := r.findTombstone(reapply.RequestRejected, nil); !isKnown {
		return command.StatusRejectionsUnknown, err
	}
	return command.StatusApplicable, nil
}

// findTombstone is Shard.FindTombstone for the generation of r.
func (r reapplier) findTombstone(event reapply.Event, subject []byte) (isFound, isKnown bool, err error) {
	isFound, isKnown, err = r.shard.FindTombstone(r.promotionCount, event, subject)
	if isFound || !isKnown || event != reapply.KeyDeleted || !r.TracksCommandConflicts {
		return isFound, isKnown, err
	}
	isIncomplete, err := r.shard.MayLackExpiryTombstones(r.promotionCount)
	return false, !isIncomplete, err
}

func (r reapplier) checkSupersededWrites() (command.Result, error) {
	index, err := r.shard.FindSupersededWrite(&r.ReapplicationRules, r.Writes)
	if index >= 0 {
		return command.Result{Status: command.StatusSuperseded, FailedCondition: index}, err
	}
	return command.Result{Status: command.StatusApplicable}, err
}

// isProgressLost reports whether a salvage may have dropped the position, or a record of a key that decides the result of r.
// position is the version of the last Reapplication.
func (r reapplier) isProgressLost(position base.Version, hasPassed bool) (bool, error) {
	if !r.TracksCommandConflicts {
		return false, nil
	}
	lostPosition, err := r.loadSuffixedRecord(LostPositionSuffix)
	if isLost := lostPosition.Transaction != 0; isLost || err != nil {
		return isLost, err
	}
	lostConflicts, err := r.loadSuffixedRecord(LostConflictsSuffix)
	if lostConflicts.Transaction == 0 || err != nil {
		return false, err
	}
	firstCommand, err := r.loadSuffixedRecord(RecordedPartsSuffix)
	switch {
	case err != nil:
		return false, err
	case position != 0 && firstCommand.Transaction == 0: // Below version.V4, only the records of its keys show a conflict.
		return true, nil
	case hasPassed:
		return false, nil
	// The export of another promotion stores records of keys without a conflict. A started transaction was checked as a whole.
	case r.context.PromotionCount > 1 && position != r.Version:
		return true, nil
	}
	firstConflict, err := r.loadSuffixedRecord(FirstConflictSuffix)
	return firstConflict.Transaction != 0 && uint64(firstConflict.Epoch) <= lostConflicts.Payload, err
}
