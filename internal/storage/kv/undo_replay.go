package kv

import (
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// Replay only. Below version.V5, one undo entry performed a whole removal, and stored no removed write. A held entry was
// applied only once a later undo entry, its release, had committed.

func isUndoEntry(entry *raft.Entry) bool {
	_, isUndo := command.FindUndo(entry.Data)
	return isUndo && entry.Kind == raft.EntryNormal
}

// IsHeldUndo reports whether the effect of entry depends on later entries.
func IsHeldUndo(entry raft.Entry) bool {
	undo, _ := command.FindUndo(entry.Data)
	return undo.IsHeld && entry.Kind == raft.EntryNormal
}

// ResolveHeldUndo returns the entry to apply instead of entries[0], which is a held undo. Before a release, that performs
// the undo. Otherwise it changes nothing, and the removal continues with steps. isFinal says that no later entry can
// change the result.
func ResolveHeldUndo(entries []raft.Entry) (resolved raft.Entry, isFinal bool) {
	resolved = entries[0]
	for _, later := range entries[1:] {
		switch {
		case isUndoEntry(&later) && !IsHeldUndo(later):
			resolved.Data = later.Data
			return resolved, true
		case later.Kind == raft.EntrySalvage, later.Kind == raft.EntryNormal && command.IsRemovalStep(later.Data):
			return resolved, true
		}
	}
	return resolved, false
}

// applyUndoEntry applies b.entry, which is an undo to target. It commits the Batch after each of its unlogged steps. Their
// phase is stored with them, so the shard stays locked in an image, and a restart repeats the entry with the same result.
func (b *Batch) applyUndoEntry(handle *shardHandle, target base.Epoch) error {
	if IsHeldUndo(b.entry) {
		return nil
	}
	if handle.undoneTo != target {
		if err := b.runUnloggedSteps(handle, target); err != nil {
			return err
		}
		b.finishUndo(handle, target, b.epoch)
	}
	handle.removals.SetPhase(command.RemovalDone)
	return nil
}

func (b *Batch) runUnloggedSteps(handle *shardHandle, target base.Epoch) error {
	if err := handle.checkReadable(target); err != nil { // The replica then gets the result from another one.
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	handle.removals.StartRemoval(command.Undo{Target: target})
	return b.visitRemainingSteps(handle, func(handle *shardHandle, step *command.RemovalStep) error {
		step.Phase = command.RemovalUndoing
		return b.applyRemovalStep(handle, step)
	})
}
