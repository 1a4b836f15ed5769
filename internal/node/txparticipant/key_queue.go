package txparticipant

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/transaction"
)

const (
	// initialStallTimeout is how long the waiters of a key delay younger requests while none of its holders ends.
	initialStallTimeout = 100 * time.Millisecond
	// The hard limits on the waiters that need one key without other holders.
	maxKeyWaiterCount = 8192
	maxKeyWaiterSize  = 64 << 20
	// minRefusedTurnCount is the number of waiting exclusive prepares below which their predicted wait refuses none.
	minRefusedTurnCount = 16
	// turnSampleCount smooths keyQueue.turnDuration. A sample counts as at most maxTurnGrowth times that, plus minTurnSample,
	// so that one stall of the log does not look like a lower capacity.
	turnSampleCount = 8
	maxTurnGrowth   = 4
	minTurnSample   = 10 * time.Millisecond
)

// keyQueue is the state of one key while it has waiters.
type keyQueue struct {
	key         string
	waiterCount int
	// exclusiveCount of them, with exclusiveSize bytes, have an exclusive lock. turnCount of those are prepares, which hold it
	// one after the other. The remaining ones are writes, which all proceed at once. Each pass of grantWaiters counts them again,
	// without those that wait for another, stalled key.
	exclusiveCount, exclusiveSize, turnCount int
	hasExpiration                            bool
	// turnDuration is the mean interval between two grants to such a prepare. The last one was at grantedAt, which is zero if
	// none has been waiting since.
	turnDuration time.Duration
	grantedAt    env.Instant

	// isStalled is set once no holder has ended for stallTimeout since progressAt. It lasts until the holders of that time, whose
	// prepares are in the entries up to stalledIndex, have ended. The timeout then doubles, so that a slow link starves no waiter.
	isStalled    bool
	stalledIndex base.LogIndex
	progressAt   env.Instant
	stallTimeout time.Duration

	// claim is valid in the pass of grantWaiters with the number claimPass.
	claim
	claimPass uint64
}

// claim is what the holders and the older waiters of a key leave to a waiter.
type claim struct {
	// hasHolder and hasExclusiveHolder omit the endingIntents.
	hasHolder, hasExclusiveHolder bool
	// isBlocked is set if an older waiter excludes all others, and isShared if one has been granted a shared lock.
	isBlocked, isShared bool
}

// countDemand adds r, which needs lock.
func (q *keyQueue) countDemand(r *request, lock *transaction.Lock) {
	if lock.IsShared {
		return
	}
	if q.exclusiveCount, q.exclusiveSize = q.exclusiveCount+1, q.exclusiveSize+r.wait.size; r.write == nil {
		q.turnCount++
	}
}

// isFull reports whether a further exclusive request would exceed the hard limits, or wait for over maxWait. Without the
// latter, a key that gets more requests than it can serve would be granted only to those whose deadline is about to pass.
func (q *keyQueue) isFull(maxWait time.Duration) bool {
	return q.exclusiveCount >= maxKeyWaiterCount || q.exclusiveSize >= maxKeyWaiterSize ||
		q.turnCount >= minRefusedTurnCount && time.Duration(q.turnCount)*q.turnDuration > maxWait
}

func (q *keyQueue) observeTurn(now env.Instant) {
	if q.grantedAt != 0 {
		sample := min(now.Sub(q.grantedAt), maxTurnGrowth*q.turnDuration+minTurnSample)
		q.turnDuration += (sample - q.turnDuration) / turnSampleCount
	}
	q.grantedAt = now
}

// isPassing reports whether holder has got the key during the present stall.
func (q *keyQueue) isPassing(holder *transaction.Intent) bool {
	return q.isStalled && holder.Position.Index > q.stalledIndex
}

// updateClaim starts the present pass of grantWaiters for q.
func (s *Shard) updateClaim(q *keyQueue, key []byte, now env.Instant) {
	var holders []*transaction.Intent
	held := s.table.FindLocks(key)
	if held != nil {
		holders = held.Holders
	}
	oldest := slices.IndexFunc(holders, func(intent *transaction.Intent) bool { return !s.endingIntents[intent.Attempt] })
	q.claim, q.claimPass = claim{hasHolder: oldest >= 0, hasExclusiveHolder: oldest >= 0 && !held.IsShared}, s.passCount
	q.exclusiveCount, q.exclusiveSize, q.turnCount = 0, 0, 0
	switch {
	case q.isStalled && (oldest < 0 || q.isPassing(holders[oldest])):
		q.isStalled, q.progressAt, q.stallTimeout = false, now, 2*q.stallTimeout
	case oldest < 0:
		q.progressAt = now
	case !q.isStalled && now.Sub(q.progressAt) >= q.stallTimeout:
		q.isStalled, q.stalledIndex = true, holders[len(holders)-1].Position.Index
	}
}

// observeEndedHolder postpones the stall of the keys of intent.
func (s *Shard) observeEndedHolder(intent *transaction.Intent) {
	for index := range intent.Locks {
		if q := s.waitedKeys[string(intent.Locks[index].Key)]; q != nil {
			q.progressAt = s.participant.host.GetInstant()
		}
	}
}

// hasFullQueue reports whether one of locks is exclusive, and its key has too many waiters. With isWrite, all count as exclusive.
func (s *Shard) hasFullQueue(locks []transaction.Lock, isWrite bool) bool {
	maxWait := s.participant.host.GetMaxWriteStall() / 2
	return slices.ContainsFunc(locks, func(lock transaction.Lock) bool {
		q := s.waitedKeys[string(lock.Key)]
		return q != nil && (isWrite || !lock.IsShared) && q.isFull(maxWait)
	})
}

// RefusesCommand reports whether the client's command in data needs a key of this shard that has too many waiters. It changes
// nothing, so it may run in a parallel step.
func (s *Shard) RefusesCommand(data []byte, isMultiTag bool) bool {
	return len(s.waiters) >= minRefusedTurnCount && s.hasFullQueue(listLocks(data), !isMultiTag)
}
