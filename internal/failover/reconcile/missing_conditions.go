package reconcile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover"
)

// ErrConditionsMissing refuses a transaction with LacksConditions that a client's write may contradict.
var ErrConditionsMissing = errors.New("the export lacks the conditions of the transaction, and clients may have written since the promotion")

func (t *Transaction) mayHaveUncheckedConditions() bool {
	// With ComparedAt or Pieces, any client write to the shard is a conflict.
	if !t.LacksConditions || t.ComparedAt != 0 || len(t.Writes) == 0 {
		return false
	}
	if len(t.Requests) != 1 {
		return true
	}
	// Cluster version 2 and removals do not set IsUnconditional, but the fingerprint can prove it.
	unconditional := command.Command{RequestID: t.Requests[0].RequestID}
	for _, write := range t.Writes {
		unconditional.Writes = append(unconditional.Writes, write.Write)
	}
	return command.ComputeFingerprint(command.AppendCommand(nil, &unconditional)) != t.Requests[0].Fingerprint
}

// mayContradictLaterExport reports whether a client's transaction in the export of the last promotion can have falsified a
// condition that transaction does not list. A shard does not count that export as a client's write.
func (w *applyWindow) mayContradictLaterExport(transaction *Transaction) bool {
	if cmp.Or(transaction.Generation, w.lastGeneration) == w.lastGeneration || w.affectedShards[transaction.Shard] != nil || w.lacksShards {
		return false
	}
	return transaction.ComparedAt != 0 || transaction.LacksConditions && transaction.Pieces != nil || transaction.mayHaveUncheckedConditions()
}

// checkMissingConditions changes nothing, and needs version.V3.
func (w *applyWindow) checkMissingConditions(transactions TransactionSequence) error {
	queues, err := w.queryLastTransactions(transactions, (*Transaction).mayHaveUncheckedConditions)
	for _, queue := range queues {
		if queue.Results[0].Status == command.StatusShardChanged || !w.reapplier.AreWritesHeld() {
			return fmt.Errorf("transaction=%d of shard=%d: %w; nothing is applied", queue.Commands[0].Version, queue.Shard, ErrConditionsMissing)
		}
	}
	if err != nil || w.lastGeneration == 1 {
		return err
	}
	queues, err = w.queryLastTransactions(transactions, w.mayContradictLaterExport, makeStartQuery(w.lastGeneration, 1))
	for _, queue := range queues {
		if queue.Results[1].Replayed {
			return fmt.Errorf("transaction=%d of shard=%d: %w, because the export of generation=%d has been applied; nothing is applied",
				queue.Commands[0].Version, queue.Shard, ErrConditionsMissing, w.lastGeneration)
		}
	}
	return err
}

// queryLastTransactions asks each shard about its last transaction for which isSelected holds, and then sends it otherQueries.
// It returns the queues of the shards that have not started that transaction.
func (w *applyWindow) queryLastTransactions(
	transactions TransactionSequence, isSelected func(*Transaction) bool, otherQueries ...command.Reapplication,
) (queues []*failover.ReapplicationQueue, _ error) {
	err := visitWholeTransactions(transactions, func(next *Transaction) error {
		if !isSelected(next) || next.IsUnproven || w.affectedShards[next.Shard].GetUnavailable() {
			return nil
		}
		if len(queues) == 0 || queues[len(queues)-1].Shard != next.Shard {
			queues = append(queues, &failover.ReapplicationQueue{Shard: next.Shard})
		}
		query := makeStartQuery(cmp.Or(next.Generation, w.lastGeneration), next.Version)
		query.IsPart = true
		queues[len(queues)-1].Commands = append([]command.Reapplication{query}, otherQueries...)
		return nil
	})
	if err == nil {
		err = w.reapplier.RunQueues(queues)
	}
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(queues, func(queue *failover.ReapplicationQueue) bool { return queue.Results[0].Replayed }), nil
}
