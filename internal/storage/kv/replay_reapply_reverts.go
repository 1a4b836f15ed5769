package kv

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// revertRecords let a shard reapply all commands of a revert or none, however many runs send them.
type revertRecords struct {
	// Each is the record with that suffix, or the zero value.
	partialRevert, firstConflict, rewindConflict requestRecord
	// These are loaded only for IsWithinRevert. hasLaterTransaction is the record with laterTransactionSuffix.
	hasSupersededRange, hasLaterTransaction bool
}

func (r reapplier) loadRevertRecords() (records revertRecords, err error) {
	if !r.TracksCommandConflicts {
		return records, nil
	}
	if records.partialRevert, err = r.loadSuffixedRecord(partialRevertSuffix); err != nil {
		return records, err
	}
	if records.firstConflict, err = r.loadSuffixedRecord(firstConflictSuffix); err != nil {
		return records, err
	}
	if records.rewindConflict, err = r.loadSuffixedRecord(rewindConflictSuffix); err != nil || !r.IsWithinRevert {
		return records, err
	}
	if records.hasLaterTransaction, err = r.findLaterAccess(nil, laterTransactionSuffix); err != nil {
		return records, err
	}
	list, err := r.batch.loadSupersededList(r.handle, r.promotionCount)
	records.hasSupersededRange = err == nil && list.hasEffectiveRange()
	return records, err
}

// mayConflictLater reports whether the keys of a command after r can have a conflict.
func (r reapplier) mayConflictLater(records *revertRecords) bool {
	return records.firstConflict.result.Version != 0 || records.hasSupersededRange || records.hasLaterTransaction || r.hasClientCommand()
}

// refusesRewind reports whether r has the first write of a revert whose other writes can have a conflict, or a write or an
// end that can build on a write which had one. Such an end would let the retries of present writes execute again.
func (r reapplier) refusesRewind(records *revertRecords) bool {
	return r.HasRewindRequest() && records.rewindConflict.result.Version != 0 || r.startsRevert(records) && r.mayConflictLater(records)
}

// startsRevert reports whether r has the first write of a revert of several commands.
func (r reapplier) startsRevert(records *revertRecords) bool {
	return r.IsWithinRevert && records.partialRevert.result.Version == 0 && r.HasRewindRequest()
}

// recordRevertProgress notes the conflicts for refusesRewind, and the commands of a revert as the parts of one transaction.
func (r reapplier) recordRevertProgress(records *revertRecords, isApplied bool) {
	if r.TracksCommandConflicts && !isApplied && records.firstConflict.result.Version == 0 && r.CountWrites() > 0 {
		r.saveRecord(append(r.makeRecordKey(nil), firstConflictSuffix), 0)
	}
	if r.TracksCommandConflicts && !isApplied && records.rewindConflict.result.Version == 0 && r.HasRewindWrite() {
		r.saveRecord(append(r.makeRecordKey(nil), rewindConflictSuffix), 0)
	}
	revert := records.partialRevert
	if revert.result.Version == 0 {
		if !r.IsWithinRevert || !isApplied || r.mayConflictLater(records) || records.rewindConflict.result.Version != 0 {
			return
		}
		revert = requestRecord{fingerprint: uint64(r.batch.epoch), result: command.Result{Status: command.StatusApplied, Version: r.Version}}
	}
	revert.epoch = r.batch.epoch
	r.batch.writes.Set(r.makePartsKey(revert.result.Version), revert.appendTo(nil), nil)
	if key := append(r.makeRecordKey(nil), partialRevertSuffix); r.IsWithinRevert || r.RemainingPartCount > 0 {
		r.batch.writes.Set(key, revert.appendTo(nil), nil)
	} else {
		r.batch.writes.Delete(key)
	}
}

// isWithinRevert is IsWithinReapplication for the revert that starts with the transaction first, in the exports of promotionCount.
func (s *Image) isWithinRevert(promotionCount uint32, first base.Version) bool {
	for count := countPromotions(s.record.Applied.Term); count > countPromotions(s.record.clock.lastTerm); count-- {
		if position, err := s.readPosition(count); err == nil && position.result.Version != 0 {
			revert, _ := s.readReapplicationRecord(count, partialRevertSuffix) // It is zero if it is unreadable.
			return count == promotionCount && revert.result.Version == first
		}
	}
	return false
}
