package reapplyv5

import (
	"cmp"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/reapply"
	"github.com/puvela/twinkv/internal/storage/schema"
)

func (t *Transaction) loadWorkItem() (reapply.WorkItem, error) {
	if !t.state.HasWorkItems {
		return reapply.WorkItem{}, nil
	}
	key := reapply.MakeItemKey(t.header.GetID())
	value, err := t.shard.LoadWorkRecord(key)
	if err != nil || value == nil {
		return reapply.WorkItem{}, err
	}
	item, err := reapply.DecodeWorkItem(key, value)
	if err != nil {
		return reapply.WorkItem{}, schema.MakeRecordError([]byte{byte(schema.KindInternal)})
	}
	return item, nil
}

// needsWorkItem follows the validation of all parts.
func (t *Transaction) needsWorkItem() bool {
	return t.Verdict.isRejected() && t.Verdict.conflict.status != command.StatusDiscarded
}

// storeWorkPart adds part to the work list. The last part opens the item, or replaces an open one.
func (t *Transaction) storeWorkPart(part *command.Reapplication, isLast bool) {
	id := t.header.GetID()
	stored := command.Reapplication{Version: t.header.Version, Writes: part.Writes, Requests: part.Requests}
	stored.Generation, stored.IsCommand = t.header.Generation, t.header.IsCommand
	t.shard.StoreWorkRecord(reapply.MakePartKey(id, t.PartIndex), command.AppendStoredReapplication(nil, &stored))
	if !isLast {
		return
	}
	t.deleteWorkParts(t.PartIndex + 1)
	isWithheld := t.header.IsTentative
	if !t.header.IsMultiTag() {
		isWithheld = t.header.WithheldStatus != 0 && t.header.Version > t.progress.Position
	}
	t.state.HasWorkItems, t.item = true, reapply.WorkItem{
		ID: id, State: reapply.ItemOpen, Generation: cmp.Or(t.item.Generation, t.header.Generation), Version: cmp.Or(t.item.Version, t.header.Version),
		Status: t.Verdict.conflict.status, WriteIndex: t.Verdict.conflict.writeIndex, Contents: t.Verdict.contents,
		IsWithheld: isWithheld, Epoch: t.header.Epoch, Rank: t.header.Rank,
	}
	t.shard.StoreWorkRecord(reapply.MakeItemKey(id), t.item.EncodeValue())
}

func (t *Transaction) deleteWorkParts(firstIndex int) {
	for index := firstIndex; index < t.item.PartCount; index++ {
		t.shard.DeleteWorkRecord(reapply.MakePartKey(t.item.ID, index))
	}
}

func (t *Transaction) closeWorkItem(state reapply.ItemState) {
	t.deleteWorkParts(0)
	closed := t.item
	closed.State, closed.Resolution = state, t.header.Resolution
	t.shard.StoreWorkRecord(reapply.MakeItemKey(closed.ID), closed.EncodeValue())
}

// repeatDiscard takes a transaction with IsDroppedDiscard. If the promotion has dropped the item too, that lacks its Status.
func (t *Transaction) repeatDiscard() {
	if id := t.header.GetID(); t.item.State == 0 {
		t.state.HasWorkItems, t.item = true, reapply.WorkItem{ID: id, State: reapply.ItemOpen, Generation: id.Generation, Version: id.Version}
	}
	if t.item.State == reapply.ItemOpen {
		t.closeWorkItem(reapply.ItemDiscarded)
	}
}

// updateWorkItem follows the decision on a transaction that needs no open item.
func (t *Transaction) updateWorkItem() {
	switch {
	case t.header.IsDroppedDiscard():
		t.repeatDiscard()
	case t.item.State == reapply.ItemOpen && (t.Verdict.isPresent || !t.Verdict.isRepeated()):
		t.closeWorkItem(reapply.ItemApplied)
	case t.item.State == reapply.ItemDiscarded && t.item.PartCount == 0: // repeatDiscard has created it.
		t.item.Contents = t.Verdict.contents
		t.shard.StoreWorkRecord(reapply.MakeItemKey(t.item.ID), t.item.EncodeValue())
	}
}

// validateResolution is ValidatePart for command.ReapplyForce and command.ReapplyDiscard. Replayed means that the item had
// been closed, and the status says how.
func (t *Transaction) validateResolution(part *command.Reapplication) (result command.Result, isFinal bool, err error) {
	switch t.item.State {
	case reapply.ItemOpen:
	case reapply.ItemApplied:
		return command.Result{Status: command.StatusApplied, Replayed: true}, true, nil
	case reapply.ItemDiscarded:
		return command.Result{Status: command.StatusDiscarded, Replayed: true}, true, nil
	default:
		return command.Result{Status: command.StatusConflictUnknown}, true, nil
	}
	if t.header.Action == command.ReapplyDiscard {
		return command.Result{}, false, nil
	}
	// A later export has decided the range of a withheld transaction, and has it if it took effect.
	listing := t.state.FindProgress(t.item.Generation)
	if t.Verdict.isPresent = t.retries.HasSuccess || t.item.IsWithheld && listing != nil && listing.Position >= t.item.Version; t.Verdict.isPresent {
		return command.Result{}, false, nil
	}
	if t.header.IsCommand && !t.header.OverridesRejection {
		if retry, err := t.checkRequests(part); err != nil {
			return command.Result{}, false, err
		} else if retry.isSet() { // Its client has got a final rejection, and may have sent a new transaction instead.
			t.item.Status = retry.status
			t.shard.StoreWorkRecord(reapply.MakeItemKey(t.item.ID), t.item.EncodeValue())
			return command.Result{Status: retry.status}, true, nil
		}
	}
	if restored, err := t.checkRestoredAdditions(part, t.item.Epoch); restored.isSet() || err != nil {
		return command.Result{Status: restored.status}, restored.isSet(), err
	}
	if replaced, err := t.checkReplacedCounters(part); replaced.isSet() || err != nil {
		return command.Result{Status: replaced.status, FailedCondition: replaced.writeIndex}, replaced.isSet(), err
	}
	sums, failure, err := t.computeSums(part, func(write *command.ExportedWrite) bool { return write.Delta != nil })
	t.sums = sums
	return command.Result{Status: failure.status, FailedCondition: failure.writeIndex}, failure.isSet(), err
}

func (t *Transaction) getResolutionResult() command.Result {
	return command.Result{Status: command.StatusApplied, Version: t.context.Version, Replayed: t.Verdict.isPresent, Counters: command.EncodeRebasedSums(t.sums)}
}

func (t *Transaction) installResolution(part *command.Reapplication, isLast bool) error {
	if t.header.Action == command.ReapplyDiscard {
		t.closeWorkItem(reapply.ItemDiscarded)
		return nil
	}
	if !t.Verdict.isPresent {
		if err := t.shard.InstallContents(t.rebasePart(part), reapply.Installation{}); err != nil {
			return err
		}
	}
	if isLast {
		t.closeWorkItem(reapply.ItemApplied)
	}
	return nil
}
