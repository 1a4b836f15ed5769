package txparticipant

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/transaction"
)

// Write is a single-tag write whose entry has had command.StatusKeyLocked, or the removal of an expired key.
type Write interface {
	// GetCommand returns an encoded command with the keys of the write.
	GetCommand() []byte
	// CheckExpiry fails the write if its deadline has passed, and reports whether it did.
	CheckExpiry() bool
	// Propose appends the write again, or fails it.
	Propose()
	Fail()
}

type waiterQueue struct {
	// waiters is sorted by age, oldest first. It may contain requests without a wait, until the next grantWaiters.
	waiters []*request
	// waitedKeys counts the waiters of each key.
	waitedKeys map[string]int
	// endingIntents have a decide or a resolve that precedes every request which is queued from now on. It is maintained only
	// while there are waiters.
	endingIntents map[transaction.AttemptID]bool
	// abortRequestsAt is the earliest instant for the next requestAborts.
	abortRequestsAt env.Instant
}

// wait is the state of a request in a waiterQueue.
type wait struct {
	age       age
	locks     []transaction.Lock
	startedAt env.Instant
	// retryAt is zero unless the request has met a lock that no intent explains: that of a job or of its request ID.
	retryAt env.Instant
	// isUncertain is set if the outcome of an addition depends on the intents. It then waits until its keys have none.
	isUncertain bool
	// isGranted is set while a request with an exclusive lock is proposed again. It keeps younger requests from overtaking it meanwhile.
	isGranted bool
	// predecessor, unless it is nil, is a prepare whose entry must be applied first.
	predecessor *request
}

// age orders requests. The home breaks ties between the clocks of different nodes.
type age struct {
	priority transaction.Priority
	home     base.ShardID
}

func compareAges(a, b age) int {
	return cmp.Or(cmp.Compare(a.priority, b.priority), cmp.Compare(a.home, b.home))
}

// claim is what the holders and the older waiters of a key leave to a waiter.
type claim struct {
	// hasHolder and hasExclusiveHolder omit the endingIntents.
	hasHolder, hasExclusiveHolder bool
	// isBlocked is set if an older waiter excludes all others, and isShared if one has been granted a shared lock.
	isBlocked, isShared bool
}

// listLocks returns the locks of an encoded command that the state machine or the stream server has validated.
func listLocks(data []byte) []transaction.Lock {
	var decoded command.Command
	if command.DecodeCommand(data, &decoded) != nil {
		return nil
	}
	return transaction.ListLocks(&decoded)
}

// QueueWrite proposes write again once its keys have no intent.
func (s *Shard) QueueWrite(write Write) { s.addWriteWaiter(write) }

// QueueExpiration is QueueWrite for a write that is not queued again if it meets a lock. So it also waits for the prepares that
// are proposed and not applied, which may lock its keys.
func (s *Shard) QueueExpiration(write Write) {
	w := s.addWriteWaiter(write)
	for _, r := range slices.Backward(slices.Concat(slices.Concat(s.proposedEntries...), s.queue)) {
		if r.isPending && r.step.Kind == transaction.StepPrepare {
			w.predecessor, r.isListed = r, true
			return
		}
	}
}

// awaitsPredecessor is false once the predecessor has a result, which may make it a waiter or withhold its vote.
func (w *wait) awaitsPredecessor() bool {
	r := w.predecessor
	return r != nil && r.isPending && r.intent == nil && (r.wait == nil || r.wait.isGranted)
}

func (s *Shard) addWriteWaiter(write Write) *wait {
	locks := listLocks(write.GetCommand())
	for index := range locks {
		locks[index].IsShared = false
	}
	p, r := s.participant, &request{write: write}
	s.addWaiter(r, age{p.exchange.AllocatePriority(p.host.GetWallTime()), s.id}, locks)
	s.classifyConflict(r.wait)
	return r.wait
}

// queueBehindWaiters adds a new prepare to the queue if a waiter has one of its keys, and reports whether it did. Otherwise a
// stream of additions would starve every exclusive request.
func (s *Shard) queueBehindWaiters(r *request) bool {
	if len(s.waitedKeys) == 0 {
		return false
	}
	locks := listLocks(r.step.Prepare.Part)
	isWaited := slices.ContainsFunc(locks, func(lock transaction.Lock) bool { return s.waitedKeys[string(lock.Key)] > 0 })
	if isWaited {
		s.addWaiter(r, age{r.step.Prepare.Priority, r.step.Attempt.Home}, locks)
	}
	return isWaited
}

