package reconcile

import (
	"errors"
	"fmt"
	"iter"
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

// maxWindowSize bounds the transactions in memory, except for the last one. Each key and request ID counts for
// itemOverhead more than its bytes.
const (
	maxWindowSize = 32 << 20
	itemOverhead  = 256
)

// The values of Conflict.Reason.
const (
	// ReasonKeyChanged means that the key has been written or deleted since the promotion.
	ReasonKeyChanged = "key_changed"
	// ReasonPossiblyDeleted means that the key is absent, and that its shard no longer knows which keys have been
	// deleted since the promotion.
	ReasonPossiblyDeleted = "possibly_deleted"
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

// TransactionSequence yields transactions ordered by shard and version, and stops after an error. It can be iterated
// repeatedly.
type TransactionSequence = iter.Seq2[*Transaction, error]

// Conflict describes a Transaction that is not applied.
type Conflict struct {
	Shard      base.ShardID
	Version    base.Version
	WriteCount int
	Reason     string
	// Key is the first one with that reason, or nil.
	Key []byte
}

// ApplyOptions configure ApplyTransactions.
type ApplyOptions struct {
	DryRun bool
	// WaitForRetry is the argument of failover.Coordinator.NewReapplier.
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
	coordinator *failover.Coordinator, plan *failoverpb.Plan, transactions TransactionSequence, options ApplyOptions,
) (*ApplySummary, error) {
	summary := &ApplySummary{}
	reapplier, err := coordinator.NewReapplier(plan.Report.Generation, options.WaitForRetry)
	if err == nil && !reapplier.AreWritesHeld() {
		err = visitWholeTransactions(transactions, checkSingleCommand)
	}
	if err != nil {
		return summary, err
	}
	window := applyWindow{
		reapplier: reapplier, summary: summary, isDryRun: options.DryRun, exportPath: plan.Report.Removal.GetExportPath(),
		removedVersions: make([]base.Version, plan.GetShardCount()),
	}
	for _, affected := range plan.Report.Shards {
		window.removedVersions[affected.Shard] = base.Version(affected.RemovedVersions.GetLast())
	}
	if err := visitWholeTransactions(transactions, window.addTransaction); err != nil {
		return summary, err
	}
	return summary, window.applyGroups()
}

// visitWholeTransactions merges the pieces of a transaction that the export read from several damaged stores.
func visitWholeTransactions(transactions TransactionSequence, visit func(*Transaction) error) error {
	var whole *Transaction
	for next, err := range transactions {
		if err != nil {
			return err
		}
		if whole != nil && whole.Shard == next.Shard && whole.Version == next.Version {
			whole.Writes, whole.Requests = slices.Concat(whole.Writes, next.Writes), slices.Concat(whole.Requests, next.Requests)
			continue
		}
		if whole != nil {
			if err := visit(whole); err != nil {
				return err
			}
		}
		whole = new(*next)
	}
	if whole == nil {
		return nil
	}
	return visit(whole)
}

func checkSingleCommand(transaction *Transaction) error {
	if splitTransaction(transaction.Reapplication)[0].IsPart {
		return fmt.Errorf("transaction=%d of shard=%d needs several commands, which are atomic only while writes are "+
			"held; nothing is applied", transaction.Version, transaction.Shard)
	}
	return nil
}

// applyWindow collects consecutive transactions, and applies them together.
type applyWindow struct {
	reapplier *failover.Reapplier
	summary   *ApplySummary
	isDryRun  bool
	// removedVersions has the version of each shard's transaction in the file at exportPath, or zero.
	removedVersions []base.Version
	exportPath      string

	groups []*shardGroup
	size   int
}

// shardGroup is the part of one shard in an applyWindow.
type shardGroup struct {
	transactions []*Transaction
	queue        failover.ReapplicationQueue
	// after is the command.Reapplication.After of all transactions of the shard.
	after base.Version
	// hasConflict has the keys of the shard's conflicts, also those of earlier windows.
	hasConflict map[string]bool
}

func (w *applyWindow) addTransaction(transaction *Transaction) error {
	if len(w.groups) == 0 || w.groups[len(w.groups)-1].queue.Shard != transaction.Shard {
		group := &shardGroup{queue: failover.ReapplicationQueue{Shard: transaction.Shard}, hasConflict: map[string]bool{}}
		if removedVersion := w.removedVersions[transaction.Shard]; transaction.Version > removedVersion {
			group.after = removedVersion
		}
		w.groups = append(w.groups, group)
	}
	group, whole := w.groups[len(w.groups)-1], transaction.Reapplication
	whole.IsDryRun, whole.After = w.isDryRun, group.after
	group.transactions = append(group.transactions, transaction)
	group.queue.Commands = append(group.queue.Commands, splitTransaction(whole)...)
	w.size += itemOverhead * (1 + len(whole.Writes) + len(whole.Requests))
	for _, write := range whole.Writes {
		w.size += len(write.Key) + len(write.Value)
	}
	if w.size < maxWindowSize {
		return nil
	}
	return w.applyGroups()
}

// applyGroups empties the window. The last shard keeps its group, because it may have more transactions.
func (w *applyWindow) applyGroups() error {
	var queues []*failover.ReapplicationQueue
	for _, group := range w.groups {
		queues = append(queues, &group.queue)
	}
	err := w.reapplier.RunQueues(queues)
	for _, group := range w.groups {
		if !w.summary.addResults(group) && err == nil {
			err = fmt.Errorf("shard=%d: %w: %s", group.queue.Shard, ErrRemovalFirst, w.exportPath)
		}
		group.transactions, group.queue.Commands, group.queue.Results = nil, nil, nil
	}
	w.groups, w.size = slices.Delete(w.groups, 0, max(len(w.groups)-1, 0)), 0
	return err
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
		part := reserveSize(request.GetSize())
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
func (s *ApplySummary) addResults(group *shardGroup) bool {
	queue, start := &group.queue, 0
	for _, transaction := range group.transactions {
		end := start + 1 + int(queue.Commands[start].RemainingPartCount)
		if end > len(queue.Results) {
			break
		}
		if queue.Results[start].Status == command.StatusOutOfOrder {
			return false
		}
		reason, key := findConflict(transaction, queue.Commands[start:end], queue.Results[start:end], group.hasConflict)
		switch {
		case reason != "":
			s.Conflicts = append(s.Conflicts, Conflict{queue.Shard, transaction.Version, len(transaction.Writes), reason, key})
			for _, write := range transaction.Writes {
				group.hasConflict[string(write.Key)] = true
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

// findConflict returns an empty reason if transaction has no conflict. In a dry run, only hasConflict knows the keys of
// the earlier conflicts.
func findConflict(
	transaction *Transaction, parts []command.Reapplication, results []command.Result, hasConflict map[string]bool,
) (reason string, key []byte) {
	for _, write := range transaction.Writes {
		if hasConflict[string(write.Key)] {
			return ReasonEarlierConflict, write.Key
		}
	}
	for index, result := range results {
		switch result.Status {
		case command.StatusRequestIDReused:
			return ReasonRequestRepeated, nil
		case command.StatusConditionFailed:
			return ReasonKeyChanged, parts[index].Writes[result.FailedCondition].Key
		case command.StatusDeletesUnknown:
			return ReasonPossiblyDeleted, parts[index].Writes[result.FailedCondition].Key
		default:
		}
	}
	return "", nil
}
