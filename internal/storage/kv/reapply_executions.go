package kv

import (
	"cmp"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/reapply"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// This file implements reapply.ExecutionReader with the live and the pinned periods.

// visitStoredSlots visits the records of requestID, oldest first.
func (s *reapplyShard) visitStoredSlots(requestID []byte, visit func(period uint32, record *command.RequestRecord)) error {
	b, handle := s.batch, s.handle
	for _, period := range handle.listStoredPeriods() {
		for slot := uint32(0); ; slot++ {
			slotID := makeSlotID(requestID, slot)
			if distance := handle.clock.period - period; distance < periodCount && !handle.filters[distance].mayContain(xxhash.Sum64(slotID)) {
				break
			}
			b.key = append(schema.AppendPeriodPrefix(b.key[:0], handle.Shard, handle.keyspace, period), slotID...)
			value, err := b.readValue(b.key)
			if err != nil {
				return err
			} else if len(value) == 0 {
				break
			}
			record, err := decodeSlot(slotID, value)
			if err != nil {
				return schema.MakeRecordError(b.key)
			}
			visit(period, &record)
		}
	}
	return nil
}

// markRewoundExecutions sets IsRewound and MayHaveReturned in executions, which is parallel to records.
func (s *reapplyShard) markRewoundExecutions(executions []reapply.Execution, records []command.RequestRecord, keys [][]byte) error {
	if len(executions) == 0 {
		return nil
	}
	var rewindRecords []command.RequestRecord
	err := s.visitStoredSlots(nil, func(_ uint32, record *command.RequestRecord) {
		rewindRecords = append(rewindRecords, *record)
	})
	rewinds := command.CollectRewinds(rewindRecords)
	if len(keys) == 0 { // Only a Rewind without a prefix then covers the record.
		keys = [][]byte{nil}
	}
	for index := range executions {
		executions[index].IsRewound = slices.ContainsFunc(keys, func(key []byte) bool {
			return rewinds.ComputePresence(&records[index], key) != command.PresenceKept
		})
		executions[index].MayHaveReturned = !executions[index].IsRewound && (records[index].IsImported ||
			slices.ContainsFunc(keys, func(key []byte) bool { return rewinds.HasCoveringRewind(&records[index], key) }))
	}
	return err
}

func (s *reapplyShard) ListExecutions(
	generation base.Generation, request *command.RequestRecord, keys [][]byte,
) (executions []reapply.Execution, hasRejection bool, _ error) {
	var successes []command.RequestRecord
	markerPeriod := s.findMarkerPeriod(generation)
	err := s.visitStoredSlots(request.RequestID, func(period uint32, record *command.RequestRecord) {
		switch {
		case record.Fingerprint != request.Fingerprint:
		case record.Result.Status != command.StatusApplied:
			hasRejection = hasRejection || period >= markerPeriod
		default:
			successes, executions = append(successes, *record), append(executions, reapply.Execution{
				Version: record.Result.Version, IsImported: record.IsImported, IsReapplied: record.GetEntryVersion() != record.Result.Version,
				EntryVersion: record.GetEntryVersion(), PastEpochs: record.PastEpochs,
			})
		}
	})
	return executions, hasRejection, cmp.Or(err, s.markRewoundExecutions(executions, successes, keys))
}

// listReceipts returns the receipts with fingerprint in periods, which must be stored. It may omit those whose
// HomeRecoveryNumber is recoveryLimit or above.
func (s *reapplyShard) listReceipts(periods []uint32, fingerprint uint64, recoveryLimit uint32) (receipts []transaction.Receipt, _ error) {
	b, handle := s.batch, s.handle
	for _, period := range periods {
		if period >= handle.clock.getOldestLivePeriod() && !handle.transactionSummary.ReceiptPeriods.HasReceiptBelow(period, recoveryLimit) {
			continue
		}
		b.key = transaction.AppendReceiptKey(handle.appendTransactionKey(b.key[:0], nil), period, fingerprint)
		value, err := b.readValue(b.key)
		if err != nil {
			return nil, err
		} else if len(value) == 0 {
			continue
		}
		receipt, err := transaction.DecodeReceipt(value)
		if err != nil {
			return nil, schema.MakeRecordError(b.key)
		}
		receipts = append(receipts, receipt)
	}
	return receipts, nil
}

func (s *reapplyShard) ListPartExecutions(generation base.Generation, fingerprint uint64, keys [][]byte) ([]reapply.Execution, error) {
	return s.listReceiptExecutions(fingerprint, keys, s.term.GetRecoveryNumber(), func(attempt base.Generation) bool { return attempt <= generation })
}

func (s *reapplyShard) ListLaterPartExecutions(generation base.Generation, fingerprint uint64, keys [][]byte) ([]reapply.Execution, error) {
	return s.listReceiptExecutions(fingerprint, keys, math.MaxUint32, func(attempt base.Generation) bool { return attempt > generation })
}

// listReceiptExecutions passes isSelected the generation in which each attempt began.
func (s *reapplyShard) listReceiptExecutions(
	fingerprint uint64, keys [][]byte, recoveryLimit uint32, isSelected func(base.Generation) bool,
) (executions []reapply.Execution, _ error) {
	receipts, err := s.listReceipts(s.handle.listStoredPeriods(), fingerprint, recoveryLimit)
	var records []command.RequestRecord
	for _, receipt := range receipts {
		if isSelected(computeEndedGeneration(base.MakeRecoveryTerm(receipt.HomeRecoveryNumber)) + 1) {
			records = append(records, receipt.MakeRequestRecord(fingerprint))
			executions = append(executions, reapply.Execution{Version: receipt.Version, EntryVersion: receipt.Version, PastEpochs: receipt.PastEpochs})
		}
	}
	return executions, cmp.Or(err, s.markRewoundExecutions(executions, records, keys))
}

// hasLaterPinnedReceipt is transactionShard.hasLaterReceipt for the periods that have expired.
func (s *reapplyShard) hasLaterPinnedReceipt(candidate *transaction.Intent, generation base.Generation) (bool, error) {
	recoveryNumber := candidate.Attempt.Term.GetRecoveryNumber()
	if !candidate.NeedsReceipt(s.handle.Shard) || recoveryNumber <= uint32(generation)*base.RecoveriesPerGeneration {
		return false, nil
	}
	periods := s.handle.listStoredPeriods()
	receipts, err := s.listReceipts(periods[:len(periods)-periodCount], candidate.Fingerprint, s.term.GetRecoveryNumber())
	return slices.ContainsFunc(receipts, func(receipt transaction.Receipt) bool {
		return receipt.HomeRecoveryNumber < recoveryNumber && computeEndedGeneration(base.MakeRecoveryTerm(receipt.HomeRecoveryNumber)) >= generation
	}), err
}

// findMarkerPeriod returns the period of the promotion that ended generation, or an earlier one.
func (s *reapplyShard) findMarkerPeriod(generation base.Generation) uint32 {
	handle := s.handle
	if index := handle.pins.findPin(generation); index >= 0 {
		return handle.pins[index].first + periodCount - 1
	}
	if computeEndedGeneration(handle.clock.lastTerm) < generation {
		return handle.clock.period
	}
	if progress := handle.copyReapplyState().FindProgress(generation); progress != nil && progress.RetryPeriodEnd != 0 {
		return progress.RetryPeriodEnd - periodCount
	}
	return firstPeriod
}

func (s *reapplyShard) DescribeCoverage(generation base.Generation) reapply.Coverage {
	handle, coverage := s.handle, reapply.Coverage{Tail: reapply.VersionRange{First: 1, Last: math.MaxInt64}}
	var lastIndex base.LogIndex
	if index := slices.IndexFunc(handle.listRecoveries(), func(recovery raft.Recovery) bool {
		return computeEndedGeneration(recovery.GetLastID().Term) < generation && computeEndedGeneration(recovery.Term) >= generation
	}); index >= 0 {
		recovery := handle.listRecoveries()[index]
		committed, last := recovery.Committed, recovery.GetLastID()
		coverage.Tail = reapply.VersionRange{First: base.ComputeVersion(committed.Term, committed.Index) + 1, Last: base.ComputeVersion(last.Term, last.Index)}
		lastIndex = last.Index
	}
	pinIndex := handle.pins.findPin(generation)
	if coverage.HasPin = pinIndex >= 0; coverage.HasPin && handle.pins[pinIndex].isDamaged || !coverage.HasPin && handle.salvageIndex > lastIndex {
		return coverage
	}
	hasPeriods := func(first, end uint32) bool {
		for first = max(first, firstPeriod); first < min(end, handle.clock.getOldestLivePeriod()); first++ {
			if !handle.pins.containsPeriod(first) {
				return false
			}
		}
		return true
	}
	markerPeriod := s.findMarkerPeriod(generation)
	coverage.HasRetainedEntries = hasPeriods(markerPeriod-(periodCount-1), markerPeriod+1)
	coverage.HasLaterEntries = hasPeriods(markerPeriod, math.MaxUint32)
	coverage.HasEntriesAfterWindow = hasPeriods(markerPeriod+periodCount, math.MaxUint32)
	return coverage
}

func (s *reapplyShard) HasRetainedIntent(generation base.Generation, fingerprint uint64) bool {
	return fingerprint != 0 && s.handle.transactions != nil && slices.ContainsFunc(s.handle.transactions.ListIntents(), func(intent *transaction.Intent) bool {
		return intent.Fingerprint == fingerprint && computeEndedGeneration(intent.Attempt.Term) < generation
	})
}

func (s *reapplyShard) CountRetainedIntents(generation base.Generation) (count int) {
	if s.handle.transactions == nil {
		return 0
	}
	for _, intent := range s.handle.transactions.ListIntents() {
		if computeEndedGeneration(intent.Attempt.Term) < generation {
			count++
		}
	}
	return count
}
