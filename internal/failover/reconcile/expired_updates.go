package reconcile

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/command"
)

// A client may have relied on the expiry of a value that a dropped transaction required, and a shard of version.V3 has no
// rule for that. But with any LastDiverged, it refuses each update or delete of an absent key.

// hasUncheckedUpdate reports whether a shard of version.V3 would apply t after a value that t required has expired. With
// IsMerged or LacksConditions, those values are unknown.
func (t *Transaction) hasUncheckedUpdate() bool {
	isUpdate := func(write command.ExportedWrite) bool { return write.IsUpdate }
	return t.LastDiverged == 0 && !t.IsMerged && !t.LacksConditions && slices.ContainsFunc(t.Writes, isUpdate)
}

// hasUnconditionalDelete reports whether t deletes a key that it did not require, which rules out requireUpdatedKeys.
func (t *Transaction) hasUnconditionalDelete() bool {
	return slices.ContainsFunc(t.Writes, func(write command.ExportedWrite) bool { return write.Delete && !write.IsUpdate })
}

// requireUpdatedKeys gives next an empty range of diverged versions, and reports its effect as command.StatusDeletesUnknown.
func requireUpdatedKeys(next *command.Reapplication, handle resultHandler) resultHandler {
	next.FirstDiverged, next.LastDiverged = 2, 1
	return func(sent *command.Reapplication, result *command.Result) {
		if result.Status == command.StatusDiverged {
			result.Status = command.StatusDeletesUnknown
		}
		handle(sent, result)
	}
}
