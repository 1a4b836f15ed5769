package kv

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/intents"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// This file stores each transaction.Receipt, in the periods of the request IDs.

var _ [periodCount]uint32 = transaction.ReceiptPeriods{}

func (s *transactionShard) makeReceiptKey(period uint32, fingerprint uint64) []byte {
	s.batch.key = transaction.AppendReceiptKey(s.handle.appendTransactionKey(s.batch.key[:0], nil), period, fingerprint)
	return s.batch.key
}

// storeReceipt follows the writes of commit.
func (s *transactionShard) storeReceipt(commit *transaction.Commit) {
	if !commit.Intent.NeedsReceipt(s.handle.Shard) {
		return
	}
	b, period, receipt := s.batch, s.handle.clock.period, commit.MakeReceipt()
	s.handle.transactionSummary.ReceiptPeriods.AddReceipt(period, &receipt)
	b.value = receipt.AppendTo(b.value[:0])
	b.writes.Set(s.makeReceiptKey(period, commit.Intent.Fingerprint), b.value, nil)
}

// KeepReceipt gives the receipt the form of a restored one.
func (s *transactionShard) KeepReceipt(fingerprint uint64) error {
	b, period := s.batch, s.handle.clock.period
	if !s.handle.transactionSummary.ReceiptPeriods.HasReceiptBelow(period, math.MaxUint32) {
		return nil
	}
	value, err := b.readValue(s.makeReceiptKey(period, fingerprint))
	if err != nil || len(value) == 0 {
		return err
	}
	receipt, err := transaction.DecodeReceipt(value)
	if err != nil {
		return schema.MakeRecordError(b.key)
	}
	record := receipt.MakeRequestRecord(fingerprint)
	record.IsImported = true // No export lists it as a write.
	kept, err := b.appendPeriodSlots(nil, s.handle, record.RequestID, 0)
	if err != nil || slices.ContainsFunc(kept, func(other command.RequestRecord) bool { return other.Result == record.Result }) {
		return err
	}
	slotID := makeSlotID(record.RequestID, uint32(len(kept)))
	b.recordRequest(s.handle, slotID, xxhash.Sum64(slotID), requestRecord{
		fingerprint: fingerprint, result: record.Result, epoch: record.Epoch, annotation: string(record.EncodeAnnotation()),
	})
	s.handle.transactionSummary.RestorePeriod = period
	return nil
}

// listReceipts returns the shard's own receipts that query selects, newest first.
func (s *transactionShard) listReceipts(query *intents.PartQuery) (receipts []transaction.Receipt, _ error) {
	for distance := range uint32(periodCount) {
		period := s.handle.clock.period - distance
		if !s.handle.transactionSummary.ReceiptPeriods.HasReceiptBelow(period, query.RecoveryLimit) {
			continue
		}
		value, err := s.batch.readValue(s.makeReceiptKey(period, query.Fingerprint))
		if err != nil {
			return nil, err
		}
		if len(value) == 0 {
			continue
		}
		receipt, err := transaction.DecodeReceipt(value)
		if err != nil {
			return nil, schema.MakeRecordError(s.batch.key)
		}
		if receipt.HomeRecoveryNumber < query.RecoveryLimit && receipt.Version > query.VoteVersion {
			receipts = append(receipts, receipt)
		}
	}
	return receipts, nil
}

// listRestoredExecutions returns the records of query among the request IDs. After a restore into another shard count, any shard
// can have keys of the former home, and the home can have keys of other shards.
func (s *transactionShard) listRestoredExecutions(query *intents.PartQuery) (executions []command.RequestRecord, err error) {
	if s.handle.transactionSummary.RestorePeriod != 0 || query.PrecedesKeepReceipt {
		executions, _, err = s.batch.listSlots(s.handle, transaction.MakeReceiptID(query.Fingerprint))
	}
	if err == nil && len(query.RequestID) > 0 {
		var results []command.RequestRecord
		results, _, err = s.batch.listSlots(s.handle, query.RequestID)
		executions = append(executions, results...)
	}
	return slices.DeleteFunc(executions, func(record command.RequestRecord) bool {
		return record.Fingerprint != query.Fingerprint || record.Result.Status != command.StatusApplied
	}), err
}

