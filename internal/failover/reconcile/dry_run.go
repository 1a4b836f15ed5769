package reconcile

import (
	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// previewedKeys has the hashes of the keys whose state the earlier transactions of a dry run would have decided. The value is
// command.ExportedWrite.IsRewritten. If such a transaction has a conflict, the later ones get ReasonEarlierConflict.
type previewedKeys map[uint64]bool

// markWrites keeps the shard from judging next by a state that the run would have replaced, and then adds its keys.
func (k previewedKeys) markWrites(next *command.Reapplication) {
	for index := range next.Writes {
		write := &next.Writes[index]
		hash := xxhash.Sum64(write.Key)
		isRewritten, isPreviewed := k[hash]
		switch {
		case write.IsCondition:
		case write.Delete && (!next.HasVersion4 || next.LastDiverged == 0): // The shard would not record why the key is absent.
			delete(k, hash)
		default:
			k[hash] = next.LastDiverged != 0
		}
		if isPreviewed {
			write.Delete, write.IsUpdate, write.IsRewritten = false, false, isRewritten
		}
	}
}

// previewedVersions has the versions of the writes that a dry run would have processed without a conflict.
type previewedVersions map[base.Version]bool

// discardOverlapConflicts wraps handle. A key that the export of another promotion has written counts as changed until
// this export reaches the same write, which a shard does not record in a dry run.
func (v previewedVersions) discardOverlapConflicts(handle resultHandler) resultHandler {
	return func(sent *command.Reapplication, result *command.Result) {
		if result.Status == command.StatusConditionFailed && v[result.Version] && result.Version < sent.Writes[result.FailedCondition].Version {
			*result = command.Result{Status: command.StatusApplicable}
		}
		for _, write := range sent.Writes {
			if result.Status == command.StatusApplicable && !write.IsCondition {
				v[write.Version] = true
			}
		}
		handle(sent, result)
	}
}
