package legacyreapply

import (
	"github.com/puvela/twinkv/internal/storage/reapply"
)

// revertRecords let a shard reapply all commands of a revert or none, however many runs send them.
type revertRecords struct {
	// Each is the record with that suffix, or the zero value.
	partialRevert, firstConflict, rewindConflict reapply.Record
	// These are loaded only for IsWithinRevert. hasLaterTransaction is the record with LaterTransactionSuffix.
	hasSupersededRange, hasLaterTransaction bool
}

func (r reapplier) loadRevertRecords() (records revertRecords, err error) {
	if !r.TracksCommandConflicts {
		return records, nil
	}
	if records.partialRevert, err = r.loadSuffixedRecord(PartialRevertSuffix); err != nil {
		return records, err
	}
	if records.firstConflict, err = r.loadSuffixedRecord(FirstConflictSuffix); err != nil {
		return records, err
	}
	if records.rewindConflict, err = r.loadSuffixedRecord(RewindConflictSuffix); err != nil || !r.IsWithinRevert {
		return records, err
	}
	if records.hasLaterTransaction, err = r.findLaterAccess(nil, LaterTransactionSuffix); err != nil {
		return records, err
	}
	records.hasSupersededRange, err = r.shard.HasSupersededRange(r.promotionCount)
	return records, err
}

// mayConflictLater reports whether the keys of a command after r can have a conflict.
func (r reapplier) mayConflictLater(records *revertRecords) bool {
	return records.firstConflict.Transaction != 0 || records.hasSupersededRange || records.hasLaterTransaction || r.hasClientCommand()
}

// refusesRewind reports whether r has the first write of a revert whose other writes can have a conflict, or a write or an
// end that can build on a write which had one. Such an end would let the retries of present writes execute again.
func (r reapplier) refusesRewind(records *revertRecords) bool {
	return r.HasRewindRequest() && records.rewindConflict.Transaction != 0 || r.startsRevert(records) && r.mayConflictLater(records)
}

// startsRevert reports whether r has the first write of a revert of several commands.
func (r reapplier) startsRevert(records *revertRecords) bool {
	return r.IsWithinRevert && records.partialRevert.Transaction == 0 && r.HasRewindRequest()
}

// recordRevertProgress notes the conflicts for refusesRewind, and the commands of a revert as the parts of one transaction.
func (r reapplier) recordRevertProgress(records *revertRecords, isApplied bool) {
	if r.TracksCommandConflicts && !isApplied && records.firstConflict.Transaction == 0 && r.CountWrites() > 0 {
		r.saveRecord(append(r.makeRecordKey(nil), FirstConflictSuffix), 0)
	}
	if r.TracksCommandConflicts && !isApplied && records.rewindConflict.Transaction == 0 && r.HasRewindWrite() {
		r.saveRecord(append(r.makeRecordKey(nil), RewindConflictSuffix), 0)
	}
	revert := records.partialRevert
	if revert.Transaction == 0 {
		if !r.IsWithinRevert || !isApplied || r.mayConflictLater(records) || records.rewindConflict.Transaction != 0 {
			return
		}
		revert = reapply.Record{Transaction: r.Version, Payload: uint64(r.context.Epoch)}
	}
	r.shard.StoreRecord(r.makePartsKey(revert.Transaction), revert)
	if key := append(r.makeRecordKey(nil), PartialRevertSuffix); r.IsWithinRevert || r.RemainingPartCount > 0 {
		r.shard.StoreRecord(key, revert)
	} else {
		r.shard.DeleteRecord(key)
	}
}
