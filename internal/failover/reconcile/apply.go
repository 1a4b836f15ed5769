package reconcile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// A part of a transaction that is too large for one command ends once it reaches one of these limits.
const (
	maxPartSize  = 1 << 20
	maxPartCount = 1000
)

// The values of Conflict.Reason.
const (
	// ReasonKeyChanged means that the key has been written or deleted since the promotion.
	ReasonKeyChanged = "key_changed"
	// ReasonEarlierConflict means that an earlier transaction with the key was not applied.
	ReasonEarlierConflict = "earlier_conflict"
	// ReasonRequestRepeated means that a client has used a request ID of the transaction since the promotion.
	ReasonRequestRepeated = "request_repeated"
)

// ErrRemovalFirst refuses dropped writes, which build on the writes that a consistent promotion removed.
var ErrRemovalFirst = errors.New("the export of the consistent promotion must be applied first, or in the same run")

// Transaction is a set of exported writes that is put back whole or not at all.
type Transaction struct {
	Shard base.ShardID
	// Reapplication has only Version, Writes and Requests.
	command.Reapplication
}

// Conflict is a Transaction that is not applied.
type Conflict struct {
	*Transaction
	Reason string
	// Key is the first one with that reason, or nil.
	Key []byte
}

// ApplyOptions configure ApplyTransactions.
type ApplyOptions struct {
	DryRun bool
	// WaitForRetry is the argument of failover.Coordinator.RunReapplications.
	WaitForRetry func(failureCount int) bool
}

// ApplySummary is the result of ApplyTransactions.
type ApplySummary struct {
	// AppliedCount counts transactions. SkippedCount counts those whose position an earlier attempt had passed.
	AppliedCount, SkippedCount int
	Conflicts                  []Conflict
}

// ApplyTransactions puts the exported transactions of the promotion of plan back. It is safe to repeat, and then lists
// the same conflicts. After an error, the summary covers the transactions that were processed.
func ApplyTransactions(
	coordinator *failover.Coordinator, plan *failoverpb.Plan, transactions []Transaction, options ApplyOptions,
) (*ApplySummary, error) {
	removedVersions := make([]base.Version, plan.GetShardCount())
	for _, affected := range plan.Report.Shards {
		removedVersions[affected.Shard] = base.Version(affected.RemovedVersions.GetLast())
	}
	summary, groups := &ApplySummary{}, groupTransactions(transactions)
	var queues []*failover.ReapplicationQueue
	for _, group := range groups {
		queues = append(queues, buildQueue(group, removedVersions[group[0].Shard], options))
	}
	err := coordinator.RunReapplications(plan.Report.Generation, queues, options.WaitForRetry)
	for index, queue := range queues {
		if !summary.addResults(groups[index], queue) && err == nil {
			err = fmt.Errorf("shard=%d: %w: %s", queue.Shard, ErrRemovalFirst, plan.Report.Removal.GetExportPath())
		}
	}
	return summary, err
}

// groupTransactions returns the transactions of each shard in order. It merges the pieces of a transaction that the
// export read from several damaged stores.
func groupTransactions(transactions []Transaction) (groups [][]Transaction) {
	sorted := slices.SortedStableFunc(slices.Values(transactions), func(a, b Transaction) int {
		return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Version, b.Version))
	})
	for index, next := range sorted {
		if index == 0 || next.Shard != sorted[index-1].Shard {
			groups = append(groups, []Transaction{next})
			continue
		}
		group := groups[len(groups)-1]
		if last := &group[len(group)-1]; last.Version == next.Version {
			last.Writes, last.Requests = slices.Concat(last.Writes, next.Writes), slices.Concat(last.Requests, next.Requests)
		} else {
			groups[len(groups)-1] = append(group, next)
		}
	}
	return groups
}

