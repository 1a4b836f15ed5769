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
	// The first turn of a key proposes up to initialGrantLimit additions, and each later one at least minGrantLimit.
	initialGrantLimit = 1024
	minGrantLimit     = 32
	// minRefusedTurnCount is the number of prepares that wait for a turn below which their predicted wait refuses none.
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
	demand
	hasExpiration bool
	// A turn begins when a prepare that needs the key without holders is granted. turnDuration is the mean interval between two
	// turns. The last one began at grantedAt, which is zero if no prepare has been waiting for one since.
	turnDuration time.Duration
	grantedAt    env.Instant
	// servedCount prepares have had their result in the present turn. extraServedCount is the mean of that, minus one.
	servedCount      int
	extraServedCount float64
	// grantLimit bounds the additions that are proposed together with an uncertain one. Most others would only meet the lock again.
	grantLimit int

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

// demand describes the waiters for which keyQueue.needsTurn is true. Each pass of grantWaiters counts them again, without
// those that wait for another, stalled key.
type demand struct {
	// turnCount of the requestCount waiters are prepares. The remaining ones are writes, which all proceed at once.
	requestCount, requestSize, turnCount int
	// grantCount of those prepares are proposed, and have no result yet.
	grantCount int
	// hasUncertainAddition is set if one of them has a shared lock.
	hasUncertainAddition bool
}

// claim is what the holders and the older waiters of a key leave to a waiter.
type claim struct {
	// hasHolder and hasExclusiveHolder omit the endingIntents.
	hasHolder, hasExclusiveHolder bool
	// isBlocked is set if an older waiter excludes all others, and isShared if one has been granted a shared lock.
	isBlocked, isShared bool
}

// needsTurn reports whether a request with lock, behind the counted waiters, depends on the end of all holders. An addition
// does if it or an older one is uncertain, unless the key is stalled.
func (q *keyQueue) needsTurn(lock *transaction.Lock, isUncertain bool) bool {
	return !lock.IsShared || !q.isStalled && (isUncertain || q.hasUncertainAddition)
}

// countDemand adds r, which needs lock.
func (q *keyQueue) countDemand(r *request, lock *transaction.Lock) {
	w := r.wait
	if !q.needsTurn(lock, w.isUncertain) {
		return
	}
	q.requestCount, q.requestSize = q.requestCount+1, q.requestSize+w.size
	q.hasUncertainAddition = q.hasUncertainAddition || lock.IsShared
	if r.write == nil {
		q.turnCount++
	}
	if w.isGranted {
		q.grantCount++
	}
}

// isFull reports whether a further request that needs a turn would exceed limits.
func (q *keyQueue) isFull(limits queueLimits) bool {
	return q.requestCount >= limits.maxCount || q.requestSize >= limits.maxSize ||
		q.turnCount >= minRefusedTurnCount && q.predictWait() > limits.maxWait
}

func (q *keyQueue) predictWait() time.Duration {
	return time.Duration(float64(q.turnCount) / (1 + q.extraServedCount) * float64(q.turnDuration))
}

// observeTurn begins a turn, which may propose twice as many additions as the last one has served.
func (q *keyQueue) observeTurn(now env.Instant) {
	q.grantLimit = initialGrantLimit
	if q.grantedAt != 0 {
		sample := min(now.Sub(q.grantedAt), maxTurnGrowth*q.turnDuration+minTurnSample)
		q.turnDuration += (sample - q.turnDuration) / turnSampleCount
		q.extraServedCount += (float64(max(q.servedCount-1, 0)) - q.extraServedCount) / turnSampleCount
		q.grantLimit = max(2*q.servedCount, minGrantLimit)
	}
	q.grantedAt, q.servedCount = now, 0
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
	q.demand = demand{}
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

// hasFullQueue reports whether one of locks needs a turn, and its key has too many waiters. With isWrite, all count as exclusive.
func (s *Shard) hasFullQueue(locks []transaction.Lock, isWrite bool) bool {
	limits := s.getQueueLimits()
	return slices.ContainsFunc(locks, func(lock transaction.Lock) bool {
		q := s.waitedKeys[string(lock.Key)]
		return q != nil && (isWrite || q.needsTurn(&lock, false)) && q.isFull(limits)
	})
}

// RefusesCommand reports whether the client's command in data needs a key of this shard that has too many waiters. It changes
// nothing, so it may run in a parallel step.
func (s *Shard) RefusesCommand(data []byte, isMultiTag bool) bool {
	return len(s.waiters) >= minRefusedTurnCount && s.hasFullQueue(listLocks(data), !isMultiTag)
}
