package kv

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/reapply"
	"github.com/puvela/twinkv/internal/storage/removal"
	"github.com/puvela/twinkv/internal/storage/schema"
	"github.com/puvela/twinkv/internal/storage/staging"
)

// This file applies the entries of a removal. Package removal states the guarantees.

// GetRemovalState returns the committed state of the removals of shard, from memory. It is safe on any goroutine.
func (s *Store) GetRemovalState(shard base.ShardID) (state removal.State, appliedIndex base.LogIndex) {
	record := s.getCommitted(shard)
	return record.removals, record.Applied.Index
}

// FindRemovalStart returns the annotation of entry, if that is the forced configuration of a consistent promotion.
func FindRemovalStart(entry *raft.Entry) (undo command.Undo, found bool) {
	return command.FindUndo(entry.DecodeAnnotation())
}

// NeedsHistory reports whether entry starts or continues a removal, which reads the history until its end.
func NeedsHistory(entry raft.Entry) bool {
	if entry.Kind == raft.EntryNormal {
		return command.IsRemovalStep(entry.Data) || isUndoEntry(&entry)
	}
	_, isStart := FindRemovalStart(&entry)
	return isStart
}

// applyRemovalCommand handles b.command if that belongs to a removal, or if a removal locks the shard against it. Such a
// command leaves no trace in the history, so a later promotion has nothing to remove.
func (b *Batch) applyRemovalCommand(handle *shardHandle, version base.Version) (result command.Result, isHandled bool, err error) {
	c := &b.command
	switch {
	case c.RemovalStep != nil:
		err = b.applyRemovalStep(handle, c.RemovalStep)
	case c.ReleasesPin:
		b.releasePin(handle, c.ReleasedGeneration-1)
	case c.ReleasedGeneration != 0:
		b.releaseRemovedWrites(handle, c.ReleasedGeneration)
	case !handle.removals.IsRunning() || c.IsPromotionMarker || c.UndoTo != 0 || c.Job != nil && c.Job.Operation == command.JobStep:
		return result, false, nil
	default:
		return command.Result{Status: command.StatusShardLocked}, true, nil
	}
	return command.Result{Status: command.StatusApplied, Version: version}, true, err
}

// applyRemovalStep ignores a step that follows the salvage of its removal.
func (b *Batch) applyRemovalStep(handle *shardHandle, step *command.RemovalStep) error {
	if !handle.removals.IsRunning() {
		return nil
	}
	b.beforeWait.Call()
	puts, err := listRemovedPuts(step.Part)
	if err != nil {
		return err
	}
	b.prefetchValueRecords(handle, step, puts)
	removedValues, err := b.loadRemovedValues(handle, step.Part, puts)
	if err != nil {
		return err
	}
	restoredValues, err := b.loadRestoredValues(handle, step.Restorations)
	if err != nil {
		return err
	}
	restoredRecords, err := b.loadRestoredRecords(handle, step)
	if err != nil {
		return err
	}
	if err := b.undoTransactions(handle, step, restoredRecords); err != nil {
		return err
	}
	if step.Part != nil {
		b.storeRemovalPart(handle, step.Part, removedValues)
	}
	for index, restoration := range step.Restorations {
		b.restoreKey(handle, restoration.Key, restoredValues[index])
	}
	for _, suffix := range step.DeletedRequests {
		b.key = append(schema.AppendKeyspacePrefix(b.key[:0], schema.KindRequest, handle.Shard, handle.keyspace), suffix...)
		b.writes.Delete(b.key)
	}
	b.advanceRemoval(handle, step)
	return nil
}

// advanceRemoval performs the changes of step to the shard's record.
func (b *Batch) advanceRemoval(handle *shardHandle, step *command.RemovalStep) {
	if part := step.Part; part != nil {
		handle.removals.StoreSet(removal.Set{Generation: part.Generation, LastVersion: part.LastVersion, PartCount: part.Index + 1})
	}
	if step.Phase == command.RemovalDone {
		b.finishUndo(handle, handle.removals.Target, handle.RecoveredEpoch)
	}
	handle.removals.SetPhase(step.Phase)
}

// finishUndo follows the last change of an undo to target. The undo counts as a command of epoch.
func (b *Batch) finishUndo(handle *shardHandle, target, epoch base.Epoch) {
	start := max(handle.HistoryStart, 1)
	handle.dropSnapshotsThrough(epoch)
	handle.undoneTo = target
	b.deleteCommitRecords(handle, target)
	b.undoFeed(handle, target)
	handle.updateReapplyState(func(state *reapply.State) { state.UndoFrom(target) })
	if start <= target {
		handle.preUndoStart = start
	}
	for _, job := range handle.jobs.ListJobs() { // An uncommitted job may have been compared with removed writes.
		if job.Phase == staging.PhaseStaging || job.Commit.Epoch >= target {
			b.deleteJob(handle, &job)
		}
	}
}

