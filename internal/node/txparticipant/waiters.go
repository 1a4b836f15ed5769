package txparticipant

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/node/txmessage"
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
	waiters    []*request
	waitedKeys map[string]*keyQueue
	// passCount numbers the calls of grantWaiters.
	passCount uint64
	// endingIntents have a decide or a resolve that precedes every request which is queued from now on. It is maintained only
	// while there are waiters.
	endingIntents map[transaction.AttemptID]bool
	// abortRequestsAt is the earliest instant for the next requestAborts.
	abortRequestsAt env.Instant
}

// wait is the state of a request in a waiterQueue.
type wait struct {
	age age
	// queues is parallel to locks.
	locks  []transaction.Lock
	queues []*keyQueue
	// size is that of the encoded command.
	size      int
	startedAt env.Instant
	// isReported is set once the home has been told that its prepare waits.
	isExpiration, isReported bool
	// retryAt is zero unless the request has met a lock that no intent explains: that of a job or of its request ID.
	retryAt env.Instant
	// isUncertain is set if the outcome of an addition depends on the intents. It then waits until its keys have none. Beside
	// a stalled one it waits only until recheckAt, because the others may have left a value that meets its bounds either way.
	isUncertain bool
	recheckAt   env.Instant
	// isGranted is set while a request that needs a turn is proposed again. It keeps younger requests from overtaking it meanwhile.
	isGranted bool
	// hasTurn is set from the grant of a prepare that stays queued until its entry meets a lock.
	hasTurn bool
	// isStalled is set if the last grantWaiters found it waiting for the holders of a stalled key.
	isStalled bool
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

// listLocks returns the locks of an encoded command that the state machine or the stream server has validated.
func listLocks(data []byte) []transaction.Lock {
	var decoded command.Command
	if command.DecodeCommand(data, &decoded) != nil {
		return nil
	}
	return transaction.ListLocks(&decoded)
}

// QueueWrite proposes write again once its keys have no intent. Its last entry has been in the log since proposedAt.
func (s *Shard) QueueWrite(write Write, proposedAt env.Instant) {
	s.log.observeResult(proposedAt, s.participant.host.GetInstant())
	s.addWriteWaiter(write, false)
}

// HasExpiration reports whether the removal of key is waiting.
func (s *Shard) HasExpiration(key []byte) bool {
	q := s.waitedKeys[string(key)]
	return q != nil && q.hasExpiration
}

// QueueExpiration is QueueWrite for a write that is not queued again if it meets a lock. So it also waits for the prepares that
// are proposed and not applied, which may lock its keys. HasExpiration must be false for those.
func (s *Shard) QueueExpiration(write Write) {
	w := s.addWriteWaiter(write, true)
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

func (s *Shard) addWriteWaiter(write Write, isExpiration bool) *wait {
	p, data := s.participant, write.GetCommand()
	w := &wait{age: age{p.exchange.AllocatePriority(p.host.GetWallTime()), s.id}, locks: listLocks(data), size: len(data), isExpiration: isExpiration}
	for index := range w.locks {
		w.locks[index].IsShared = false
	}
	s.addWaiter(&request{write: write}, w)
	s.classifyConflict(w)
	return w
}

func newPrepareWait(step *transaction.Step, locks []transaction.Lock) *wait {
	return &wait{age: age{step.Prepare.Priority, step.Attempt.Home}, locks: locks, size: len(step.Prepare.Part)}
}

// queueBehindWaiters takes a new prepare if a waiter has one of its keys, and reports whether it did. Otherwise a stream of
// additions would starve every exclusive request.
func (s *Shard) queueBehindWaiters(r *request) bool {
	if len(s.waitedKeys) == 0 {
		return false
	}
	locks := listLocks(r.step.Prepare.Part)
	switch {
	case !slices.ContainsFunc(locks, func(lock transaction.Lock) bool { return s.waitedKeys[string(lock.Key)] != nil }):
		return false
	case s.canReportWaits() && len(r.step.Prepare.Reapplication) == 0 && s.hasFullQueue(locks, false):
		s.refuseRequest(r, command.CodeKeyOverloaded)
	default:
		s.addWaiter(r, newPrepareWait(&r.step, locks))
	}
	return true
}

// queueWaiter takes a prepare whose entry has met a lock.
func (s *Shard) queueWaiter(r *request) {
	if r.wait == nil {
		s.addWaiter(r, newPrepareWait(&r.step, listLocks(r.step.Prepare.Part)))
	}
	r.wait.isGranted, r.wait.hasTurn = false, false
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
	now := s.participant.host.GetInstant()
	w.isUncertain, w.recheckAt = hasHolder && !hasConflict, now.Add(max(now.Sub(w.startedAt), initialStallTimeout))
	if !hasHolder {
		w.retryAt = now.Add(abortDelay)
	}
}

func (s *Shard) addWaiter(r *request, w *wait) {
	now := s.participant.host.GetInstant()
	if s.waitedKeys == nil {
		s.waitedKeys, s.endingIntents = map[string]*keyQueue{}, map[transaction.AttemptID]bool{}
	}
	r.wait, r.isListed, w.startedAt, w.queues = w, true, now, make([]*keyQueue, len(w.locks))
	for index := range w.locks {
		q := s.waitedKeys[string(w.locks[index].Key)]
		if q == nil {
			q = &keyQueue{key: string(w.locks[index].Key), progressAt: now, stallTimeout: initialStallTimeout, grantLimit: initialGrantLimit}
			s.waitedKeys[q.key] = q
		}
		if q.turnCount == 0 {
			q.grantedAt = 0
		}
		w.queues[index], q.waiterCount, q.hasExpiration = q, q.waiterCount+1, q.hasExpiration || w.isExpiration
		q.countDemand(r, &w.locks[index])
	}
	index := len(s.waiters)
	for index > 0 && (s.waiters[index-1].wait == nil || compareAges(s.waiters[index-1].wait.age, w.age) > 0) {
		index--
	}
	s.waiters = slices.Insert(s.waiters, index, r)
	s.participant.LockWaitCount++
	s.markChanged()
	s.markContended()
	if r.isWide {
		s.abortRequestsAt, s.participant.contentionCheckAt = now, now
	}
}

func (s *Shard) removeWaiter(r *request) {
	for _, q := range r.wait.queues {
		if r.wait.hasTurn {
			q.servedCount++
		}
		if q.waiterCount, q.hasExpiration = q.waiterCount-1, q.hasExpiration && !r.wait.isExpiration; q.waiterCount == 0 {
			delete(s.waitedKeys, q.key)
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

// grantWaiters queues for the next round each waiter that conflicts with no holder and no older waiter. A waiter for a stalled
// key counts for no younger one, on any of its keys, because delaying those would not shorten its wait.
func (s *Shard) grantWaiters() {
	if len(s.waiters) == 0 {
		return
	}
	now := s.participant.host.GetInstant()
	s.passCount++
	for _, r := range s.waiters {
		w := r.wait
		if w == nil {
			continue
		}
		var isBlocked bool
		isBlocked, w.isStalled = s.checkConflicts(w, now)
		if !isBlocked && !w.isGranted && w.retryAt <= now && !w.awaitsPredecessor() {
			s.grantWaiter(r, now)
		}
		if r.write != nil && w.isGranted { // It takes no lock, and precedes the younger waiters in the log.
			continue
		}
		for index, q := range w.queues {
			if r.wait != nil && (q.isStalled || !w.isStalled) {
				q.countDemand(r, &w.locks[index])
			}
			if !q.isBlocked && (w.isGranted || !w.isStalled) {
				q.isBlocked, q.isShared = !w.isGranted || !w.locks[index].IsShared, true
			}
		}
	}
	s.waiters = slices.DeleteFunc(s.waiters, func(r *request) bool { return r.wait == nil })
}

// checkConflicts reports whether a holder or an older waiter blocks w, and whether w waits for the holders of a stalled key.
func (s *Shard) checkConflicts(w *wait, now env.Instant) (isBlocked, isStalled bool) {
	for index, q := range w.queues {
		lock := &w.locks[index]
		if q.claimPass != s.passCount {
			s.updateClaim(q, lock.Key, now)
		}
		isUncertain := w.isUncertain && (!q.isStalled || now < w.recheckAt)
		awaitsHolder := q.hasExclusiveHolder || q.hasHolder && (!lock.IsShared || isUncertain)
		isBlocked = isBlocked || awaitsHolder || q.isBlocked || q.isShared && !lock.IsShared ||
			q.hasUncertainAddition && q.grantCount >= q.grantLimit
		isStalled = isStalled || awaitsHolder && q.isStalled
	}
	return isBlocked, isStalled
}

func (s *Shard) grantWaiter(r *request, now env.Instant) {
	w := r.wait
	w.isGranted = true
	s.queueRequest(r)
	staysQueued := false // Otherwise a stream of additions would keep passing through the queue.
	for index := 0; index < len(w.queues) && r.write == nil; index++ {
		q, lock := w.queues[index], &w.locks[index]
		needsTurn := q.needsTurn(lock, w.isUncertain)
		if needsTurn && q.grantCount == 0 {
			q.observeTurn(now)
		}
		staysQueued = staysQueued || needsTurn || w.isUncertain
	}
	if w.hasTurn = staysQueued; !staysQueued {
		s.removeWaiter(r)
	}
}

// canReportWaits reports whether all coordinators know txmessage.KindWait and command.CodeKeyOverloaded.
func (s *Shard) canReportWaits() bool { return s.participant.host.GetClusterVersion() >= version.V6 }

// reportWait tells the coordinator of the waiting prepare r that its call is no load.
func (s *Shard) reportWait(r *request) {
	if r.wait.isReported = true; s.canReportWaits() {
		s.sendMessage(r.requester, &txmessage.Message{
			Kind: txmessage.KindWait, Shard: s.id, Step: transaction.Step{Kind: transaction.StepPrepare, Attempt: r.step.Attempt},
		})
	}
}

// checkWaiters ends the writes whose deadline has passed, and reports the prepares that have waited for abortDelay.
func (s *Shard) checkWaiters(now env.Instant) {
	for _, r := range s.waiters {
		switch w := r.wait; {
		case w == nil:
		case r.write != nil && r.write.CheckExpiry():
			s.removeWaiter(r)
		case r.write == nil && !w.isReported && !w.isGranted && now.Sub(w.startedAt) >= abortDelay:
			s.reportWait(r)
		}
	}
}
