package kv

import (
	"bytes"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/intents"
	"github.com/puvela/twinkv/internal/storage/schema"
	"github.com/puvela/twinkv/internal/storage/staging"
)

// This file connects a shard to package intents, and makes its other commands respect the locks.

// GetTransactionSummary returns the committed summary of shard, from memory. It is safe on any goroutine.
func (s *Store) GetTransactionSummary(shard base.ShardID) (summary transaction.Summary, appliedIndex base.LogIndex) {
	record := s.getCommitted(shard)
	return record.transactionSummary, record.Applied.Index
}

// GetTransactionSummary returns the summary of the image.
func (s *Image) GetTransactionSummary() transaction.Summary { return s.record.transactionSummary }

// LoadTransactions returns a copy of the table of shard. No Batch may have uncommitted changes to the shard.
func (s *Store) LoadTransactions(shard base.ShardID) (*transaction.Table, error) {
	handle := s.getHandle(shard)
	if err := handle.checkExists(); err != nil {
		return nil, err
	}
	if !handle.transactionSummary.IsUsed {
		return &transaction.Table{}, nil
	}
	table, err := handle.loadTransactions(s.engine)
	if err != nil {
		return nil, s.damage.observeError(shard, err)
	}
	return table.Clone(), nil
}

// LoadTransactions reads the table of the image.
func (s *Image) LoadTransactions() (*transaction.Table, error) {
	table, err := s.record.readTransactions(s.view)
	return table, s.damage.observeError(s.record.Shard, err)
}

func (r *shardRecord) appendTransactionKey(buffer, key []byte) []byte {
	return append(r.appendNamespacePrefix(buffer, schema.NamespaceTransaction), key...)
}

func (r *shardRecord) readTransactions(reader engine.Reader) (*transaction.Table, error) {
	table := &transaction.Table{}
	if !r.transactionSummary.IsUsed {
		return table, nil
	}
	prefix, end := r.appendTransactionKey(nil, nil), r.appendTransactionKey(nil, []byte{byte(transaction.RecordAbort)})
	err := engine.ScanValues(reader, prefix, end, func(key, value []byte) (bool, error) {
		if table.LoadRecord(key[len(prefix):], value) != nil {
			return false, schema.MakeRecordError(key)
		}
		return true, nil
	})
	return table, err
}

// loadTransactions must precede each change of a record in the table, because its scan sees only committed records.
func (h *shardHandle) loadTransactions(reader engine.Reader) (*transaction.Table, error) {
	if h.transactions == nil {
		table, err := h.readTransactions(reader)
		if err != nil {
			return nil, err
		}
		h.transactions = table
	}
	return h.transactions, nil
}

// updateTransactionSummary follows each change of h.transactions.
func (h *shardHandle) updateTransactionSummary() {
	summary := &h.transactionSummary
	summary.IsUsed, summary.IntentCount, summary.OldestIntentEpoch = true, h.transactions.CountIntents(), h.transactions.GetOldestIntentEpoch()
}

// applySteps executes b.command.Steps.
func (b *Batch) applySteps(handle *shardHandle, version base.Version) (command.Result, error) {
	if err := b.store.refusePartialEntry(handle.Shard, b.entry.Index); err != nil {
		return command.Result{}, err
	}
	table, err := handle.loadTransactions(b.reader)
	if err != nil {
		return command.Result{}, err
	}
	isHeld, hasClientCommand := false, countPromotions(b.entry.Term) == countPromotions(handle.clock.lastTerm)
	if hasClientCommand || hasClientPrepare(b.command.Steps) {
		if isHeld, err = b.startClientCommand(handle, &b.entry); err != nil {
			return command.Result{}, err
		}
	}
	entry := intents.Entry{
		Shard: handle.Shard, Data: b.entry.Data, Index: b.entry.Index, Version: version, Epoch: b.epoch,
		Stamp: b.command.Stamp, ExpiryTime: handle.clock.expiry.now, AreWritesHeld: isHeld,
	}
	var results []transaction.StepResult
	shard := b.openTransactionShard(handle)
	err = handle.performRecordedWrites(func() (err error) {
		results, err = b.machine.ApplySteps(shard, table, entry, b.command.Steps)
		b.defersFilterExtension = false
		return err
	})
	if err != nil {
		return command.Result{}, err
	}
	if shard.hasWrittenPart {
		b.recordParts(handle)
	}
	handle.updateTransactionSummary()
	result := command.Result{Status: command.StatusApplied, Version: version}
	if b.needsResults {
		result.Steps = &transaction.Results{Steps: slices.Clone(results)}
	}
	return result, nil
}