// listRemovedPuts returns the puts of part, which may be nil.
func listRemovedPuts(part *command.RemovalPart) ([]removedPut, error) {
	if part == nil {
		return nil, nil
	}
	_, puts, err := decodeRemovalPieces(part.Pieces)
	if err == nil && len(puts) != len(part.ReplacedEpochs) {
		return nil, fmt.Errorf("%w: removal part has %d epochs, expected %d", codec.ErrMalformed, len(part.ReplacedEpochs), len(puts))
	}
	return puts, err
}

// prefetchValueRecords lets the calls of loadValueRecord for step share the reads of their blocks.
func (b *Batch) prefetchValueRecords(handle *shardHandle, step *command.RemovalStep, puts []removedPut) {
	p := &b.prefetch
	p.keys, p.keyData = p.keys[:0], p.keyData[:0]
	addKey := func(userKey []byte, replacedEpoch base.Epoch) {
		start := len(p.keyData)
		p.keyData = handle.appendValueKey(p.keyData, userKey, replacedEpoch)
		p.keys = append(p.keys, p.keyData[start:])
	}
	for index, put := range puts {
		addKey(put.Key, step.Part.ReplacedEpochs[index])
	}
	for _, restoration := range step.Restorations {
		if restoration.ReplacedEpoch != 0 {
			addKey(restoration.Key, restoration.ReplacedEpoch)
		}
	}
	slices.SortFunc(p.keys, bytes.Compare)
	b.lastLookup.isValid = false
	b.store.engine.CollectRecords(slices.CompactFunc(p.keys, bytes.Equal), &b.knownRecords)
}

// appendValueKey appends the engine key of the value that replacedEpoch has replaced, or with zero of the current one.
func (r *shardRecord) appendValueKey(buffer, userKey []byte, replacedEpoch base.Epoch) []byte {
	if replacedEpoch == 0 {
		return r.appendDataKey(buffer, userKey)
	}
	return schema.AppendUndoKey(buffer, r.Shard, r.keyspace, userKey, replacedEpoch)
}

// loadRemovedValues returns the record of each of the puts of part.
func (b *Batch) loadRemovedValues(handle *shardHandle, part *command.RemovalPart, puts []removedPut) ([]engine.Record, error) {
	records := make([]engine.Record, len(puts))
	for index, put := range puts {
		record, header, err := b.loadValueRecord(handle, put.Key, part.ReplacedEpochs[index], put.Version)
		if err != nil || header.Version != put.Version {
			return nil, cmp.Or(err, schema.MakeRecordError(b.key))
		}
		records[index] = record
	}
	return records, nil
}

// loadRestoredValues returns the record of each of restorations. That of a deletion is empty.
func (b *Batch) loadRestoredValues(handle *shardHandle, restorations []command.KeyRestoration) ([]engine.Record, error) {
	records := make([]engine.Record, len(restorations))
	for index, restoration := range restorations {
		if restoration.ReplacedEpoch == 0 {
			continue
		}
		record, header, err := b.loadValueRecord(handle, restoration.Key, restoration.ReplacedEpoch, 0)
		if err != nil || header.Epoch >= handle.removals.Target {
			return nil, cmp.Or(err, schema.MakeRecordError(b.key))
		}
		records[index] = record
	}
	return records, nil
}

// loadValueRecord returns a copy of the record that replacedEpoch has replaced, or with zero of the current one. It leaves
// the engine key in b.key. A replica that has lost its history fails with ErrCorrupt, and so continues from an image.
// Unless version is zero, the record may be an intermediate value with that version.
func (b *Batch) loadValueRecord(handle *shardHandle, userKey []byte, replacedEpoch base.Epoch, version base.Version) (engine.Record, schema.Value, error) {
	b.key = handle.appendValueKey(b.key[:0], userKey, replacedEpoch)
	record, err := b.readRecord(b.key)
	if header, _ := schema.DecodeHeader(b.key, record); err == nil && version != 0 && header.Version != version {
		b.key = schema.AppendIntermediateKey(b.key[:0], handle.Shard, handle.keyspace, userKey, version, replacedEpoch)
		record, err = b.readRecord(b.key)
	}
	if err != nil {
		return nil, schema.Value{}, err
	}
	if !record.Exists() {
		return nil, schema.Value{}, fmt.Errorf("%w: shard=%d lacks a value with replacedEpoch=%d", ErrCorrupt, handle.Shard, replacedEpoch)
	}
	header, err := schema.DecodeHeader(b.key, record)
	return bytes.Clone(record), header, err
}

// restoreKey makes userKey share the body of record. An empty record deletes userKey.
func (b *Batch) restoreKey(handle *shardHandle, userKey []byte, record engine.Record) {
	b.key = handle.appendDataKey(b.key[:0], userKey)
	if !record.Exists() {
		b.writes.Delete(b.key)
		return
	}
	b.writes.SetRecord(b.key, record)
	b.indexValue(handle, b.key, record.GetHead())
}
