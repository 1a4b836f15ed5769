package legacyreapply

import (
	"cmp"
	"crypto/sha256"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/reapply"
)

// Shard is the applied state of one shard. Package kv implements it.
type Shard interface {
	reapply.RecordStore
	// These four are documented in reapply.Shard.
	ReadVersion(key []byte) (base.Version, error)
	FindRequest(requestID []byte) (_ command.RequestRecord, isFound bool, _ error)
	FindSupersededWrite(rules *command.ReapplicationRules, writes []command.ExportedWrite) (index int, _ error)
	FindIssuingGeneration(version base.Version) base.Generation

	// FindTombstone looks for event since the promotion with promotionCount. isKnown is false if its tombstones are incomplete.
	FindTombstone(promotionCount uint32, event reapply.Event, subject []byte) (isFound, isKnown bool, _ error)
	// MayLackExpiryTombstones reports whether a key may have expired since that promotion without a tombstone.
	MayLackExpiryTombstones(promotionCount uint32) (bool, error)
	// HasSupersededRange reports whether a later restore or revert supersedes any exported write of that promotion.
	HasSupersededRange(promotionCount uint32) (bool, error)
	// PlanContents does the reads that precede the writes and the request IDs of exported, and returns the function that
	// stores them. position is the version of the last Reapplication.
	PlanContents(exported *command.Reapplication, promotionCount uint32, position base.Version) (store func() error, _ error)
}

// Context describes a Shard at the entry that it applies.
type Context struct {
	Epoch base.Epoch
	// PromotionCount is the number of promotions before the entry.
	PromotionCount uint32
	// LastClientTerm is the term of the last command of a client, or zero.
	LastClientTerm base.Term
	// HasExpiredPeriod is set once the shard has forgotten a request ID, and HasExpiryClock once it has had a ttl.
	HasExpiredPeriod, HasExpiryClock bool
}

// reapplier executes one Reapplication with a LegacyReapplication.
type reapplier struct {
	*command.Reapplication
	*command.LegacyReapplication
	shard   Shard
	context Context
	// promotionCount includes the promotion that dropped the writes, and no later one.
	promotionCount uint32
}

// ExecuteCommand returns the conflict, with the index of its write if it has one. Replayed means that the position has
// passed, or exportOverlap.isRepeated. StatusOutOfOrder comes with the version through which the shard has processed whole transactions.
func ExecuteCommand(shard Shard, context Context, exported *command.Reapplication) (command.Result, error) {
	r := reapplier{exported, exported.Legacy, shard, context, cmp.Or(uint32(exported.Generation), context.PromotionCount)}
	last, err := r.loadRecord(nil)
	if err != nil {
		return command.Result{}, err
	}
	if r.HoldAction != 0 {
		return r.runHoldAction()
	}
	hasPassed := func(version base.Version, remainingPartCount uint64) bool {
		return cmp.Or(cmp.Compare(last.Transaction, version), cmp.Compare(remainingPartCount, last.Payload)) >= 0
	}
	if !hasPassed(r.After, 0) {
		return command.Result{Status: command.StatusOutOfOrder, Version: ComputeWholePosition(last.Transaction, last.Payload)}, nil
	}
	merged, err := r.loadMergedRanges(hasPassed(r.Version, r.RemainingPartCount))
	if err != nil || merged.isWithinConflict(r.Version) {
		return command.Result{Status: command.StatusMergedConflict, Replayed: true}, err
	}
	conflicts := make([]reapply.Record, len(r.Writes))
	for index := range r.Writes {
		if conflicts[index], err = r.loadRecord(r.Writes[index].Key); err != nil {
			return command.Result{}, err
		}
	}
	reverts, err := r.loadRevertRecords()
	if err != nil {
		return command.Result{}, err
	}
	overlap, err := r.loadOverlap(last.Transaction)
	if err != nil {
		return command.Result{}, err
	}
	result, err := r.findConflict(conflicts, last.Transaction, hasPassed(r.Version, r.RemainingPartCount), overlap.isRepeated)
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
	var storeContents func() error
	if result.Status == command.StatusApplicable {
		if storeContents, err = shard.PlanContents(exported, r.promotionCount, last.Transaction); err != nil {
			return command.Result{}, err
		}
	}
	if result.Status == command.StatusApplicable && r.TracksCommandConflicts && (r.RemainingPartCount > 0 || last.Transaction == r.Version) {
		if err := r.recordPart(); err != nil {
			return command.Result{}, err
		}
	}
	if r.TracksCommandConflicts && last.Transaction == 0 {
		r.saveRecord(append(r.makeRecordKey(nil), RecordedPartsSuffix), 0)
	}
	r.saveRecord(r.makeRecordKey(nil), r.RemainingPartCount)
	r.recordMergedRange(merged, last.Transaction, result.Status != command.StatusApplicable)
	r.recordRevertProgress(&reverts, result.Status == command.StatusApplicable)
	if result.Status == command.StatusApplicable {
		if r.recordOverlap(&overlap, last.Transaction == r.Version); overlap.isRepeated {
			return command.Result{Status: command.StatusApplied, Version: r.Version, Replayed: true}, nil // No later export has it.
		}
		return command.Result{Status: command.StatusApplied, Version: r.Version}, r.performWrites(storeContents)
	}
	for index := range r.Writes {
		if conflicts[index].Transaction == 0 && !r.Writes[index].IsCondition {
			r.saveRecord(r.makeRecordKey(r.Writes[index].Key), uint64(result.Status))
		}
	}
	if r.TracksCommandConflicts {
		r.saveRecord(r.makeConflictKey(), uint64(result.FailedCondition)<<statusBitCount|uint64(result.Status))
	}
	return result, nil
}

