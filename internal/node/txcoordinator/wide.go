package txcoordinator

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
)

// maxNarrowPartCount is the number of shards above which a transaction is wide.
const maxNarrowPartCount = 64

func (r *request) isWide() bool { return len(r.parts) > maxNarrowPartCount }

// awaitTurn reports whether r may send prepares now. Otherwise it queues r, which endTurn continues.
func (r *request) awaitTurn() bool {
	c := r.coordinator
	if r.isWide() && !slices.Contains(c.wideRequests, r) {
		c.wideRequests = append(c.wideRequests, r)
	}
	return !r.isWide() || c.wideRequests[0] == r
}

// endTurn removes r from the wide requests, and continues the next one if it was the first.
func (r *request) endTurn() {
	c := r.coordinator
	index := slices.Index(c.wideRequests, r)
	if index < 0 {
		return
	}
	if c.wideRequests = slices.Delete(c.wideRequests, index, index+1); index > 0 || len(c.wideRequests) == 0 {
		return
	}
	switch next := c.wideRequests[0]; {
	case next.attempt == nil:
		next.scheduleAttempt()
	case next.attempt.stepKind == transaction.StepPrepare && !next.attempt.isEnded:
		next.attempt.releaseDeferredParts()
	}
}

// yieldTurn takes an attempt that waits for a lock or an outage. If it has sent all prepares, it is aborted first, so that only
// one wide attempt of the node has that many intents.
func (a *attempt) yieldTurn() {
	switch queue := a.coordinator.wideRequests; {
	case len(queue) == 0 || queue[0] != a.request:
	case a.deferredCount > 0:
		a.request.endTurn()
	case len(queue) > 1:
		a.handleAbortRequest(false)
	}
}

// expireWideRequests ends the queued requests that have no attempt, and that nobody awaits.
func (c *Coordinator) expireWideRequests() {
	for index := len(c.wideRequests) - 1; index > 0; index-- {
		if index >= len(c.wideRequests) {
			continue
		}
		if r := c.wideRequests[index]; r.attempt == nil && (r.home.HasEnded() || !r.expireCalls()) {
			r.endRequest(command.CodeLeadershipLost)
		}
	}
}
