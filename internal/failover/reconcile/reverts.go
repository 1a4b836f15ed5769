package reconcile

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover"
)

// rewindMarker is the request ID of a write or of the end of a restore or a revert, in the exported transaction with a version.
type rewindMarker struct {
	command.RequestRecord
	transaction base.Version
	// keyPrefix is common to the keys of a write. It is nil if a merged transaction has only later writes of them.
	keyPrefix []byte
	// lastUnchecked and lastLarge are those of shardReverts at transaction.
	lastUnchecked, lastLarge base.Version
}

// revertRange has the versions of the first and the last transaction with a write of a finished revert. It includes the
// writes of the interrupted reverts that this one has completed or undone.
type revertRange struct {
	first, last base.Version
	// end is the transaction with the end of the revert.
	end base.Version
	// mayConflict and hasLargeTransaction describe the transactions after the first, through the last.
	mayConflict, hasLargeTransaction bool
}

// shardReverts describes the exported reverts of one shard. It is empty below version.V4, whose shards cannot reapply one.
type shardReverts struct {
	generation base.Generation
	ranges     []*revertRange
	// interruptedEnd and isFragment are set by findInterruptedReverts.
	interruptedEnd base.Version
	isFragment     bool
	// firstVersion is that of the first transaction. hasOriginalWrite is set if a write has that version or a higher one,
	// which a reapplied write has not.
	firstVersion     base.Version
	hasOriginalWrite bool
	// finishedWrites is indexed by the version of the request ID of each write in ranges.
	finishedWrites map[base.Version]bool
	// lastUnchecked is the last transaction that can have a conflict without an earlier one or a client's write, and
	// lastLarge the last one that needs several commands.
	lastUnchecked, lastLarge base.Version
	// pending are the writes since the last range, and uncovered those of them that no end has covered yet.
	pending, uncovered []rewindMarker
}

// indexReverts omits the transactions that no run applies.
func indexReverts(transactions TransactionSequence) (map[base.ShardID]shardReverts, error) {
	shards := map[base.ShardID]shardReverts{}
	return shards, visitWholeTransactions(transactions, func(transaction *Transaction) error {
		if transaction.IsUnproven || transaction.FollowsRestore {
			return nil
		}
		reverts := shards[transaction.Shard]
		reverts.generation, reverts.firstVersion = transaction.Generation, cmp.Or(reverts.firstVersion, transaction.Version)
		if err := reverts.findOriginalWrite(transaction); err != nil {
			return err
		}
		if transaction.LastDiverged != 0 || transaction.ComparedAt != 0 {
			reverts.lastUnchecked = transaction.Version
		}
		if len(reverts.pending) > 0 && !transaction.fitsOneCommand() {
			reverts.lastLarge = transaction.Version
		}
		markers, err := listRewindMarkers(transaction)
		for _, marker := range markers {
			marker.lastUnchecked, marker.lastLarge = reverts.lastUnchecked, reverts.lastLarge
			reverts.addMarker(marker)
		}
		shards[transaction.Shard] = reverts
		return err
	})
}

func (r *shardReverts) findOriginalWrite(transaction *Transaction) error {
	for piece, err := range transaction.iteratePieces {
		if err != nil || r.hasOriginalWrite {
			return err
		}
		r.hasOriginalWrite = slices.ContainsFunc(piece.Writes, func(write command.ExportedWrite) bool { return write.Version >= r.firstVersion })
	}
	return nil
}

// listRewindMarkers sorts by version. The end of a restore precedes the other records of its entry.
func listRewindMarkers(transaction *Transaction) ([]rewindMarker, error) {
	var markers []rewindMarker
	for piece, err := range transaction.iteratePieces {
		if err != nil {
			return nil, err
		}
		for _, request := range piece.Requests {
			if command.IsRewindRequestID(request.RequestID) {
				request.RequestID = slices.Clone(request.RequestID)
				markers = append(markers, rewindMarker{RequestRecord: request, transaction: transaction.Version})
			}
		}
	}
	if len(markers) == 0 {
		return nil, nil
	}
	slices.SortFunc(markers, func(a, b rewindMarker) int {
		return cmp.Or(cmp.Compare(a.Result.Version, b.Result.Version), bytes.Compare(a.RequestID, b.RequestID))
	})
	compareVersion := func(marker rewindMarker, version base.Version) int {
		return cmp.Compare(marker.Result.Version, version)
	}
	for piece, err := range transaction.iteratePieces {
		if err != nil {
			return nil, err
		}
		for _, write := range piece.Writes {
			if index, found := slices.BinarySearchFunc(markers, write.Version, compareVersion); found && !write.IsCondition {
				markers[index].addKey(write.Key)
			}
		}
	}
	return markers, nil
}

func (m *rewindMarker) addKey(key []byte) {
	if m.keyPrefix == nil {
		m.keyPrefix = slices.Clone(key)
	}
	for !bytes.HasPrefix(key, m.keyPrefix) {
		m.keyPrefix = m.keyPrefix[:len(m.keyPrefix)-1]
	}
}

// addMarker ends a range only once every pending write is covered, because a revert builds on an interrupted one.
func (r *shardReverts) addMarker(marker rewindMarker) {
	switch {
	case marker.IsRestoreEnd():
		r.pending, r.uncovered = nil, nil
	case !marker.IsRevertEnd():
		r.pending, r.uncovered = append(r.pending, marker), append(r.uncovered, marker)
	case len(r.pending) > 0:
		r.uncovered = slices.DeleteFunc(r.uncovered, func(write rewindMarker) bool {
			return write.keyPrefix == nil || bytes.HasPrefix(write.keyPrefix, marker.DecodeRevertEnd().Prefix)
		})
		if len(r.uncovered) == 0 {
			r.addRange(marker.transaction)
		}
	}
}

