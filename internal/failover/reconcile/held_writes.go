package reconcile

import (
	"cmp"
	"math"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover"
)

// isHeldSincePromotion reports whether writes are held, and no client's write can have reached the shard of transaction since
// the promotion that dropped it. It changes nothing, and needs version.V3 for the export of an earlier promotion.
func (w *applyWindow) isHeldSincePromotion(transaction *Transaction) (bool, error) {
	isEarlier := cmp.Or(transaction.Generation, w.lastGeneration) != w.lastGeneration
	if !w.reapplier.AreWritesHeld() || !isEarlier || w.affectedShards[transaction.Shard].GetUnavailable() {
		return w.reapplier.AreWritesHeld(), nil
	}
	if isUnchanged, isKnown := w.unchangedShards[transaction.Shard]; isKnown {
		return isUnchanged, nil
	}
	clientQuery := makeStartQuery(transaction.Generation, math.MaxInt64) // No shard has passed this position.
	clientQuery.IsPart = true
	laterExportQuery := makeStartQuery(w.lastGeneration, 1) // That export can have writes of clients.
	queue := &failover.ReapplicationQueue{Shard: transaction.Shard, Commands: []command.Reapplication{clientQuery, laterExportQuery}}
	if err := w.reapplier.RunQueues([]*failover.ReapplicationQueue{queue}); err != nil {
		return false, err
	}
	w.unchangedShards[transaction.Shard] = queue.Results[0].Status == command.StatusApplicable && !queue.Results[1].Replayed
	return w.unchangedShards[transaction.Shard], nil
}