// buildQueue takes the transactions of one shard, and the version of its removed transaction or zero.
func buildQueue(group []Transaction, removedVersion base.Version, options ApplyOptions) *failover.ReapplicationQueue {
	queue, isWritten := &failover.ReapplicationQueue{Shard: group[0].Shard}, map[string]bool{}
	for _, transaction := range group {
		next := transaction.Reapplication
		next.IsDryRun = options.DryRun
		if group[0].Version > removedVersion {
			next.After = removedVersion
		}
		if options.DryRun { // The shard does not see the keys that the earlier transactions would create.
			next.Writes = slices.Clone(next.Writes)
			for index, write := range next.Writes {
				next.Writes[index].Existed = write.Existed && !isWritten[string(write.Key)]
				isWritten[string(write.Key)] = true
			}
		}
		queue.Commands = append(queue.Commands, splitTransaction(next)...)
	}
	return queue
}

// splitTransaction returns whole by itself if it is within the limits of a client's transaction.
func splitTransaction(whole command.Reapplication) (parts []command.Reapplication) {
	empty := command.Reapplication{Version: whole.Version, After: whole.After, IsDryRun: whole.IsDryRun, IsPart: true}
	totalSize, partSize := 0, maxPartSize
	reserveSize := func(size int) *command.Reapplication {
		if partSize >= maxPartSize {
			parts, partSize = append(parts, empty), 0
		}
		totalSize, partSize = totalSize+size, partSize+max(size, maxPartSize/maxPartCount)
		return &parts[len(parts)-1]
	}
	for _, write := range whole.Writes {
		part := reserveSize(len(write.Key) + len(write.Value))
		part.Writes = append(part.Writes, write)
	}
	for _, request := range whole.Requests {
		part := reserveSize(len(request.RequestID))
		part.Requests = append(part.Requests, request)
	}
	if totalSize <= command.MaxRequestSize && len(whole.Writes)+max(len(whole.Requests)-1, 0) <= command.MaxOperationCount &&
		len(whole.Requests) <= command.MaxOperationCount {
		return []command.Reapplication{whole}
	}
	for index := range parts {
		parts[index].RemainingPartCount = uint64(len(parts) - 1 - index)
	}
	return parts
}

// addResults counts the transactions of group whose commands all have a result. It returns false if the shard refused
// their order.
func (s *ApplySummary) addResults(group []Transaction, queue *failover.ReapplicationQueue) bool {
	hasConflict := map[string]bool{}
	for index, start := 0, 0; index < len(group); index++ {
		end := start + 1 + int(queue.Commands[start].RemainingPartCount)
		if end > len(queue.Results) {
			break
		}
		if queue.Results[start].Status == command.StatusOutOfOrder {
			return false
		}
		conflict := findConflict(&group[index], queue.Commands[start:end], queue.Results[start:end], hasConflict)
		switch {
		case conflict.Reason != "":
			s.Conflicts = append(s.Conflicts, conflict)
			for _, write := range conflict.Writes {
				hasConflict[string(write.Key)] = true
			}
		case queue.Results[end-1].Replayed:
			s.SkippedCount++
		default:
			s.AppliedCount++
		}
		start = end
	}
	return true
}

// findConflict returns a Conflict without a Reason if transaction has none. In a dry run, only hasConflict knows the
// keys of the earlier conflicts.
func findConflict(transaction *Transaction, parts []command.Reapplication, results []command.Result, hasConflict map[string]bool) Conflict {
	for _, write := range transaction.Writes {
		if hasConflict[string(write.Key)] {
			return Conflict{transaction, ReasonEarlierConflict, write.Key}
		}
	}
	for index, result := range results {
		if result.Status == command.StatusRequestIDReused {
			return Conflict{transaction, ReasonRequestRepeated, nil}
		}
		if result.Status == command.StatusConditionFailed {
			return Conflict{transaction, ReasonKeyChanged, parts[index].Writes[result.FailedCondition].Key}
		}
	}
	return Conflict{}
}
