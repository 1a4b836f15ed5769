package reapply

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// A client's retry can execute a dropped transaction before the resolution of an earlier put or delete of its key, which then
// erases that write. So the work list has such a transaction although it is present, and its resolution executes it again.
// This covers the transactions of one tag.

// replacedSuffix ends the ID of the record of the last resolution that has put or deleted a key. Transaction is the version of that
// write, and Payload is the version of the transaction in its export.
const replacedSuffix = "\x17"

// erasure says which writes of a client's retry the resolutions of earlier transactions have replaced.
type erasure uint8

const (
	erasureNone erasure = iota
	// erasurePartial means that the keys lack some of the writes, or that they may have them again.
	erasurePartial
	erasureWhole
)

// findLastRetry returns the highest version of executions if one of them is a client's retry of t, and otherwise zero.
func (t *Transaction) findLastRetry(executions []Execution) (last base.Version) {
	if t.header.IsMultiTag() || !slices.ContainsFunc(executions, func(execution Execution) bool {
		return !execution.IsImported && execution.PastEpochs == "" && t.shard.FindIssuingGeneration(execution.Version) > t.header.Generation
	}) {
		return 0
	}
	for _, execution := range executions {
		last = max(last, execution.Version)
	}
	return last
}

// recordReplacedKeys follows the installation of part by a resolution.
func (t *Transaction) recordReplacedKeys(part *command.Reapplication) {
	for index := 0; t.progress != nil && index < len(part.Writes); index++ {
		if write := &part.Writes[index]; !write.IsCondition && write.Delta == nil {
			t.records.storeKeyRecord(write.Key, replacedSuffix, Record{Transaction: t.context.Version, Payload: uint64(t.header.Version)})
		}
	}
}

// findErasure takes a part of a resolution.
func (t *Transaction) findErasure(part *command.Reapplication) (erasure, error) {
	replacedCount, erasedCount := 0, 0
	for index := 0; t.lastRetry != 0 && index < len(part.Writes); index++ {
		write := &part.Writes[index]
		replaced, _, err := t.records.loadKeyRecord(write.Key, replacedSuffix)
		if err != nil {
			return erasureNone, err
		} else if write.IsCondition || replaced.Transaction < t.lastRetry || base.Version(replaced.Payload) >= t.header.Version {
			continue
		}
		current, err := t.shard.ReadValue(write.Key)
		if err != nil {
			return erasureNone, err
		}
		// Any other write than an addition, such as a revert, may have brought the retry back.
		if replacedCount++; current.Version == 0 || current.Version == replaced.Transaction || current.SumOrigin.Version == replaced.Transaction ||
			current.SumOrigin.WasAbsent && current.SumOrigin.Version > replaced.Transaction {
			erasedCount++
		}
	}
	// After a further promotion, an execution can have returned later than its version says.
	areVersionsOrdered := t.context.LastGeneration == t.header.Generation && t.header.GetID().Generation == t.header.Generation
	switch {
	case replacedCount == 0:
		return erasureNone, nil
	case erasedCount == t.item.WriteCount && areVersionsOrdered && !t.retries.HasRejection:
		return erasureWhole, nil
	default:
		return erasurePartial, nil
	}
}
