package kv

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// An undo returns the keys and request IDs of a shard to the state that the entries below a target epoch produced. It
// runs in steps of bounded size (journal/removal-in-steps.md).
//
// Its result depends only on the history and on the epochs of request IDs, not on the current values. So it stores no
// progress: after a crash, or on an image that was taken between two steps, it starts again and has the same result.
// The applied index stays before the undo's entry until the end, which keeps every reader from the partial state.
// The receiver of such an image may never get that entry, so HistoryBounds.PendingUndo identifies the undo.

const (
	// DefaultUndoStepSize is a maxSize for Batch.RunUndoStep at which a step takes milliseconds.
	DefaultUndoStepSize = 2 << 20
	// A step counts the size of each value that it reads, and these sizes for the time that other work takes.
	undoLookupSize = 1 << 10
	undoRecordSize = 64
)

// undoPhase is a part of one pass over the records of an undo.
type undoPhase uint8

const (
	// undoRestoreValues writes each replaced value that is older than the target.
	undoRestoreValues undoPhase = iota
	// undoDeleteKeys deletes each other key that has a change without a replaced value. In this order, a key has its latest
	// state or that of the snapshot after every step, and so also if damage ends the undo and a salvage skips the rest.
	undoDeleteKeys
	// undoRestoreAgain repeats undoRestoreValues if undoDeleteKeys has deleted a key that it could not read.
	undoRestoreAgain
	undoDeleteRequests
	undoPhaseCount
)

// undoPosition identifies the undo, and the state of the shard, that an undoProgress belongs to.
type undoPosition struct {
	target           base.Epoch
	appliedIndex     base.LogIndex
	replacementCount uint32
}

// undoProgress is the state of an undo between its steps. An undo of several steps makes two passes, of which the first
// only reads, so that damage which exists at the start leaves the shard unchanged.
type undoProgress struct {
	undoPosition
	isVerified              bool
	hasDeletedUnreadableKey bool
	phase                   undoPhase
	changes                 changeScanner
	// nextRequest is the engine key at which undoDeleteRequests continues.
	nextRequest []byte
	// err has ended the undo.
	err error
}

// undoStep collects the writes of one step. Each Value is an engine.Record, so a restored key shares the body of its
// undo record. A nil Value deletes its Key.
type undoStep struct {
	writes        []storedItem
	remainingSize int
}

