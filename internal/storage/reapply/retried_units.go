package reapply

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// The history has only the last value of an epoch, so several puts and deletes of one key are one exported transaction. A retry of
// the last one leaves the key as that transaction would.

// findRetriedUnit takes a whole transaction, and reports whether such a retry has executed it. It then sets t.replacedRequests to the
// requests that have had no retry. Without their IDs, one could still replace the value.
func (t *Transaction) findRetriedUnit(part *command.Reapplication) (bool, error) {
	isUnit := !t.header.IsCommand && !t.header.IsMerged && !t.header.IsTentative && !t.isEarlierExport() && t.header.WithheldStatus == 0
	if !isUnit || len(part.Writes) != 1 || part.Writes[0].IsCondition || part.HasRewindRequest() || t.header.FirstWriteIndex != 0 {
		return false, nil
	}
	var replaced []command.RequestRecord
	var lastRetry, otherRetry base.Version
	for _, request := range part.Requests {
		executions, hasRejection, err := t.shard.ListExecutions(t.header.Generation, &request, listWrittenKeys(part))
		if hasRejection || err != nil || slices.ContainsFunc(executions, func(execution Execution) bool { return execution.IsRewound || !t.isRetry(execution) }) {
			return false, err
		}
		if retry := t.findLastRetry(executions); request.Result.Version == part.Writes[0].Version {
			lastRetry = retry
		} else if otherRetry = max(otherRetry, retry); retry == 0 {
			replaced = append(replaced, request)
		}
	}
	others := command.Reapplication{Requests: replaced}
	if reused, err := t.checkRequests(&others); lastRetry <= otherRetry || reused.isSet() || err != nil {
		return false, err
	}
	t.replacedRequests = replaced
	return true, nil
}
