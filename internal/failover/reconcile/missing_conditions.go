package reconcile

import (
	"cmp"
	"errors"
	"fmt"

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

// checkMissingConditions asks each shard about its last such transaction. It changes nothing, and needs version.V3.
func (w *applyWindow) checkMissingConditions(transactions TransactionSequence) error {
	var queues []*failover.ReapplicationQueue
	err := visitWholeTransactions(transactions, func(next *Transaction) error {
		if !next.mayHaveUncheckedConditions() || next.IsUnproven || w.affectedShards[next.Shard].GetUnavailable() {
			return nil
		}
		if len(queues) == 0 || queues[len(queues)-1].Shard != next.Shard {
			queues = append(queues, &failover.ReapplicationQueue{Shard: next.Shard})
		}
		query := makeStartQuery(cmp.Or(next.Generation, w.lastGeneration), next.Version)
		query.IsPart = true
		queues[len(queues)-1].Commands = []command.Reapplication{query}
		return nil
	})
	if err == nil {
		err = w.reapplier.RunQueues(queues)
	}
	if err != nil {
		return err
	}
	for _, queue := range queues {
		if result := queue.Results[0]; !result.Replayed && (result.Status == command.StatusShardChanged || !w.reapplier.AreWritesHeld()) {
			return fmt.Errorf("transaction=%d of shard=%d: %w; nothing is applied", queue.Commands[0].Version, queue.Shard, ErrConditionsMissing)
		}
	}
	return nil
}