// queueWaiter takes a prepare whose entry has met a lock.
func (s *Shard) queueWaiter(r *request) {
	if r.wait == nil {
		s.addWaiter(r, age{r.step.Prepare.Priority, r.step.Attempt.Home}, listLocks(r.step.Prepare.Part))
	}
	r.wait.isGranted = false
	s.classifyConflict(r.wait)
}

// classifyConflict finds the reason why the last entry of w had no effect.
func (s *Shard) classifyConflict(w *wait) {
	hasHolder, hasConflict := false, false
	for index := 0; index < len(w.locks) && s.table != nil; index++ {
		if held := s.table.FindLocks(w.locks[index].Key); held != nil {
			hasHolder, hasConflict = true, hasConflict || !held.IsShared || !w.locks[index].IsShared
		}
	}
	w.isUncertain = hasHolder && !hasConflict
	if !hasHolder {
		w.retryAt = s.participant.host.GetInstant().Add(abortDelay)
	}
}

func (s *Shard) addWaiter(r *request, age age, locks []transaction.Lock) {
	now := s.participant.host.GetInstant()
	if s.waitedKeys == nil {
		s.waitedKeys, s.endingIntents = map[string]int{}, map[transaction.AttemptID]bool{}
	}
	for _, lock := range locks {
		s.waitedKeys[string(lock.Key)]++
	}
	index := len(s.waiters)
	for index > 0 && (s.waiters[index-1].wait == nil || compareAges(s.waiters[index-1].wait.age, age) > 0) {
		index--
	}
	r.isListed = true
	r.wait, s.waiters = &wait{age: age, locks: locks, startedAt: now}, slices.Insert(s.waiters, index, r)
	s.participant.LockWaitCount++
	s.markChanged()
	s.markContended()
	if r.isWide {
		s.abortRequestsAt, s.participant.contentionCheckAt = now, now
	}
}

func (s *Shard) removeWaiter(r *request) {
	for _, lock := range r.wait.locks {
		if s.waitedKeys[string(lock.Key)]--; s.waitedKeys[string(lock.Key)] == 0 {
			delete(s.waitedKeys, string(lock.Key))
		}
	}
	r.wait = nil
	s.markChanged()
}

// observeEndingIntent lets a waiter share the entry of the step that ends the intent of attempt.
func (s *Shard) observeEndingIntent(attempt transaction.AttemptID) {
	if len(s.waiters) > 0 {
		s.endingIntents[attempt] = true
		s.markChanged()
	}
}

// grantWaiters queues for the next round each waiter that conflicts with no holder and no older waiter.
func (s *Shard) grantWaiters() {
	if len(s.waiters) == 0 {
		return
	}
	now, claims := s.participant.host.GetInstant(), s.participant.claims
	for _, r := range s.waiters {
		w := r.wait
		if w == nil {
			continue
		}
		isReady := !w.isGranted && w.retryAt <= now && !w.awaitsPredecessor()
		if isReady && !slices.ContainsFunc(w.locks, func(lock transaction.Lock) bool { return w.isBlockedBy(s.getClaim(lock.Key), &lock) }) {
			w.isGranted = true
			if s.queueRequest(r); r.write != nil { // It takes no lock, and precedes the younger waiters in the log.
				s.removeWaiter(r)
				continue
			}
			if !slices.ContainsFunc(w.locks, isExclusive) { // Otherwise a stream of additions would keep passing through the queue.
				s.removeWaiter(r)
			}
		}
		for _, lock := range w.locks {
			c := s.getClaim(lock.Key)
			if !c.isBlocked {
				c.isBlocked, c.isShared = !w.isGranted || !lock.IsShared, true
				claims[string(lock.Key)] = c
			}
		}
	}
	clear(claims)
	s.waiters = slices.DeleteFunc(s.waiters, func(r *request) bool { return r.wait == nil })
}

func isExclusive(lock transaction.Lock) bool { return !lock.IsShared }

func (s *Shard) getClaim(key []byte) claim {
	c, isKnown := s.participant.claims[string(key)]
	if held := s.table.FindLocks(key); !isKnown && held != nil {
		c.hasHolder = slices.ContainsFunc(held.Holders, func(intent *transaction.Intent) bool { return !s.endingIntents[intent.Attempt] })
		c.hasExclusiveHolder = c.hasHolder && !held.IsShared
	}
	return c
}

func (w *wait) isBlockedBy(c claim, lock *transaction.Lock) bool {
	if !lock.IsShared {
		return c.isBlocked || c.isShared || c.hasHolder
	}
	return c.isBlocked || c.hasExclusiveHolder || c.hasHolder && w.isUncertain
}

func (s *Shard) expireWrites() {
	for _, r := range s.waiters {
		if r.wait != nil && r.write != nil && r.write.CheckExpiry() {
			s.removeWaiter(r)
		}
	}
}
