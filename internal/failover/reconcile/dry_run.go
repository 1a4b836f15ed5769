package reconcile

import (
	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// previewedKeys has, by the hash of its key, the last write that the earlier transactions of a dry run would have made.
// If such a transaction has a conflict, the later ones get ReasonEarlierConflict.
type previewedKeys map[uint64]previewedWrite

type previewedWrite struct {
	version base.Version
	// isRewritten is that field of command.ExportedWrite. decidesKey is unset if the shard would not record why the key is absent.
	isRewritten, decidesKey bool
}

// markWrites keeps the shard from judging next by a state that the run would have replaced, and then adds its keys.
func (k previewedKeys) markWrites(next *command.Reapplication) {
	for index := range next.Writes {
		write := &next.Writes[index]
		hash := xxhash.Sum64(write.Key)
		earlier := k[hash]
		if !write.IsCondition {
			k[hash] = previewedWrite{write.Version, next.LastDiverged != 0, !write.Delete || next.LastDiverged != 0}
		}
		if write.PreviewedVersion = earlier.version; earlier.decidesKey {
			write.Delete, write.IsUpdate, write.IsRewritten = false, false, earlier.isRewritten
		}
	}
}
