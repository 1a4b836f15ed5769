package legacyreapply

import (
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// exportOverlap relates a Reapplication to the export of the previous or the next promotion.
//
// A promotion that drops an apply exports those transactions again, with other positions. Both exports then continue from the
// keys at that promotion. So a key that one of them writes counts as changed for the other, until that reaches the same write.
type exportOverlap struct {
	// versions is parallel to Writes. It has the version that the other export gave the key, or zero.
	versions []base.Version
	// lastTransaction is the latest of the other export with a write, or zero once this export has reached that.
	lastTransaction base.Version
	// reachesLastTransaction is set if the Reapplication has a write of lastTransaction, and no remaining part.
	reachesLastTransaction bool
	// isRepeated is set if the other export has already performed every write.
	isRepeated bool
	// otherPromotionCount, unless it is zero, is that of the export for which the written keys must be recorded.
	otherPromotionCount uint32
}

// reachedMarker replaces the RemainingPartCount of exportOverlap.lastTransaction once both exports have that. The records of
// the writes that only the other export has stay valid.
const reachedMarker = math.MaxUint64

func (r reapplier) makeOverlapKey(key []byte) []byte {
	return append(r.makeRecordKey(key), OverlapSuffix)
}

// selectPromotion returns r with the records of another promotion.
func (r reapplier) selectPromotion(promotionCount uint32) reapplier {
	r.promotionCount = promotionCount
	return r
}

// loadOverlap takes the version of the last Reapplication.
func (r reapplier) loadOverlap(position base.Version) (overlap exportOverlap, err error) {
	if !r.TracksCommandConflicts || r.context.PromotionCount < 2 {
		return overlap, nil
	}
	overlap.versions = make([]base.Version, len(r.Writes))
	if overlap.otherPromotionCount, err = r.findOtherPromotion(position); err != nil {
		return overlap, err
	}
	header, err := r.loadSuffixedRecord(OverlapSuffix)
	if header.Transaction == 0 || err != nil {
		return overlap, err
	}
	if header.Payload != reachedMarker {
		overlap.lastTransaction = header.Transaction
	}
	overlap.isRepeated = r.CountWrites() > 0
	for index, write := range r.Writes {
		record, _, err := r.shard.LoadRecord(r.makeOverlapKey(write.Key))
		if err != nil {
			return overlap, err
		}
		version, isLast := base.Version(record.Payload), record.Transaction == overlap.lastTransaction
		isWhole := !isLast || header.Payload == 0 // A transaction in part still lacks its request IDs.
		if isLast && write.Version == version && r.RemainingPartCount == 0 {
			overlap.reachesLastTransaction = true
		}
		overlap.versions[index] = version
		overlap.isRepeated = overlap.isRepeated && (write.IsCondition || write.Version < version || write.Version == version && isWhole)
	}
	return overlap, nil
}

// findOtherPromotion returns exportOverlap.otherPromotionCount.
func (r reapplier) findOtherPromotion(position base.Version) (uint32, error) {
	if r.promotionCount < r.context.PromotionCount {
		header, err := r.selectPromotion(r.promotionCount + 1).loadSuffixedRecord(OverlapSuffix)
		// The remaining parts of one transaction can be repeated, and a merged export may have only later writes of their keys.
		if header.Transaction == 0 && position == r.Version && !r.IsWithinRevert {
			return 0, err
		}
		return r.promotionCount + 1, err
	}
	previous := r.promotionCount - 1
	header, err := r.selectPromotion(previous).loadSuffixedRecord(OverlapSuffix)
	if header.Transaction != r.Version && !slices.ContainsFunc(r.Writes, r.mayBeInOtherExport) {
		return 0, err
	}
	return previous, err
}

// mayBeInOtherExport is false for a write of the generation that the last promotion ended.
func (r reapplier) mayBeInOtherExport(write command.ExportedWrite) bool {
	return r.promotionCount < r.context.PromotionCount || r.isFromEarlierGeneration(write.Version)
}

func (r reapplier) isFromEarlierGeneration(version base.Version) bool {
	return uint32(r.shard.FindIssuingGeneration(version)) < r.promotionCount
}

// checkOverlap finds a key whose write by the other export r was computed without. The result has the version of that write.
func (r reapplier) checkOverlap(overlap *exportOverlap, reverts *revertRecords) command.Result {
	if overlap.lastTransaction != 0 && r.startsRevert(reverts) && len(r.Writes) > 0 && !r.mayBeInOtherExport(r.Writes[0]) {
		return command.Result{Status: command.StatusConditionFailed, Version: overlap.lastTransaction} // A later command may have such a key.
	}
	for index, version := range overlap.versions {
		if version != 0 && version != r.Writes[index].Version {
			return command.Result{Status: command.StatusConditionFailed, FailedCondition: index, Version: version}
		}
	}
	return command.Result{Status: command.StatusApplicable}
}

// recordOverlap updates the records of the keys of r, which has no conflict.
func (r reapplier) recordOverlap(overlap *exportOverlap, isLaterPart bool) {
	other, isRecorded := r.selectPromotion(overlap.otherPromotionCount), overlap.otherPromotionCount != 0 && !overlap.isRepeated
	if isRecorded && (isLaterPart || r.CountWrites() > 0) {
		other.saveRecord(other.makeOverlapKey(nil), r.RemainingPartCount)
	}
	if overlap.reachesLastTransaction {
		r.saveRecord(r.makeOverlapKey(nil), reachedMarker)
	}
	for index, version := range overlap.versions {
		switch write := &r.Writes[index]; {
		case write.IsCondition:
		case write.Version == version:
			r.shard.DeleteRecord(r.makeOverlapKey(write.Key))
		case isRecorded && r.mayBeInOtherExport(*write):
			other.saveRecord(other.makeOverlapKey(write.Key), uint64(write.Version))
		}
	}
}

// recordLaterAccess records a client's write or condition in the export of the last promotion for the export of the one before.
// Unlike a client's command, a Reapplication leaves no tombstone and does not advance the clock.
func (r reapplier) recordLaterAccess(write *command.ExportedWrite) {
	if !r.TracksCommandConflicts || r.promotionCount < 2 || r.mayBeInOtherExport(*write) {
		return
	}
	previous := r.selectPromotion(r.promotionCount - 1)
	r.saveRecord(append(previous.makeRecordKey(nil), LaterTransactionSuffix), 0)
	if write.IsCondition {
		r.saveRecord(append(previous.makeRecordKey(write.Key), LaterConditionSuffix), 0)
	} else if write.Delete || write.Expiry.IsSet() { // The absent key has no version that shows the write.
		r.saveRecord(append(previous.makeRecordKey(write.Key), LaterDeleteSuffix), 0)
	}
}

// findLaterAccess reports whether recordLaterAccess has stored key with suffix for the export of r.
func (r reapplier) findLaterAccess(key []byte, suffix byte) (isFound bool, err error) {
	if r.TracksCommandConflicts && r.promotionCount < r.context.PromotionCount {
		_, isFound, err = r.shard.LoadRecord(append(r.makeRecordKey(key), suffix))
	}
	return isFound, err
}

// findLaterDelete is findDelete for the export of the next promotion. Below version.V4 that export has left no records. r then
// counts as following it, which is impossible if write required a value of its absent key.
func (r reapplier) findLaterDelete(write *command.ExportedWrite) (isFound, isKnown bool, err error) {
	isFound, err = r.findLaterAccess(write.Key, LaterDeleteSuffix)
	if isFound || err != nil || !r.requiresValue(write) || r.promotionCount == r.context.PromotionCount {
		return isFound, true, err
	}
	next := r.selectPromotion(r.promotionCount + 1)
	if position, err := next.loadRecord(nil); position.Transaction == 0 || err != nil {
		return false, true, err
	}
	firstCommand, err := next.loadSuffixedRecord(RecordedPartsSuffix)
	return false, firstCommand.Transaction != 0, err
}

// recordEarlierAbsence records, for the export of the last promotion, that the export of the one before requires a key to be absent.
// A re-exported condition also stores the record of its dropped apply, for the export that follows its original one.
func (r reapplier) recordEarlierAbsence(condition *command.ExportedWrite) {
	if !r.TracksCommandConflicts {
		return
	}
	saveAbsence := func(promotionCount uint32) {
		r.saveRecord(append(r.selectPromotion(promotionCount).makeRecordKey(condition.Key), EarlierAbsenceSuffix), 0)
	}
	if r.promotionCount < r.context.PromotionCount {
		saveAbsence(r.promotionCount + 1)
	}
	if originalCount := uint32(r.shard.FindIssuingGeneration(condition.Version)); originalCount+1 < r.promotionCount {
		saveAbsence(originalCount + 1)
	}
}

// findEarlierAbsence reports whether a client's write required a value of a key that recordEarlierAbsence has stored.
func (r reapplier) findEarlierAbsence(write *command.ExportedWrite) (isFound bool, err error) {
	if r.requiresValue(write) && r.promotionCount > 1 && !r.isFromEarlierGeneration(write.Version) {
		_, isFound, err = r.shard.LoadRecord(append(r.makeRecordKey(write.Key), EarlierAbsenceSuffix))
	}
	return isFound, err
}