// findLocks returns nil if the shard has no intent.
func (b *Batch) findLocks(handle *shardHandle) (*transaction.Table, error) {
	if handle.transactionSummary.IntentCount == 0 {
		return nil, nil
	}
	return handle.loadTransactions(b.reader)
}

// isCommandLocked reports whether an intent has a key or the request ID of b.command, which is that of a client.
func (b *Batch) isCommandLocked(handle *shardHandle) (bool, error) {
	table, err := b.findLocks(handle)
	if table == nil {
		return false, err
	}
	return table.FindRequestHolder(b.command.RequestID) != nil || b.command.ReplayOnly == nil && table.LocksCommand(&b.command), nil
}

// omitLockedKeys removes the keys with intents from b.command.DueKeys. They stay in the expiry index.
func (b *Batch) omitLockedKeys(handle *shardHandle) error {
	table, err := b.findLocks(handle)
	if table != nil {
		b.command.DueKeys = slices.DeleteFunc(b.command.DueKeys, func(due command.DueKey) bool { return table.FindLocks(due.Key) != nil })
	}
	return err
}

// isBulkCommandLocked reports whether b.command starts a job that may change a key with an intent.
func (b *Batch) isBulkCommandLocked(handle *shardHandle) (bool, error) {
	if b.command.Reapplication == nil && (b.command.Job == nil || !b.command.Job.Operation.MayLock()) {
		return false, nil
	}
	table, err := b.findLocks(handle)
	if table == nil {
		return false, err
	}
	if b.command.Reapplication != nil { // It consults the table once it has its verdict.
		return false, nil
	}
	switch job, isKnown := handle.jobs.FindJob(b.command.Job.ID); {
	case !isKnown || job.Phase != staging.PhaseStaging: // No prepare locks a key of a prepared job.
		return false, nil
	case job.Kind == command.JobReapplication:
		return b.hasLockedPart(handle, table, job)
	default:
		return hasLockedPrefix(table, []byte(job.Prefix)), nil
	}
}

func isReapplicationLocked(table *transaction.Table, exported *command.Reapplication) bool {
	hasLockedKey := slices.ContainsFunc(exported.Writes, func(write command.ExportedWrite) bool { return table.FindLocks(write.Key) != nil })
	return !exported.IsDryRun && (hasLockedKey || slices.ContainsFunc(exported.Requests, func(request command.RequestRecord) bool {
		return table.FindRequestHolder(request.RequestID) != nil
	}))
}

func (b *Batch) hasLockedPart(handle *shardHandle, table *transaction.Table, job staging.Job) (bool, error) {
	b.beforeWait.Call()
	shard := jobShard{batch: b, handle: handle}
	for job.Cursor = 0; job.Cursor < job.PartCount; job.Cursor++ {
		data, err := shard.LoadPart(&job)
		if err != nil {
			return false, err
		}
		if part, err := command.DecodeReapplication(data); err == nil && isReapplicationLocked(table, part) { // A malformed part writes nothing.
			return true, nil
		}
	}
	return false, nil
}

func hasLockedPrefix(table *transaction.Table, prefix []byte) bool {
	return slices.ContainsFunc(table.ListIntents(), func(intent *transaction.Intent) bool {
		return slices.ContainsFunc(intent.Locks, func(lock transaction.Lock) bool { return bytes.HasPrefix(lock.Key, prefix) })
	})
}

// expireAbortRecords accompanies the deletion of the request IDs of period.
func (b *Batch) expireAbortRecords(handle *shardHandle, period uint32) {
	if last := handle.transactionSummary.LastAbortPeriod; last != 0 && last >= period {
		schema.DeletePrefix(b.writes, handle.appendTransactionKey(nil, transaction.AppendAbortKey(nil, period, nil)))
	}
}

// replaceTransactionRecord serves an undo. It gives an intent, a decision, a vote record or a receipt the stored value, or deletes it if
// that is empty. key follows the namespace. The table must be loaded. An error matches ErrCorrupt, and changes nothing.
func (b *Batch) replaceTransactionRecord(handle *shardHandle, key, value []byte) error {
	b.key = handle.appendTransactionKey(b.key[:0], key)
	isReceipt := bytes.HasPrefix(key, []byte{byte(transaction.RecordReceipt)})
	if !isReceipt && handle.transactions.ReplaceRecord(key, value) != nil {
		return schema.MakeRecordError(b.key)
	}
	if len(value) == 0 {
		b.writes.Delete(b.key)
	} else {
		SetStoredRecord(b.writes, b.key, value)
	}
	handle.updateTransactionSummary()
	return nil
}
