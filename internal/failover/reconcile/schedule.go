package reconcile

import (
	"cmp"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// Multi-tag transactions tie the shards of an export together. A schedule gives each transaction a rank, and a run executes
// those of one rank concurrently. T has a lower rank than U if a shard wrote T before it prepared U, and the outcome of either
// can depend on their order. All such pairs follow real time, so they form no cycle.

// scheduledTransaction is a multiTagTransaction, or else a transaction of one shard.
type scheduledTransaction struct {
	single   *Transaction
	multiTag *multiTagTransaction
	// epoch is at least that of each transaction on which this one depends.
	epoch base.Epoch
	rank  int
	// pendingCount is the number of parts whose dependencies rank lacks.
	pendingCount int
}

// listContents returns the transaction of one shard, or the parts.
func (t *scheduledTransaction) listContents() []*Transaction {
	if t.single != nil {
		return []*Transaction{t.single}
	}
	return t.multiTag.parts
}

// shardEvent is the prepare or the write of a part, or a transaction of one shard.
type shardEvent struct {
	version   base.Version
	step      int
	isPrepare bool
	contents  *Transaction
	owner     *scheduledTransaction
}

// keyRanks has the lowest ranks that follow the earlier writes of a key.
type keyRanks struct {
	afterIncrease, afterDecrease, afterOther int
	// highestMin and lowestMax are the tightest bounds of the additions. They are valid once one of those has a rank.
	highestMin, lowestMax int64
}

func (k *keyRanks) getRankAfterAll() int { return max(k.afterIncrease, k.afterDecrease, k.afterOther) }

// getRank takes nil for anything but a commutative addition. That follows the additions which it may need for its bounds, and
// those whose bounds it could break.
func (k *keyRanks) getRank(addition *command.Addition) int {
	rank, hasAdditions := k.afterOther, k.afterIncrease+k.afterDecrease > 0
	if addition == nil || hasAdditions && (addition.Amount < 0 && addition.Min < k.highestMin || addition.Amount > 0 && addition.Max > k.lowestMax) {
		return k.getRankAfterAll()
	}
	if addition.Min != math.MinInt64 {
		rank = max(rank, k.afterIncrease)
	}
	if addition.Max != math.MaxInt64 {
		rank = max(rank, k.afterDecrease)
	}
	return rank
}

func (k *keyRanks) addWrite(addition *command.Addition, nextRank int) {
	if addition == nil {
		k.afterOther = max(k.afterOther, nextRank)
		return
	}
	if k.afterIncrease+k.afterDecrease == 0 {
		k.highestMin, k.lowestMax = addition.Min, addition.Max
	}
	if k.highestMin, k.lowestMax = max(k.highestMin, addition.Min), min(k.lowestMax, addition.Max); addition.Amount < 0 {
		k.afterDecrease = max(k.afterDecrease, nextRank)
	} else {
		k.afterIncrease = max(k.afterIncrease, nextRank)
	}
}

// shardSchedule passes through the events of one shard.
type shardSchedule struct {
	events []shardEvent
	// partRanks and singleRanks are indexed by the hash of a key.
	partRanks, singleRanks map[uint64]keyRanks
	// singleRank is that of the last transaction of one shard. The shard receives those in order, so they can share a rank.
	singleRank int
	// rankAfterParts follows all parts, and rankAfterRemovedParts those with IsRemoved.
	rankAfterParts, rankAfterRemovedParts int
}

// rankTransactions returns the elements of transactions by rank. Those of one shard must be in their order. isFunded is the
// result of findFundedCounters.
func rankTransactions(transactions []*scheduledTransaction, isFunded map[uint64]bool) (ranks [][]*scheduledTransaction, _ error) {
	shards, blocked := listShardSchedules(transactions), map[*scheduledTransaction][]*shardSchedule{}
	ready := slices.Clone(shards)
	for ; len(shards) > 0; shards = shards[1:] {
		for len(ready) > 0 || len(shards[0].events) > 0 {
			if len(ready) == 0 { // The file is not that of a real history. No shard relies on the order.
				owner := shards[0].events[0].owner
				owner.pendingCount, ready, blocked[owner] = 0, blocked[owner], nil
			}
			s := ready[len(ready)-1]
			for ready = ready[:len(ready)-1]; len(s.events) > 0; s.events = s.events[1:] {
				event := &s.events[0]
				if !event.isPrepare && event.owner.pendingCount > 0 {
					blocked[event.owner] = append(blocked[event.owner], s)
					break
				}
				if err := s.handleEvent(event, isFunded); err != nil {
					return nil, err
				}
				if event.isPrepare && event.owner.pendingCount == 0 {
					ready = append(ready, blocked[event.owner]...)
					delete(blocked, event.owner)
				}
			}
		}
	}
	for _, t := range transactions {
		ranks = append(ranks, make([][]*scheduledTransaction, max(t.rank+1-len(ranks), 0))...)
		ranks[t.rank] = append(ranks[t.rank], t)
	}
	return ranks, nil
}

func listShardSchedules(transactions []*scheduledTransaction) (shards []*shardSchedule) {
	schedulesByShard := map[base.ShardID]*shardSchedule{}
	addEvent := func(event shardEvent) {
		s := schedulesByShard[event.contents.Shard]
		if s == nil {
			s = &shardSchedule{partRanks: map[uint64]keyRanks{}, singleRanks: map[uint64]keyRanks{}}
			shards, schedulesByShard[event.contents.Shard] = append(shards, s), s
		}
		s.events = append(s.events, event)
	}
	for _, t := range transactions {
		if t.single != nil {
			addEvent(shardEvent{version: t.single.Version, step: math.MaxInt, contents: t.single, owner: t})
			continue
		}
		t.pendingCount = len(t.multiTag.parts)
		for _, part := range t.multiTag.parts {
			addEvent(shardEvent{version: part.getVoteVersion(), step: part.Part.VoteStep, isPrepare: true, contents: part, owner: t})
			addEvent(shardEvent{version: part.Version, step: part.Part.WriteStep, contents: part, owner: t})
		}
	}
	for _, s := range shards {
		slices.SortStableFunc(s.events, func(a, b shardEvent) int {
			return cmp.Or(cmp.Compare(a.version, b.version), cmp.Compare(a.step, b.step))
		})
		deferPrepares(s.events)
	}
	return shards
}

// deferPrepares moves each prepare after the transactions without IsCommand that precede the next write of a part. Such a
// transaction can merge commands from both sides of the prepare, and has the version of the last. The order of prepares and
// writes of parts is unchanged, so no cycle arises.
func deferPrepares(events []shardEvent) {
	var prepares []shardEvent
	start := 0 // The first event that may move.
	for index, event := range events {
		switch {
		case event.isPrepare:
		case event.owner.single == nil:
			start = index + 1
		case !event.contents.IsCommand:
			prepares = prepares[:0]
			for _, earlier := range events[start : index+1] {
				if earlier.isPrepare {
					prepares = append(prepares, earlier)
				} else {
					events[start] = earlier
					start++
				}
			}
			copy(events[start:], prepares)
		}
	}
}

func (s *shardSchedule) handleEvent(event *shardEvent, isFunded map[uint64]bool) error {
	t, owner := event.contents, event.owner
	switch {
	case event.isPrepare:
		owner.pendingCount = max(owner.pendingCount-1, 0)
		return visitAccesses(t, func(hash uint64, _ []byte, addition *command.Addition) {
			if parts, singles := s.partRanks[hash], s.singleRanks[hash]; !isFunded[hash] {
				owner.rank = max(owner.rank, parts.getRank(addition), singles.getRank(addition))
			}
		})
	case owner.single == nil:
		if s.rankAfterParts = max(s.rankAfterParts, owner.rank+1); t.IsRemoved {
			s.rankAfterRemovedParts = max(s.rankAfterRemovedParts, owner.rank+1)
		}
		return addWrites(s.partRanks, t, owner.rank+1)
	}
	if owner.rank = s.singleRank; t.IsRemoved && t.Pieces == nil && len(t.Writes) == 0 { // The position then shows that the removal is applied.
		owner.rank = max(owner.rank, s.rankAfterRemovedParts)
	}
	if len(t.listRewindRequests()) > 0 { // It covers the request IDs that the shard has by then.
		owner.rank = max(owner.rank, s.rankAfterParts)
	}
	// Its exported sums include every earlier part, so it follows those.
	err := visitAccesses(t, func(hash uint64, _ []byte, _ *command.Addition) {
		parts := s.partRanks[hash]
		owner.rank = max(owner.rank, parts.getRankAfterAll())
	})
	s.singleRank = owner.rank
	return cmp.Or(err, addWrites(s.singleRanks, t, owner.rank+1))
}

func addWrites(ranksByKey map[uint64]keyRanks, t *Transaction, nextRank int) error {
	return visitAccesses(t, func(hash uint64, _ []byte, addition *command.Addition) {
		ranks := ranksByKey[hash]
		ranks.addWrite(addition, nextRank)
		ranksByKey[hash] = ranks
	})
}

// visitAccesses visits the key of each write and condition of t. addition is nil unless that commutes with other additions.
func visitAccesses(t *Transaction, visit func(hash uint64, key []byte, addition *command.Addition)) error {
	for piece, err := range t.IteratePieces {
		if err != nil {
			return err
		}
		for index := range piece.Writes {
			if write := &piece.Writes[index]; t.isCommutative(write) && !write.HadTTL { // An expiry may follow it.
				visit(xxhash.Sum64(write.Key), write.Key, write.Delta)
			} else {
				visit(xxhash.Sum64(write.Key), write.Key, nil)
			}
		}
	}
	return nil
}
