package reconcile

import (
	"maps"
	"slices"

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
		if next.LastDiverged != 0 && next.IsCommand && write.IsCommutative { // The counter keeps what a diverged entry has done to it.
			k[hash] = previewedWrite{write.Version, earlier.isRewritten, earlier.decidesKey || !write.IsUpdate}
		} else if !write.IsCondition {
			k[hash] = previewedWrite{write.Version, next.LastDiverged != 0, !write.Delete || next.LastDiverged != 0}
		}
		if write.PreviewedVersion = earlier.version; earlier.decidesKey {
			write.Delete, write.IsUpdate, write.IsRewritten = false, false, earlier.isRewritten
		}
	}
}

// previewedCounters has, by the hash of its key, each integer that the earlier transactions of a dry run would have written.
// That of a value with a ttl is under the inverted hash. An addition without HadTTL follows its expiry, and reads zero.
type previewedCounters map[uint64]int64

// computeWrites takes the result of a dry run without a conflict. It returns the integers that t would write and that result, or
// else the failure of an addition.
func (c previewedCounters) computeWrites(t *Transaction, result command.Result) (previewedCounters, command.Result) {
	storedValues, written := result.Counters.ListValues(), previewedCounters{}
	isExpiring := map[uint64]bool{}
	for index := range t.Writes {
		write, hash := &t.Writes[index], xxhash.Sum64(t.Writes[index].Key)
		value, isInteger := command.ParseCounter(write.Value)
		if t.IsPreviewed(write) && len(storedValues) > 0 {
			current, isWritten := written[hash]
			baseHash := hash
			if write.HadTTL {
				baseHash = ^hash
			}
			if earlier, isPreviewed := c[baseHash]; !isWritten && isPreviewed {
				current = earlier
			} else if !isWritten {
				current = storedValues[0]
			}
			sum, status := write.Delta.ComputeSum(current)
			if write.HadTTL && current == command.ExpiredCounter {
				sum = current
			} else if status != command.StatusApplied {
				return nil, command.Result{Status: status, FailedCondition: index}
			}
			value, isInteger, storedValues = sum, true, storedValues[1:]
		}
		if write.Delete && write.HadTTL {
			value = command.ExpiredCounter
		}
		if isInteger || write.Delete {
			written[hash] = value
		}
		if write.Expiry.IsSet() || write.HadTTL {
			isExpiring[hash] = true
		} else if write.Delta == nil && !write.IsCondition {
			delete(isExpiring, hash)
		}
	}
	for _, hash := range slices.Sorted(maps.Keys(isExpiring)) {
		written[^hash], written[hash] = written[hash], 0
	}
	return written, result
}

// omitValues returns a copy of writes for a command that installs nothing. No check reads another value than a sum, so the log
// need not store them. A ttl would start the shard's expiry clock.
func omitValues(writes []command.ExportedWrite) []command.ExportedWrite {
	writes = slices.Clone(writes)
	for index := range writes {
		if write := &writes[index]; !write.IsCommutative {
			write.Value, write.Expiry = nil, command.Expiry{}
		}
	}
	return writes
}