// RunUndoStep commits the Batch, and then performs about maxSize bytes of the undo to target, which must be the shard's
// next entry and must be committed. Applying that entry performs the remaining steps, or returns the error of one.
func (b *Batch) RunUndoStep(shard base.ShardID, target base.Epoch, maxSize int) (isDone bool, err error) {
	handle, err := b.findHandle(shard)
	if err != nil || handle.undoneTo == target {
		return true, err
	}
	if err := b.Commit(); err != nil { // The scans see only committed changes.
		return true, err
	}
	if err := handle.checkReadable(target); err != nil { // The replica then gets the result from another one.
		return true, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	position := undoPosition{target, handle.Applied.Index, handle.replacementCount}
	isFirstStep := handle.undo == nil || handle.undo.undoPosition != position
	if isFirstStep {
		handle.undo = &undoProgress{undoPosition: position}
		b.startUndoPhase(handle, undoRestoreValues)
	}
	progress, step := handle.undo, undoStep{remainingSize: maxSize}
	for progress.err == nil && progress.phase < undoPhaseCount && step.remainingSize > 0 {
		progress.err = b.extendUndoStep(handle, &step)
	}
	if progress.err != nil {
		return true, progress.err
	}
	hasPassEnded := progress.phase == undoPhaseCount
	if progress.isVerified = progress.isVerified || isFirstStep && hasPassEnded; progress.isVerified {
		return hasPassEnded, b.commitUndoStep(handle, &step)
	}
	if hasPassEnded {
		progress.isVerified = true
		b.startUndoPhase(handle, undoRestoreValues)
	}
	return false, nil
}

func (b *Batch) commitUndoStep(handle *shardHandle, step *undoStep) error {
	if b.store.hasVersion3.Load() {
		b.markChanged(handle)
		handle.PendingUndo = command.Undo{Target: handle.undo.target}
	}
	for _, write := range step.writes {
		if write.Value == nil {
			b.writes.Delete(write.Key)
		}
	}
	for _, write := range step.writes { // isKeyRestored has not seen the values of this step.
		if write.Value != nil {
			b.writes.SetRecord(write.Key, write.Value)
			b.indexValue(handle, write.Key, engine.Record(write.Value).GetHead())
		}
	}
	return b.Commit()
}

func (b *Batch) startUndoPhase(handle *shardHandle, phase undoPhase) {
	progress := handle.undo
	if phase == undoRestoreAgain && !progress.hasDeletedUnreadableKey {
		phase++
	}
	progress.phase, progress.changes = phase, makeChangeScanner(b.store.engine, &handle.shardRecord, progress.target)
	progress.nextRequest = appendKeyspacePrefix(nil, kindRequest, handle.Shard, handle.keyspace)
}

// extendUndoStep adds the next change or the next request IDs to step, or starts the next phase.
func (b *Batch) extendUndoStep(handle *shardHandle, step *undoStep) error {
	progress := handle.undo
	if progress.phase == undoDeleteRequests {
		return b.addRequestDeletions(handle, step)
	}
	next, found, err := progress.changes.readNext()
	if !found {
		b.startUndoPhase(handle, progress.phase+1)
		return err
	}
	step.remainingSize -= undoRecordSize + len(next.key)
	if len(next.key) == 0 || next.hasUndo == (progress.phase == undoDeleteKeys) {
		return nil
	}
	write := storedItem{Key: append(appendKeyspacePrefix(nil, kindData, handle.Shard, handle.keyspace), next.key...)}
	if next.hasUndo {
		undoKey := appendUndoKey(nil, handle.Shard, handle.keyspace, next.key, next.epoch)
		record, err := b.store.engine.GetRecord(undoKey, nil)
		if err != nil || !record.Exists() {
			return cmp.Or(err, makeRecordError(undoKey))
		}
		if !progress.isVerified {
			if b.value, err = b.store.engine.ReadValue(undoKey, record, b.value[:0]); err != nil {
				return err
			}
		}
		step.remainingSize -= undoLookupSize + record.GetValueSize()
		if replaced, err := decodeHeader(undoKey, record); err != nil || replaced.epoch >= progress.target {
			return err
		}
		write.Value = record
	} else if progress.isVerified {
		if step.remainingSize -= undoLookupSize; b.isKeyRestored(progress, write.Key) {
			return nil
		}
	}
	step.writes = append(step.writes, write)
	return nil
}

// isKeyRestored reports whether the value of the engine's key is older than the target of progress.
func (b *Batch) isKeyRestored(progress *undoProgress, key []byte) bool {
	var readErr error
	b.record, readErr = b.store.engine.GetRecord(key, b.record)
	current, err := decodeHeader(key, b.record)
	if readErr != nil || err != nil {
		progress.hasDeletedUnreadableKey = true
		return false
	}
	return b.record.Exists() && current.epoch < progress.target
}

// addRequestDeletions deletes the request IDs that were first applied in the target epoch or later.
func (b *Batch) addRequestDeletions(handle *shardHandle, step *undoStep) error {
	progress, start := handle.undo, handle.undo.nextRequest
	progress.phase = undoPhaseCount
	return engine.ScanValues(b.store.engine, start, makePrefixEnd(start[:keyspacePrefixSize]), func(key, value []byte) (bool, error) {
		if step.remainingSize <= 0 {
			progress.phase, progress.nextRequest = undoDeleteRequests, bytes.Clone(key)
			return false, nil
		}
		step.remainingSize -= undoRecordSize + len(key)
		record, err := decodeRequestRecord(value)
		if err != nil {
			return false, makeRecordError(key)
		}
		if record.epoch >= progress.target {
			step.writes = append(step.writes, storedItem{Key: bytes.Clone(key)})
		}
		return true, nil
	})
}

// undoEntries applies an undo command. Repeating the command changes nothing.
func (b *Batch) undoEntries(handle *shardHandle, target base.Epoch) (err error) {
	b.beforeWait.Call()
	for isDone := false; !isDone && err == nil; {
		isDone, err = b.RunUndoStep(handle.Shard, target, DefaultUndoStepSize)
	}
	handle.undo = nil
	b.markChanged(handle)
	if err == nil && handle.undoneTo != target {
		start := max(handle.HistoryStart, 1)
		handle.dropSnapshotsThrough(b.epoch)
		if handle.undoneTo = target; b.store.hasVersion4.Load() {
			handle.preUndoStart = start
		}
	}
	if err == nil {
		handle.PendingUndo = command.Undo{}
	}
	return err
}

// FindMissingUndo returns the undo whose entry follows the replica's unapplied entries, or zero.
func (h *HistoryBounds) FindMissingUndo(unapplied []raft.Entry) command.Undo {
	missing := h.PendingUndo
	for _, entry := range unapplied {
		if announced, isUndo := command.FindUndo(entry.DecodeAnnotation()); isUndo || NeedsHistory(entry) {
			missing = announced
		}
	}
	return missing
}

// CompletePendingUndo completes the undo of HistoryBounds.PendingUndo, if any, without its entry. The result
// differs from other replicas at the same applied index, so it must replace all of them.
func (s *Store) CompletePendingUndo(shard base.ShardID) error {
	batch := s.NewBatch()
	handle, err := batch.findHandle(shard)
	if err != nil || handle.PendingUndo.Target == 0 {
		return err
	}
	batch.epoch = handle.Applied.Epoch
	return errors.Join(batch.undoEntries(handle, handle.PendingUndo.Target), batch.Commit())
}