func (r reapplier) performWrites(storeContents func() error) error {
	for index := range r.Writes {
		write := &r.Writes[index]
		r.recordLaterAccess(write)
		if write.IsAbsent {
			r.recordEarlierAbsence(write)
		} else if !write.IsCondition && r.TracksCommandConflicts && r.LastDiverged != 0 && (write.Delete || write.Expiry.IsSet()) {
			r.saveRecord(r.makeAbsenceKey(write.Key), 0)
		}
	}
	return storeContents()
}

func (r reapplier) makeRecordKey(key []byte) []byte {
	return AppendRecordID(nil, r.promotionCount, key)
}

func (r reapplier) makeAbsenceKey(key []byte) []byte { return append(r.makeRecordKey(key), 0) }

// statusBitCount is the size of a command.Status in the record of makeConflictKey.
const statusBitCount = 8

func (r reapplier) makeConflictKey() []byte {
	return codec.AppendUvarint(codec.AppendUvarint(r.makeRecordKey(nil), r.Version), r.RemainingPartCount)
}

// AppendRecordID appends the ID of the record for key, which is nil for the position.
func AppendRecordID(prefix []byte, promotionCount uint32, key []byte) []byte {
	hash := sha256.Sum256(key)
	return append(codec.AppendUvarint(prefix, promotionCount), hash[:]...)
}

// ComputeWholePosition returns the version through which whole transactions are processed at a position.
func ComputeWholePosition(version base.Version, remainingPartCount uint64) base.Version {
	return version - base.Version(min(remainingPartCount, 1))
}

// loadRecord returns the zero value if there is no record.
func (r reapplier) loadRecord(key []byte) (reapply.Record, error) {
	record, _, err := r.shard.LoadRecord(r.makeRecordKey(key))
	return record, err
}

// loadSuffixedRecord takes what follows the ID of the position. It returns the zero value if there is no record.
func (r reapplier) loadSuffixedRecord(suffix byte) (reapply.Record, error) {
	record, _, err := r.shard.LoadRecord(append(r.makeRecordKey(nil), suffix))
	return record, err
}

func (r reapplier) saveRecord(recordKey []byte, payload uint64) {
	r.shard.StoreRecord(recordKey, reapply.Record{Transaction: r.Version, Payload: payload})
}
