package kv

import (
	"bytes"
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// An undo returns the intents, decisions, vote records and receipts of a shard to their state at its target, and the new leaders finish
// them. An intent that has aborted since is not restored: its attempt can then only abort again.

// transactionUndo plans the part of a removal that concerns transactions across shards.
type transactionUndo struct {
	image  *Image
	target base.Epoch
	// newerRecords are the keys of the records from target on whose deletion is not planned yet.
	newerRecords [][]byte
	commits      commitScanner
	// lateRequests has the commit epoch of each request ID whose record precedes target, although its decide does not.
	lateRequests map[string]base.Epoch
	// firstRequestEpoch is the lowest of target and lateRequests.
	firstRequestEpoch base.Epoch
}

func makeTransactionUndo(image *Image, target base.Epoch) (transactionUndo, error) {
	u := transactionUndo{
		image: image, target: target, commits: makeCommitScanner(image.view, &image.record, target),
		lateRequests: map[string]base.Epoch{}, firstRequestEpoch: target,
	}
	table, err := image.record.readTransactions(image.view)
	if err != nil {
		return u, err
	}
	addRecord := func(kind transaction.RecordKind, attempt transaction.AttemptID, epoch base.Epoch) {
		if epoch >= target {
			u.newerRecords = append(u.newerRecords, transaction.AppendRecordKey(nil, kind, attempt))
		}
	}
	for _, intent := range table.ListIntents() {
		addRecord(transaction.RecordIntent, intent.Attempt, intent.Epoch)
	}
	for _, decision := range table.ListDecisions() {
		addRecord(transaction.RecordDecision, decision.Attempt, decision.Epoch)
	}
	for _, record := range table.ListVoteRecords() {
		addRecord(transaction.RecordVote, record.Attempt, record.Epoch)
	}
	return u, nil
}

// listUndoneItems returns the parts of the intents that an undo to target deletes, at lastVersion. Their homes may have acknowledged
// them, and during a switchover no disk of the other site need have them. A home has decided each attempt that it has acknowledged.
func listUndoneItems(image *Image, target base.Epoch, lastVersion base.Version) (items []removalItem, _ error) {
	table, err := image.record.readTransactions(image.view)
	if err != nil {
		return nil, err
	}
	for _, intent := range table.ListIntents() {
		if intent.Epoch < target || intent.Attempt.Home == image.record.Shard {
			continue
		}
		part, err := intent.ExportUnwritten(image.record.Shard, lastVersion)
		if err != nil {
			return nil, err
		}
		part.Part.WriteStep = command.UndoneStep
		for index := range part.Writes {
			items = append(items, removalItem{unit: lastVersion, epoch: intent.Epoch, transaction: part, write: &part.Writes[index]})
		}
		if len(part.Writes) == 0 {
			items = append(items, removalItem{unit: lastVersion, epoch: intent.Epoch, transaction: part})
		}
	}
	return items, nil
}

// extendStep leaves a positive remainingSize only after the last record. Deletions come first, because a repeated prepare may
// have stored another intent under the key of a restored one.
func (u *transactionUndo) extendStep(step *command.RemovalStep, remainingSize *int) error {
	for ; len(u.newerRecords) > 0 && *remainingSize > 0; u.newerRecords = u.newerRecords[1:] {
		step.DeletedTransactionRecords = append(step.DeletedTransactionRecords, u.newerRecords[0])
		*remainingSize -= removalRecordSize + len(u.newerRecords[0])
	}
	for *remainingSize > 0 {
		next, found, err := u.commits.readNext()
		if !found {
			return err
		}
		*remainingSize -= removalRecordSize + len(next.value)
		restored, err := decodeRestoredRecord(next)
		if err != nil {
			return err
		}
		if err := u.addReceiptDeletion(step, restored.commit); err != nil {
			return err
		}
		if restored.epoch >= u.target {
			continue
		}
		step.RevertedCommitRecords = append(step.RevertedCommitRecords, next.key)
		if commit := restored.commit; commit != nil && commit.Votes != "" && commit.CommitEpoch < u.target {
			u.lateRequests[string(commit.Intent.RequestID)] = commit.CommitEpoch
			u.firstRequestEpoch = min(u.firstRequestEpoch, commit.CommitEpoch)
		}
	}
	return nil
}

// addReceiptDeletion takes a removed commit, or nil.
func (u *transactionUndo) addReceiptDeletion(step *command.RemovalStep, commit *transaction.Commit) error {
	if commit == nil {
		return nil
	}
	key, err := u.image.findReceiptKey(commit)
	if key != nil {
		step.DeletedTransactionRecords = append(step.DeletedTransactionRecords, key)
	}
	return err
}

// removesRequest must follow the last call of extendStep. slotID follows the period in the key of record.
func (u *transactionUndo) removesRequest(slotID []byte, record *requestRecord) bool {
	commitEpoch, isLate := u.lateRequests[string(trimSlotID(slotID))]
	return isLate && record.epoch == commitEpoch && record.result.Status == command.StatusApplied
}

// restoredRecord is the intent or the decision that the entry of a commitRecord has deleted.
type restoredRecord struct {
	key, value []byte
	// epoch is that of the entry that had stored it.
	epoch base.Epoch
	// commit is nil for a decision.
	commit *transaction.Commit
}

func decodeRestoredRecord(record commitRecord) (restoredRecord, error) {
	if record.getKind() == commitRecordForgotten {
		epoch, err := transaction.DecodeRecordEpoch(record.value)
		if err != nil {
			err = schema.MakeRecordError([]byte{byte(schema.KindCommit)})
		}
		return restoredRecord{key: record.key[schema.EpochSize+1:], value: record.value, epoch: epoch}, err
	}
	commit, err := record.decodeCommit()
	if err != nil {
		return restoredRecord{}, err
	}
	key := transaction.AppendRecordKey(nil, transaction.RecordIntent, commit.Intent.Attempt)
	return restoredRecord{key: key, value: commit.Intent.AppendTo(nil), epoch: commit.Intent.Epoch, commit: &commit}, nil
}

// loadRestoredRecords performs the reads of undoTransactions. A replica that has lost its history fails with ErrCorrupt.
func (b *Batch) loadRestoredRecords(handle *shardHandle, step *command.RemovalStep) ([]restoredRecord, error) {
	if len(step.DeletedTransactionRecords)+len(step.RevertedCommitRecords) == 0 {
		return nil, nil
	}
	if _, err := handle.loadTransactions(b.reader); err != nil {
		return nil, err
	}
	restored := make([]restoredRecord, len(step.RevertedCommitRecords))
	for index, key := range step.RevertedCommitRecords {
		b.key = append(schema.AppendKeyspacePrefix(b.key[:0], schema.KindCommit, handle.Shard, handle.keyspace), key...)
		value, err := b.readValue(b.key)
		if err != nil {
			return nil, err
		}
		record := commitRecord{key: key, value: bytes.Clone(value)}
		if len(value) == 0 || !record.isValid() {
			return nil, fmt.Errorf("%w: shard=%d lacks the commit record with key=%x", ErrCorrupt, handle.Shard, key)
		}
		if restored[index], err = decodeRestoredRecord(record); err != nil {
			return nil, err
		}
	}
	return restored, nil
}

// undoTransactions takes the result of loadRestoredRecords. A restored intent that commits again stores new late records.
func (b *Batch) undoTransactions(handle *shardHandle, step *command.RemovalStep, restored []restoredRecord) error {
	for _, key := range step.DeletedTransactionRecords {
		if err := b.replaceTransactionRecord(handle, key, nil); err != nil {
			return err
		}
	}
	for _, record := range restored {
		if err := b.replaceTransactionRecord(handle, record.key, record.value); err != nil {
			return err
		}
		if record.commit == nil {
			continue
		}
		for _, lock := range record.commit.Intent.Locks {
			b.key = handle.appendLateKey(b.key[:0], lock.Key, record.commit.Epoch)
			b.writes.Delete(b.key)
		}
	}
	return nil
}

// deleteCommitRecords ends an undo to target.
func (b *Batch) deleteCommitRecords(handle *shardHandle, target base.Epoch) {
	if handle.transactionSummary.IsUsed {
		b.writes.DeleteRange(handle.appendCommitPrefix(nil, target), handle.appendCommitPrefix(nil, base.MaxEpoch))
	}
}
