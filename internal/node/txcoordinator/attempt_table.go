package txcoordinator

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/transaction"
)

// attemptTable has the running attempts. Most end while they are recent, and cost neither a map entry nor a check.
type attemptTable struct {
	// recent[i] has the sequence firstSequence+i. The node numbers the attempts of all its homes together.
	recent        []recentAttempt
	firstSequence uint64
	// watched are the older and the inherited attempts. It may contain ended ones until removeEndedAttempts.
	watched      []*attempt
	watchedByID  map[transaction.AttemptID]*attempt
	runningCount int
}

// recentAttempt has no attempt once that has ended.
type recentAttempt struct {
	attempt   *attempt
	startedAt env.Instant
}

func (t *attemptTable) isEmpty() bool { return len(t.recent)+len(t.watched) == 0 }

// addNewAttempt sets the sequence of a.
func (t *attemptTable) addNewAttempt(a *attempt, now env.Instant) {
	a.id.Sequence = t.firstSequence + uint64(len(t.recent))
	t.recent = append(t.recent, recentAttempt{a, now})
	t.runningCount++
}

// addInheritedAttempt hides an attempt with the same ID, whose leadership has ended.
func (t *attemptTable) addInheritedAttempt(a *attempt) {
	t.watchAttempt(a)
	t.runningCount++
}

func (t *attemptTable) watchAttempt(a *attempt) {
	t.watched, t.watchedByID[a.id] = append(t.watched, a), a
}

// findAttempt returns nil unless the attempt is running under a current leadership.
func (t *attemptTable) findAttempt(id transaction.AttemptID) *attempt {
	if index := id.Sequence - t.firstSequence; index < uint64(len(t.recent)) {
		if a := t.recent[index].attempt; a != nil && a.id == id && !a.home.HasEnded() {
			return a
		}
	}
	if a := t.watchedByID[id]; a != nil && !a.home.HasEnded() {
		return a
	}
	return nil
}

func (t *attemptTable) removeAttempt(a *attempt) {
	t.runningCount--
	if index := a.id.Sequence - t.firstSequence; index < uint64(len(t.recent)) && t.recent[index].attempt == a {
		t.recent[index].attempt = nil
	} else if t.watchedByID[a.id] == a {
		delete(t.watchedByID, a.id)
	}
}

// watchOldAttempts moves those that have started by limit from recent to watched.
func (t *attemptTable) watchOldAttempts(limit env.Instant) {
	count := 0
	for ; count < len(t.recent) && (t.recent[count].attempt == nil || t.recent[count].startedAt <= limit); count++ {
		if a := t.recent[count].attempt; a != nil && a.home.HasEnded() { // Its ID may belong to an inherited attempt by now.
			t.watched = append(t.watched, a)
		} else if a != nil {
			t.watchAttempt(a)
		}
	}
	t.recent, t.firstSequence = slices.Delete(t.recent, 0, count), t.firstSequence+uint64(count)
}

func (t *attemptTable) removeEndedAttempts() {
	t.watched = slices.DeleteFunc(t.watched, func(a *attempt) bool { return a.isEnded })
}
