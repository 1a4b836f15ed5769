package reconcile

import (
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// rewindEnds maps the version of each exported end of a restore or a revert in one shard to whether it is of a restore.
type rewindEnds map[base.Version]bool

// indexRewindEnds omits the transactions that no run applies.
func indexRewindEnds(transactions TransactionSequence) (map[base.ShardID]rewindEnds, error) {
	shards := map[base.ShardID]rewindEnds{}
	return shards, visitWholeTransactions(transactions, func(transaction *Transaction) error {
		if transaction.IsUnproven || transaction.FollowsRestore {
			return nil
		}
		if shards[transaction.Shard] == nil {
			shards[transaction.Shard] = rewindEnds{}
		}
		ends := shards[transaction.Shard]
		for piece, err := range transaction.iteratePieces {
			if err != nil {
				return err
			}
			for _, request := range piece.Requests {
				if request.IsRevertEnd() || request.IsRestoreEnd() {
					ends[request.Result.Version] = ends[request.Result.Version] || request.IsRestoreEnd()
				}
			}
		}
		return nil
	})
}

// isInFinishedRevert reports whether the first end from version on is that of a revert.
func (e rewindEnds) isInFinishedRevert(version base.Version) bool {
	ends := slices.Sorted(maps.Keys(e))
	index, _ := slices.BinarySearch(ends, version)
	return index < len(ends) && !e[ends[index]]
}

// hasIncompleteRewind reports whether exported has a part of an unfinished revert, or of a restore, whose imported request
// IDs no export has.
func (e rewindEnds) hasIncompleteRewind(exported *command.Reapplication) bool {
	return slices.ContainsFunc(exported.Requests, func(request command.RequestRecord) bool {
		return command.IsRewindRequestID(request.RequestID) && !e.isInFinishedRevert(request.Result.Version)
	})
}