func (s *transactionShard) FindPart(query *intents.PartQuery) (part intents.StoredPart, _ error) {
	receipts, err := s.listReceipts(query)
	if err != nil {
		return part, err
	}
	executions, err := s.listRestoredExecutions(query)
	if lost := s.handle.clock.lost; lost.ranges != "" && (query.RecoveryLimit > 0 || s.handle.transactionSummary.RestorePeriod != 0) {
		isLost := lost.containsSlot(transaction.MakeReceiptID(query.Fingerprint))
		part.HasRecord, part.MayHaveKey = isLost, isLost
	}
	if err != nil || len(receipts)+len(executions) == 0 {
		return part, err
	}
	rewindRecords, _, err := s.batch.listSlots(s.handle, nil)
	if err != nil {
		return part, err
	}
	rewinds := command.CollectRewinds(rewindRecords)
	for index := range slices.Backward(receipts) {
		record := receipts[index].MakeRequestRecord(query.Fingerprint)
		if slices.ContainsFunc(query.Keys, func(key []byte) bool { return rewinds.ComputePresence(&record, key) != command.PresenceRemoved }) {
			part.Receipt = &receipts[index]
		}
		executions = append(executions, record)
	}
	part.HasRecord, part.HasAllKeys = true, true
	for _, key := range query.Keys {
		presence := command.PresenceRemoved
		for index := range executions {
			presence = min(presence, rewinds.ComputePresence(&executions[index], key))
		}
		part.HasAllKeys = part.HasAllKeys && presence == command.PresenceKept
		part.MayHaveKey = part.MayHaveKey || presence != command.PresenceRemoved
	}
	return part, nil
}

func (s *transactionShard) GetRecoveryVersion() base.Version {
	recoveries := s.handle.listRecoveries()
	if len(recoveries) == 0 {
		return 0
	}
	return base.ComputeVersion(recoveries[len(recoveries)-1].Term, 0)
}

// hasLaterReceipt reports whether an attempt after generation has written the part of candidate, and the home has had a
// recovery since. That attempt was a retry or an earlier reapplication.
func (s *transactionShard) hasLaterReceipt(candidate *transaction.Intent, generation base.Generation) (bool, error) {
	if !candidate.NeedsReceipt(s.handle.Shard) || len(candidate.Writes) == 0 {
		return false, nil
	}
	part, err := s.FindPart(&intents.PartQuery{
		Fingerprint: candidate.Fingerprint, Keys: [][]byte{candidate.Writes[0].Key}, RecoveryLimit: candidate.Attempt.Term.GetRecoveryNumber(),
	})
	return part.Receipt != nil && computeEndedGeneration(base.MakeRecoveryTerm(part.Receipt.HomeRecoveryNumber)) >= generation, err
}

// expireReceipts accompanies the expiry of the request IDs of period.
func (b *Batch) expireReceipts(handle *shardHandle, period uint32, isPinned bool) {
	if handle.transactionSummary.EndPeriod(period, b.epoch) && !isPinned {
		schema.DeletePrefix(b.writes, handle.makeReceiptPrefix(period))
	}
}

// findReceiptKey returns the key, after the namespace, of the receipt that commit has stored. It is nil if that has expired
// or was replaced.
func (s *Image) findReceiptKey(commit *transaction.Commit) ([]byte, error) {
	if !commit.Intent.NeedsReceipt(s.record.Shard) {
		return nil, nil
	}
	for _, period := range slices.Backward(s.record.listStoredPeriods()) {
		key := transaction.AppendReceiptKey(nil, period, commit.Intent.Fingerprint)
		value, _, err := s.view.Get(s.record.appendTransactionKey(nil, key), nil)
		if err != nil {
			return nil, err
		}
		if receipt, err := transaction.DecodeReceipt(value); err == nil && receipt.Version == commit.Version {
			return key, nil
		}
	}
	return nil, nil
}

// IterateReceipts yields the receipts with a commit epoch from first up to but excluding end, in the form that a backup holds.
// It stops after an error.
func (s *Image) IterateReceipts(first, end base.Epoch) iter.Seq2[StoredRequest, error] {
	return func(yield func(StoredRequest, error) bool) {
		summary := &s.record.transactionSummary
		for period, newest := s.GetRequestPeriods(); period <= newest && summary.IsUsed; period++ {
			if period < newest && summary.PeriodEndEpochs[newest-period-1] < first {
				continue
			}
			for start := s.record.appendTransactionKey(nil, transaction.AppendReceiptPrefix(nil, period)); start != nil; {
				page, next, err := s.readReceiptPage(period, start)
				for _, record := range page {
					if record.Epoch >= first && record.Epoch < end && !yield(record, nil) {
						return
					}
				}
				if start = next; err != nil {
					yield(StoredRequest{}, err)
					return
				}
			}
		}
	}
}

// readReceiptPage is readRequestPage for receipts.
func (s *Image) readReceiptPage(period uint32, start []byte) (page []StoredRequest, next []byte, err error) {
	prefix := s.record.appendTransactionKey(nil, transaction.AppendReceiptPrefix(nil, period))
	err = engine.ScanValues(s.view, start, schema.MakePrefixEnd(prefix), func(key, value []byte) (bool, error) {
		if len(page) == requestPageLength {
			next = slices.Clone(key)
			return false, nil
		}
		receipt, err := transaction.DecodeReceipt(value)
		if err != nil || len(key) != len(prefix)+8 {
			return false, schema.MakeRecordError(key)
		}
		page = append(page, StoredRequest{Period: period, RequestRecord: receipt.MakeRequestRecord(binary.BigEndian.Uint64(key[len(prefix):]))})
		return true, nil
	})
	return page, next, err
}
