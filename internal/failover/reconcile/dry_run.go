package reconcile

import (
	"maps"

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

// previewedCounters has, by the hash of its key, each integer that the earlier transactions of a dry run would have written.
type previewedCounters map[uint64]int64

// applyTransaction takes the result of a dry run without a conflict. It returns that result after adding the writes of t, or
// else the failure of an addition.
func (c *previewedCounters) applyTransaction(t *Transaction, result command.Result) command.Result {
	storedValues, written := result.Counters.ListValues(), map[uint64]int64{}
	for index := range t.Writes {
		write, hash := &t.Writes[index], xxhash.Sum64(t.Writes[index].Key)
		value, isInteger := command.ParseCounter(write.Value)
		if write.IsCommutative && len(storedValues) > 0 {
			current, isWritten := written[hash]
			if earlier, isPreviewed := (*c)[hash]; !isWritten && isPreviewed {
				current = earlier
			} else if !isWritten {
				current = storedValues[0]
			}
			sum, status := write.Delta.ComputeSum(current)
			if status != command.StatusApplied {
				return command.Result{Status: status, FailedCondition: index}
			}
			value, storedValues = sum, storedValues[1:]
		}
		if isInteger || write.Delete {
			written[hash] = value
		}
	}
	if *c == nil {
		*c = previewedCounters{}
	}
	maps.Copy(*c, written)
	return result
}
