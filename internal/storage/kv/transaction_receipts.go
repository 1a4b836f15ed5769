package kv

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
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

func (s *transactionShard) FindReceipt(fingerprint uint64, firstKey []byte, recoveryLimit uint32) (_ transaction.Receipt, isFound bool, _ error) {
	for distance := range uint32(periodCount) {
		period := s.handle.clock.period - distance
		if !s.handle.transactionSummary.ReceiptPeriods.HasReceiptBelow(period, recoveryLimit) {
			continue
		}
		value, err := s.batch.readValue(s.makeReceiptKey(period, fingerprint))
		if err != nil {
			return transaction.Receipt{}, false, err
		}
		if len(value) == 0 {
			continue
		}
		receipt, err := transaction.DecodeReceipt(value)
		if err != nil {
			return receipt, false, schema.MakeRecordError(s.batch.key)
		}
		if receipt.HomeRecoveryNumber >= recoveryLimit {
			continue
		}
		if isRemoved, err := s.isPartRewound(&receipt, firstKey); !isRemoved || err != nil {
			return receipt, err == nil, err
		}
	}
	return transaction.Receipt{}, false, nil
}

// isPartRewound reports whether a restore or a revert has certainly removed the write of key that receipt records.
func (s *transactionShard) isPartRewound(receipt *transaction.Receipt, key []byte) (bool, error) {
	rewinds, _, err := s.batch.listSlots(s.handle, nil)
	record := command.RequestRecord{Epoch: receipt.CommitEpoch, Result: command.Result{Status: command.StatusApplied, Version: receipt.Version}}
	return command.CollectRewinds(rewinds).ComputePresence(&record, key) == command.PresenceRemoved, err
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
	if !candidate.NeedsReceipt(s.handle.Shard) {
		return false, nil
	}
	receipt, isFound, err := s.FindReceipt(candidate.Fingerprint, candidate.Writes[0].Key, candidate.Attempt.Term.GetRecoveryNumber())
	return isFound && computeEndedGeneration(base.MakeRecoveryTerm(receipt.HomeRecoveryNumber)) >= generation, err
}

// expireReceipts accompanies the deletion of the request IDs of period.
func (b *Batch) expireReceipts(handle *shardHandle, period uint32) {
	if handle.transactionSummary.ReceiptPeriods.ExpirePeriod(period) {
		schema.DeletePrefix(b.writes, handle.appendTransactionKey(nil, transaction.AppendReceiptPrefix(nil, period)))
	}
}

// findReceiptKey returns the key, after the namespace, of the receipt that commit has stored. It is nil if that has expired
// or was replaced.
func (s *Image) findReceiptKey(commit *transaction.Commit) ([]byte, error) {
	for distance := uint32(0); distance < periodCount && commit.Intent.NeedsReceipt(s.record.Shard); distance++ {
		key := transaction.AppendReceiptKey(nil, s.record.clock.period-distance, commit.Intent.Fingerprint)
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
