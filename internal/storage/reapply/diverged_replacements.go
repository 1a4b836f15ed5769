package reapply

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/command"
)

// A diverged entry can have executed a put or a delete that the old site executed later, after other writes of the key. Those must not
// return on top of it. The key does not show that: a diverged delete leaves no tombstone, and before the first promotion no SumOrigin
// distinguishes a put from a sum. So a run first sends the puts and deletes, and the shard looks up their requests.

// divergedReplacementSuffix ends the ID of the record whose Transaction is the last position of such a put or delete.
const divergedReplacementSuffix = "\x1c"

// markReplacements executes command.ReapplyMarkReplacements.
func (t *Transaction) markReplacements() (command.Result, error) {
	result := command.Result{Status: command.StatusApplicable}
	if !t.hasRequestRecord(t.header) || t.header.Version <= t.progress.Position {
		return result, nil
	}
	executions, _, err := t.shard.ListExecutions(t.header.Generation, &t.header.Requests[0], nil)
	if err != nil || !slices.ContainsFunc(executions, func(execution Execution) bool { return t.isDiverged(execution.Version) && !execution.IsImported }) {
		return result, err
	}
	for index := range t.header.Writes {
		t.records.storeKeyRecord(t.header.Writes[index].Key, divergedReplacementSuffix, Record{Transaction: t.header.Version})
	}
	return result, nil
}

// checkDivergedReplacements finds a put or an addition that precedes a marked put or delete. checkKeys decides a delete.
func (t *Transaction) checkDivergedReplacements(part *command.Reapplication) (conflict, error) {
	if t.header.LastDiverged == 0 {
		return conflict{}, nil
	}
	return checkEachWrite(part, func(write *command.ExportedWrite) (command.Status, error) {
		if write.IsCondition || write.Delete {
			return 0, nil
		}
		last, _, err := t.records.loadKeyRecord(write.Key, divergedReplacementSuffix)
		return selectStatus(last.Transaction > t.header.Version, command.StatusDiverged), err
	})
}
