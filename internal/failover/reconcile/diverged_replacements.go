package reconcile

import (
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/command"
)

// markDivergedReplacements precedes the first decision of a run. It sends each put and delete of a shard with diverged entries as a
// command.ReapplyMarkReplacements, because the shard cannot tell from a key that such an entry has executed a later transaction.
func (r *applyRun) markDivergedReplacements(transactions TransactionSequence) error {
	if !slices.ContainsFunc(r.outlines, func(outline *exportOutline) bool { return outline != nil && outline.hasDivergedEntries }) {
		return nil
	}
	for t, err := range transactions {
		if err != nil {
			return err
		}
		if t.LastDiverged == 0 || !t.IsCommand || t.IsMultiTag() || len(t.Requests) != 1 || t.isRetained || t.withheldReason.GetKind() == KindPostponed {
			continue
		}
		if r.outlines[t.Shard] == nil {
			return fmt.Errorf("shard=%d has been added to an export during the run", t.Shard)
		}
		mark := t.Reapplication
		mark.Action, mark.IsDryRun = command.ReapplyMarkReplacements, true
		mark.Writes = slices.DeleteFunc(omitValues(t.Writes), func(write command.ExportedWrite) bool { return write.IsCondition || write.Delta != nil })
		if len(mark.Writes) == 0 {
			continue
		}
		ignoreResult := func(command.Result) error { return nil } // The decision of t reports any refusal.
		if err := r.window.queueCommand(r.outlines[t.Shard].getGroup(), command.AppendReapplication(nil, &mark), ignoreResult); err != nil {
			return err
		}
	}
	return r.window.sendCommands()
}
