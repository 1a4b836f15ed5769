package kv

import (
	"cmp"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/reapply"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// These follow the ID of a position in the records that schema.ReapplicationPeriod describes.
const (
	releaseSuffix = iota + 1
	partialRevertSuffix
	firstConflictSuffix
	rewindConflictSuffix
	recordedPartsSuffix
	overlapSuffix
	expiryTrackingSuffix
	laterDeleteSuffix
	laterConditionSuffix
	laterTransactionSuffix
	mergedRangeSuffix
	earlierAbsenceSuffix
	lostPositionSuffix
	lostConflictsSuffix
)

func (r reapplier) makePartsKey(transaction base.Version) []byte {
	return codec.AppendUvarint(append(r.makeRecordKey(nil), 0), transaction)
}

// recordPart notes the epoch of one part of a transaction. It changes nothing if it fails.
func (r reapplier) recordPart() error {
	key := r.makePartsKey(r.Version)
	parts, found, err := r.batch.loadRequestRecord(key)
	if err != nil {
		return err
	}
	if !found {
		parts.fingerprint = uint64(r.batch.epoch)
	}
	r.saveRecord(key, parts.fingerprint)
	return nil
}

// findPartialTransaction returns the version of the transaction or revert of which the shard has only the first parts, or zero.
// A client's write could make a later part a conflict, so isHeld is set until a command.HoldRelease or a later promotion.
func (r reapplier) findPartialTransaction() (transaction base.Version, isHeld bool, err error) {
	position, err := r.loadRecord(nil)
	if err != nil || position.result.Version == 0 || r.hasClientCommand() {
		return 0, false, err
	}
	parts, err := r.loadSuffixedRecord(partialRevertSuffix)
	if err == nil && parts.result.Version == 0 && position.fingerprint > 0 {
		parts, _, err = r.batch.loadRequestRecord(r.makePartsKey(position.result.Version))
	}
	if parts.result.Version == 0 || err != nil {
		return 0, false, err
	}
	release, err := r.loadSuffixedRecord(releaseSuffix)
	return parts.result.Version, release.result.Version != parts.result.Version && r.promotionCount == countPromotions(r.term), err
}

// saveRelease gives the record no epoch, because an undo does not take back the clock's note of a client's command either.
func (r reapplier) saveRelease(transaction base.Version, clientEpoch base.Epoch) {
	record := requestRecord{fingerprint: uint64(clientEpoch), result: command.Result{Status: command.StatusApplied, Version: transaction}}
	r.batch.writes.Set(append(r.makeRecordKey(nil), releaseSuffix), record.appendTo(nil), nil)
}

func (r reapplier) runHoldAction() (command.Result, error) {
	transaction, isHeld, err := r.findPartialTransaction()
	if transaction == 0 && err == nil {
		transaction, isHeld, err = r.findLostTransaction()
	}
	switch {
	case err != nil:
		return command.Result{}, err
	case r.HoldAction == command.HoldQuery && (isHeld || transaction != 0 && r.promotionCount != countPromotions(r.term)):
		return command.Result{Status: command.StatusRefused}, nil
	case isHeld:
		r.saveRelease(transaction, 0)
	}
	return command.Result{Status: command.StatusApplicable}, nil
}

// findLostTransaction is findPartialTransaction after a salvage of the last promotion's position, which may have been within
// a transaction. It returns the version of the mark. A client's command must not depend on it, because version.V3 ignores the mark.
func (r reapplier) findLostTransaction() (transaction base.Version, isHeld bool, err error) {
	mark, err := r.loadSuffixedRecord(lostPositionSuffix)
	if err != nil || mark.result.Version == 0 || r.hasClientCommand() || r.promotionCount != countPromotions(r.term) {
		return 0, false, err
	}
	release, err := r.loadSuffixedRecord(releaseSuffix)
	return mark.result.Version, release.result.Version != mark.result.Version, err
}

// releaseLegacyHold ends any refusal of clients by checkPartialTransaction.
func (b *Batch) releaseLegacyHold(handle *shardHandle, generation base.Generation) error {
	r := reapplier{reapplyShard: &reapplyShard{b, handle, b.entry.Term}, promotionCount: uint32(generation)}
	transaction, isHeld, err := r.findPartialTransaction()
	if isHeld && err == nil {
		r.saveRelease(transaction, 0)
	}
	return err
}

// checkPartialTransaction precedes a client's command, and reads only until the first one since a promotion has executed.
// That one ends the partial epochs of an unfinished transaction.
func (b *Batch) checkPartialTransaction(handle *shardHandle, term base.Term) (isHeld bool, _ error) {
	for count := countPromotions(term); count > countPromotions(handle.clock.lastTerm); count-- {
		r := reapplier{reapplyShard: &reapplyShard{b, handle, term}, promotionCount: count}
		if transaction, isHeld, err := r.findPartialTransaction(); isHeld || err != nil {
			return isHeld, err
		} else if transaction != 0 {
			r.saveRelease(transaction, b.epoch)
		}
		// An export starts with any parts that its promotion has dropped, so only the latest position counts.
		if position, err := r.loadRecord(nil); position.result.Version != 0 || err != nil {
			return false, err
		}
	}
	return false, nil
}

// FindPartialEpochs returns the lowest and the highest of the snapshot epochs from first to last that have only some parts
// of a transaction that was reapplied below version.V5. Both are zero if there is none.
func (s *Image) FindPartialEpochs(first, last base.Epoch) (lowest, highest base.Epoch, err error) {
	addEpochs := func(start, end base.Epoch) {
		if start, end = max(start, first), min(end, last); start <= end {
			lowest, highest = min(cmp.Or(lowest, start), start), max(highest, end)
		}
	}
	err = s.visitInterruptedEpochs(addEpochs)
	for count := countPromotions(s.record.Applied.Term); count > 0 && err == nil; count-- {
		if err = s.visitUnrecordedPartialEpochs(count, first, addEpochs); err != nil {
			break
		}
		prefix := append(appendReapplicationID(schema.AppendPeriodPrefix(nil, s.record.Shard, s.record.keyspace, schema.ReapplicationPeriod), count, nil), 0)
		err = engine.ScanValues(s.view, prefix, schema.MakePrefixEnd(prefix), func(_, value []byte) (bool, error) {
			parts, err := decodeRequestRecord(value)
			if err != nil {
				return false, err
			}
			release, err := s.readReapplicationRecord(count, releaseSuffix)
			if err != nil {
				return false, err
			}
			if release.result.Version == parts.result.Version {
				parts.epoch = max(parts.epoch, base.Epoch(release.fingerprint))
			}
			position, err := s.readPosition(count)
			isPartial := position.result.Version == parts.result.Version && position.fingerprint > 0 && s.IsWithinReapplication()
			if isPartial || s.isWithinRevert(count, parts.result.Version) {
				parts.epoch = last
			}
			addEpochs(base.Epoch(parts.fingerprint)+1, parts.epoch)
			return true, err
		})
	}
	return lowest, highest, s.damage.observeError(s.record.Shard, err)
}

// visitInterruptedEpochs visits all epochs after the last part of an unfinished transaction, unless a client has written since.
func (s *Image) visitInterruptedEpochs(visit func(start, end base.Epoch)) error {
	last, clientPromotionCount := computeEndedGeneration(s.record.Applied.Term), computeEndedGeneration(s.record.clock.lastTerm)
	if last == clientPromotionCount {
		return nil
	}
	state := s.record.copyReapplyState()
	err := state.ConvertLegacyProgress(imageRecords{s}, last)
	for generation := last; generation > clientPromotionCount; generation-- {
		if progress := state.FindProgress(generation); progress != nil && progress.Legacy.Interruption != reapply.InterruptionNone {
			visit(progress.LastEpoch+1, base.MaxEpoch)
		}
	}
	return err
}

// imageRecords implements reapply.RecordReader.
type imageRecords struct{ image *Image }

func (r imageRecords) LoadRecord(id []byte) (reapply.Record, bool, error) {
	value, isFound, err := r.image.view.Get(r.image.record.makeEngineKey(recordloss.MakeRequestKey(schema.ReapplicationPeriod, id)), nil)
	if !isFound || err != nil {
		return reapply.Record{}, false, err
	}
	stored, err := decodeRequestRecord(value)
	return stored.convertToReapplyRecord(), true, err
}