func (r *shardReverts) addRange(end base.Version) {
	if r.finishedWrites == nil {
		r.finishedWrites = map[base.Version]bool{}
	}
	// Two reverts with writes in one transaction are whole only together.
	if first := r.pending[0].transaction; len(r.ranges) == 0 || r.ranges[len(r.ranges)-1].last < first {
		r.ranges = append(r.ranges, &revertRange{first: first})
	}
	added := r.ranges[len(r.ranges)-1]
	for _, write := range r.pending {
		added.last, r.finishedWrites[write.Result.Version] = write.transaction, true
		added.mayConflict, added.hasLargeTransaction = write.lastUnchecked > added.first, write.lastLarge > added.first
	}
	added.end, r.pending = end, nil
}

// findInterruptedReverts notes the end of each revert of which a later promotion has retained only the first commands. Like
// the parts of a transaction, the others may follow, unless a client has written or the export of that promotion has been applied.
func (w *applyWindow) findInterruptedReverts() error {
	var queues []*failover.ReapplicationQueue
	for _, shard := range slices.Sorted(maps.Keys(w.reverts)) {
		generation, hasRange := cmp.Or(w.reverts[shard].generation, w.lastGeneration), len(w.reverts[shard].ranges) > 0
		needsQuery := generation != w.lastGeneration && hasRange
		if generation == w.lastGeneration && generation > 1 && !hasRange && !w.reverts[shard].hasOriginalWrite {
			generation, needsQuery = generation-1, true
		}
		if needsQuery && !w.affectedShards[shard].GetUnavailable() {
			queue := failover.NewPositionQueue(shard, generation)
			queue.Commands = append(queue.Commands,
				failover.NewPositionQueue(shard, w.lastGeneration).Commands[0], makeHoldCommand(generation, command.HoldQuery))
			queues = append(queues, queue)
		}
	}
	if err := w.reapplier.RunQueues(queues); err != nil {
		return err
	}
	for _, queue := range queues {
		position, laterPosition, isPartial := queue.Results[0].Version, queue.Results[1].Version, queue.Results[2].Status == command.StatusRefused
		reverts := w.reverts[queue.Shard]
		// The position of a transaction in part is just before that transaction.
		if revert := cmp.Or(reverts.findUnfinishedRange(position), reverts.findUnfinishedRange(position+1)); revert != nil && isPartial && laterPosition == 0 {
			reverts.interruptedEnd = revert.end
		}
		if len(reverts.ranges) == 0 && isPartial && laterPosition == 0 {
			var err error
			if reverts.isFragment, err = w.isRevertFragment(queue.Shard, position); err != nil {
				return err
			}
		}
		w.reverts[queue.Shard] = reverts
	}
	return nil
}

// isRevertFragment reports whether the export of shard, which has only reapplied transactions and no finished revert, is from the
// middle of a partial revert. The export of the promotion before, of which the shard has reached position, has those and the rest.
// Processing them would hide the partial revert.
func (w *applyWindow) isRevertFragment(shard base.ShardID, position base.Version) (bool, error) {
	start := &failover.ReapplicationQueue{Shard: shard, Commands: []command.Reapplication{makeStartQuery(w.lastGeneration-1, position+1)}}
	if err := w.reapplier.RunQueues([]*failover.ReapplicationQueue{start}); err != nil {
		return false, err
	}
	return !start.Results[0].Replayed, nil // The export completes a large transaction by itself.
}

// findUnfinishedRange returns the range that is applied in part once transaction is, or nil.
func (r shardReverts) findUnfinishedRange(transaction base.Version) *revertRange {
	for _, candidate := range r.ranges {
		if candidate.first <= transaction && transaction < candidate.last {
			return candidate
		}
	}
	return nil
}

// hasIncompleteRewind reports whether exported has a write of an unfinished revert, or a part of a restore, whose imported
// request IDs no export has.
func (r shardReverts) hasIncompleteRewind(exported *command.Reapplication) bool {
	return slices.ContainsFunc(exported.Requests, func(request command.RequestRecord) bool {
		if request.IsRevertEnd() {
			return !exported.HasVersion4
		}
		return command.IsRewindRequestID(request.RequestID) && !r.finishedWrites[request.Result.Version]
	})
}

// prepareRevert refuses the first transaction of a revert if the export shows that a later one can have a conflict. The shard
// checks for the other causes, and after one conflict refuses the rest of the revert.
func (w *applyWindow) prepareRevert(transaction *Transaction, outcome *transactionOutcome) {
	revert := w.reverts[transaction.Shard].findUnfinishedRange(transaction.Version)
	transaction.IsWithinRevert = revert != nil
	outcome.startsRevert = revert != nil && transaction.Version == revert.first
	transaction.IsRefused = outcome.startsRevert && (revert.mayConflict || revert.hasLargeTransaction && !w.reapplier.AreWritesHeld())
}

// previewRewindRefusal adds the refusals for which the shard needs the earlier conflicts, which it does not know in a dry run.
func (g *shardGroup) previewRewindRefusal(outcome *transactionOutcome) {
	if outcome.hasRewindRequest && !outcome.hasPassed() && (g.hasRewindConflict || outcome.startsRevert && len(g.conflictingKeys) > 0) {
		outcome.isRefused, outcome.isRewind = true, true
	}
	g.hasRewindConflict = g.hasRewindConflict || outcome.hasRewindWrite && outcome.blocksKeys()
}
