package kv

import (
	"cmp"
	"crypto/sha256"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// The files replay_reapply*.go give the entries of `dr reconcile apply` from below version.V5 their original results, and
// read what those left behind. Their rules must not change: package reapply has the current ones.
//
// The ID of their records in schema.ReapplicationPeriod is a generation, followed by the hash of:
//
//   - nothing, for the position of the last Reapplication. The fingerprint holds its RemainingPartCount.
//   - a key, for the first Reapplication with that key that had a conflict. Later writes of the key build on the one
//     that was not applied, so they conflict too. The fingerprint holds the command.Status of the conflict.
//   - nothing, and then a position, for the conflict of that Reapplication. The fingerprint holds its command.Status,
//     and above that the index of its key. These records need version.V4.
//   - nothing, and then a zero byte and a version, for a transaction of several parts. The fingerprint is the epoch of its
//     first applied part, and the record's epoch that of the latest. These records need version.V4 too.
//   - nothing, and then the byte 1, for the last transaction that clients were let to see in part. The fingerprint is the
//     epoch of their first command, or zero. It needs version.V4.
//   - nothing, and then the byte 1 and an index, for a record of a supersededList. A hash follows in each of its exemptions.
//     They need version.V4.
//   - nothing, and then the byte 2, while the shard has only the first writes of a revert. It is a copy of the record of the
//     parts, which has the version of the first. It needs version.V4.
//   - nothing, and then the byte 3, once a write has had a conflict, and the byte 4, once a write of a restore or a revert
//     has. They need version.V4.
//   - nothing, and then the byte 5, if the first Reapplication had TracksCommandConflicts.
//   - a key, and then the byte 6, for an exportOverlap. The fingerprint is the version of the write. The same record for nothing
//     is the position of the latest such write. They need version.V4.
//   - a key, and then a zero byte, if a transaction with LastDiverged has deleted it or given it a ttl. It needs version.V4.
//   - nothing, and then the byte 7, for the result of startExpiryTracking. The fingerprint is its version. It needs version.V4.
//   - a key, and then the byte 8 or 9, for a delete or a condition in recordLaterAccess, and nothing, and then the byte 10,
//     for any access. They need version.V4.
//   - nothing, and then the byte 11 and an index, for a mergedRange. The fingerprint holds hasConflict, and above that its
//     start. They need version.V4.
//   - a key, and then the byte 12, for recordEarlierAbsence. It needs version.V4.
//   - nothing, and then the byte 13, if a salvage may have dropped a record for nothing, and the byte 14, if it may have
//     dropped any. The fingerprint is its epoch. Only a Reapplication with TracksCommandConflicts reads them.

// reapplier executes one Reapplication with a LegacyReapplication.
type reapplier struct {
	*command.Reapplication
	*command.LegacyReapplication
	*reapplyShard
	// promotionCount includes the promotion that dropped the writes, and no later one.
	promotionCount uint32
}

// replayReapplication returns the conflict, with the index of its write if it has one. Replayed means that the position has
// passed, or exportOverlap.isRepeated. StatusOutOfOrder comes with the version through which the shard has processed whole transactions.
func (b *Batch) replayReapplication(handle *shardHandle, exported *command.Reapplication, term base.Term) (command.Result, error) {
	r := reapplier{exported, exported.Legacy, &reapplyShard{b, handle, term}, cmp.Or(uint32(exported.Generation), countPromotions(term))}
	last, err := r.loadRecord(nil)
	if err != nil {
		return command.Result{}, err
	}
	if r.HoldAction != 0 {
		return r.runHoldAction()
	}
	hasPassed := func(version base.Version, remainingPartCount uint64) bool {
		return cmp.Or(cmp.Compare(last.result.Version, version), cmp.Compare(remainingPartCount, last.fingerprint)) >= 0
	}
	if !hasPassed(r.After, 0) {
		return command.Result{Status: command.StatusOutOfOrder, Version: computeWholePosition(last.result.Version, last.fingerprint)}, nil
	}
	merged, err := r.loadMergedRanges(hasPassed(r.Version, r.RemainingPartCount))
	if err != nil || merged.isWithinConflict(r.Version) {
		return command.Result{Status: command.StatusMergedConflict, Replayed: true}, err
	}
	conflicts := make([]requestRecord, len(r.Writes))
	for index := range r.Writes {
		if conflicts[index], err = r.loadRecord(r.Writes[index].Key); err != nil {
			return command.Result{}, err
		}
	}
	reverts, err := r.loadRevertRecords()
	if err != nil {
		return command.Result{}, err
	}
	overlap, err := r.loadOverlap(last.result.Version)
	if err != nil {
		return command.Result{}, err
	}
	result, err := r.findConflict(conflicts, last.result.Version, hasPassed(r.Version, r.RemainingPartCount), overlap.isRepeated)
	if result.Status == command.StatusApplicable && !overlap.isRepeated {
		if r.refusesRewind(&reverts) {
			result.Status = command.StatusRefused
		} else { // This check is the last, because the caller of a dry run may discard its conflict.
			result = r.checkOverlap(&overlap, &reverts)
		}
	}
	if err != nil || result.Replayed || r.IsDryRun {
		result.Replayed = result.Replayed || overlap.isRepeated && result.Status == command.StatusApplicable
		return result, err
	}
	var requests reappliedRequests
	if result.Status == command.StatusApplicable {
		if requests, err = r.planLegacyRequests(last.result.Version); err != nil {
			return command.Result{}, err
		}
	}
	if result.Status == command.StatusApplicable && r.TracksCommandConflicts && (r.RemainingPartCount > 0 || last.result.Version == r.Version) {
		if err := r.recordPart(); err != nil {
			return command.Result{}, err
		}
	}
	if r.TracksCommandConflicts && last.result.Version == 0 {
		r.saveRecord(append(r.makeRecordKey(nil), recordedPartsSuffix), 0)
	}
	r.saveRecord(r.makeRecordKey(nil), r.RemainingPartCount)
	r.recordMergedRange(merged, last.result.Version, result.Status != command.StatusApplicable)
	r.recordRevertProgress(&reverts, result.Status == command.StatusApplicable)
	if result.Status == command.StatusApplicable {
		if r.recordOverlap(&overlap, last.result.Version == r.Version); overlap.isRepeated {
			return command.Result{Status: command.StatusApplied, Version: r.Version, Replayed: true}, nil // No later export has it.
		}
		return command.Result{Status: command.StatusApplied, Version: r.Version}, r.performWrites(requests)
	}
	for index := range r.Writes {
		if conflicts[index].result.Version == 0 && !r.Writes[index].IsCondition {
			r.saveRecord(r.makeRecordKey(r.Writes[index].Key), uint64(result.Status))
		}
	}
	if r.TracksCommandConflicts {
		r.saveRecord(r.makeConflictKey(), uint64(result.FailedCondition)<<statusBitCount|uint64(result.Status))
	}
	return result, nil
}

func (r reapplier) performWrites(requests reappliedRequests) error {
	for index := range r.Writes {
		write := &r.Writes[index]
		r.recordLaterAccess(write)
		if write.IsAbsent {
			r.recordEarlierAbsence(write)
		} else if !write.IsCondition && r.TracksCommandConflicts && r.LastDiverged != 0 && (write.Delete || write.Expiry.IsSet()) {
			r.saveRecord(r.makeAbsenceKey(write.Key), 0)
		}
	}
	return r.storeContents(r.Reapplication, requests)
}

func (r reapplier) makeRecordKey(key []byte) []byte {
	return appendReapplicationID(schema.AppendPeriodPrefix(nil, r.handle.Shard, r.handle.keyspace, schema.ReapplicationPeriod), r.promotionCount, key)
}

func (r reapplier) makeAbsenceKey(key []byte) []byte { return append(r.makeRecordKey(key), 0) }

// statusBitCount is the size of a command.Status in the record of makeConflictKey.
const statusBitCount = 8

func (r reapplier) makeConflictKey() []byte {
	return codec.AppendUvarint(codec.AppendUvarint(r.makeRecordKey(nil), r.Version), r.RemainingPartCount)
}

func appendReapplicationID(prefix []byte, promotionCount uint32, key []byte) []byte {
	hash := sha256.Sum256(key)
	return append(codec.AppendUvarint(prefix, promotionCount), hash[:]...)
}

// IsWithinReapplication reports whether the image is from between two parts of one transaction. It is false if a client
// has written since, or if the position is unreadable.
func (s *Image) IsWithinReapplication() bool {
	for count := countPromotions(s.record.Applied.Term); count > countPromotions(s.record.clock.lastTerm); count-- {
		if position, err := s.readPosition(count); err == nil && position.result.Version != 0 {
			return position.fingerprint > 0
		}
	}
	return false
}

// readPosition returns the zero value if there is no record.
func (s *Image) readPosition(promotionCount uint32) (requestRecord, error) {
	return s.readReapplicationRecord(promotionCount)
}

// readReapplicationRecord takes what follows the ID of the position.
func (s *Image) readReapplicationRecord(promotionCount uint32, suffix ...byte) (requestRecord, error) {
	key := appendReapplicationID(schema.AppendPeriodPrefix(nil, s.record.Shard, s.record.keyspace, schema.ReapplicationPeriod), promotionCount, nil)
	value, found, err := s.view.Get(append(key, suffix...), nil)
	if !found || err != nil {
		return requestRecord{}, err
	}
	return decodeRequestRecord(value)
}

// computeWholePosition returns the version through which whole transactions are processed at a position.
func computeWholePosition(version base.Version, remainingPartCount uint64) base.Version {
	return version - base.Version(min(remainingPartCount, 1))
}

func (s *Image) readLegacyPosition(generation base.Generation) (base.Version, error) {
	stored, err := s.readPosition(uint32(generation))
	return computeWholePosition(stored.result.Version, stored.fingerprint), err
}

// loadRecord returns the zero value if there is no record.
func (r reapplier) loadRecord(key []byte) (requestRecord, error) {
	record, _, err := r.batch.loadRequestRecord(r.makeRecordKey(key))
	return record, err
}

// loadSuffixedRecord takes what follows the ID of the position. It returns the zero value if there is no record.
func (r reapplier) loadSuffixedRecord(suffix byte) (requestRecord, error) {
	record, _, err := r.batch.loadRequestRecord(append(r.makeRecordKey(nil), suffix))
	return record, err
}

func (r reapplier) saveRecord(recordKey []byte, fingerprint uint64) {
	result := command.Result{Status: command.StatusApplied, Version: r.Version}
	record := requestRecord{fingerprint: fingerprint, result: result, epoch: r.batch.epoch}
	r.batch.writes.Set(recordKey, record.appendTo(nil), nil)
}
