package reconcile

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
)

// shardOverlap relates the export of the last promotion to that of the one before, for a shard that the last report does not
// list. The earlier export can then still be applied, and the later one has only uncommitted entries, possibly of that apply.
// A shard relates the two by itself only if both are applied under version.V4.
type shardOverlap struct {
	// isUnrecorded is set if the shard would execute a transaction from both exports. Only the earlier one then changes it.
	isUnrecorded bool
	// appliedVersions has the transactions that the earlier export has put back.
	appliedVersions map[base.Version]bool
	// uncheckedVersions has the transactions of clients whose conditions the earlier export may have falsified since, or whose
	// request IDs it may have executed.
	uncheckedVersions map[base.Version]bool
}

func (o *shardOverlap) isSkipped(transaction base.Version) bool {
	return o != nil && o.isUnrecorded && o.appliedVersions[transaction]
}

func (o *shardOverlap) isWithheld(transaction base.Version) bool {
	return o != nil && (o.isUnrecorded || o.uncheckedVersions[transaction])
}

// findOverlaps changes nothing, and needs version.V3.
func (w *applyWindow) findOverlaps(transactions TransactionSequence) error {
	w.overlaps = map[base.ShardID]*shardOverlap{}
	queries := &applyWindow{reapplier: w.reapplier, clusterVersion: w.clusterVersion}
	err := visitWholeTransactions(transactions, func(next *Transaction) error {
		if w.affectedShards[next.Shard] != nil || next.IsUnproven || cmp.Or(next.Generation, w.lastGeneration) != w.lastGeneration {
			return nil
		}
		lowest, highest, err := next.findWriteVersions()
		if err != nil || highest == 0 {
			return err
		}
		overlap, position := w.overlaps[next.Shard], next.Version
		if overlap == nil {
			overlap = &shardOverlap{appliedVersions: map[base.Version]bool{}, uncheckedVersions: map[base.Version]bool{}}
			w.overlaps[next.Shard] = overlap
		}
		if w.clusterVersion < version.V4 && countPromotionsBetween(lowest, position) > 0 {
			overlap.isUnrecorded = true
		}
		switch promotionCount := countPromotionsBetween(highest, position); {
		case promotionCount == 1: // The version of an older write is no position in the earlier export.
			return w.queryOverlap(queries, next, highest)
		case promotionCount == 0 && (!next.IsUnconditional || len(next.Requests) > 0):
			return queries.addCommand(queries.selectGroup(next.Shard), makeStartQuery(w.lastGeneration-1, 1),
				func(_ *command.Reapplication, result *command.Result) {
					overlap.uncheckedVersions[position] = result.Replayed
				})
		}
		return nil
	})
	if err != nil {
		return err
	}
	return queries.sendCommands()
}

// queryOverlap adds dry runs of transaction to queries: at earlierPosition in the earlier export, and at its own position.
func (w *applyWindow) queryOverlap(queries *applyWindow, transaction *Transaction, earlierPosition base.Version) error {
	overlap, group, position := w.overlaps[transaction.Shard], queries.selectGroup(transaction.Shard), transaction.Version
	overlap.appliedVersions[position] = true
	return transaction.visitParts(func(part command.Reapplication) error {
		query := command.Reapplication{Version: earlierPosition, IsDryRun: true}
		query.Writes = slices.DeleteFunc(part.Writes, func(write command.ExportedWrite) bool { return write.IsCondition })
		query.Generation, query.HasVersion4 = w.lastGeneration-1, w.clusterVersion >= version.V4
		err := queries.addCommand(group, query, func(_ *command.Reapplication, result *command.Result) {
			if result.Status != command.StatusApplied {
				delete(overlap.appliedVersions, position)
			}
		})
		if err != nil || overlap.isUnrecorded || len(query.Writes) == 0 {
			return err
		}
		query.Version, query.Generation = position, w.lastGeneration
		return queries.addCommand(group, query, func(_ *command.Reapplication, result *command.Result) {
			overlap.isUnrecorded = overlap.isUnrecorded || overlap.appliedVersions[position] && !result.Replayed
		})
	})
}

// findWriteVersions returns zeros if t has no write.
func (t *Transaction) findWriteVersions() (lowest, highest base.Version, err error) {
	for piece, err := range t.iteratePieces {
		if err != nil {
			return 0, 0, err
		}
		for _, write := range piece.Writes {
			if !write.IsCondition {
				lowest, highest = min(cmp.Or(lowest, write.Version), write.Version), max(highest, write.Version)
			}
		}
	}
	return lowest, highest, nil
}

func countPromotionsBetween(earlier, later base.Version) int {
	return int(later/base.VersionsPerGeneration - earlier/base.VersionsPerGeneration)
}
