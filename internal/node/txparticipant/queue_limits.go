package txparticipant

import (
	"time"

	"github.com/puvela/twinkv/internal/core/env"
)

const (
	// The hard limits on the demand for one key.
	maxKeyWaiterCount = 8192
	maxKeyWaiterSize  = 64 << 20
	// These replace them around a stall of the log, whose requests all reach their keys at once. They are below those of a node.
	maxKeyBacklogCount = 1 << 17
	maxKeyBacklogSize  = 256 << 20
	// minLogStall is the time without a result from which the log counts as stalled. The rounds of a saturated node are shorter.
	minLogStall = 500 * time.Millisecond
)

// queueLimits bound the demand for one key.
type queueLimits struct {
	maxCount, maxSize int
	// maxWait bounds the predicted wait. Without it, a key that gets more requests than it can serve would be granted only to
	// those whose deadline is about to pass.
	maxWait time.Duration
}

// logProgress detects the stalls of a shard's log, such as a link drop or a mode switch.
type logProgress struct {
	// progressAt is the instant of the last result, or of a later proposal of steps while none was pending.
	progressAt env.Instant
	// backlogDeadline follows the end of a stall by its duration.
	backlogDeadline env.Instant
}

// observeResult takes the result of an entry that has been in the log since proposedAt, or since progressAt if that is later.
func (l *logProgress) observeResult(proposedAt, now env.Instant) {
	if stall := now.Sub(max(l.progressAt, proposedAt)); stall >= minLogStall {
		l.backlogDeadline = max(l.backlogDeadline, now.Add(stall))
	}
	l.progressAt = now
}

// getMaxWait returns the wait for a key from which its queue counts as overloaded. A link drop or a mode switch causes less.
func (s *Shard) getMaxWait() time.Duration { return s.participant.host.GetMaxWriteStall() / 2 }

// getQueueLimits leaves room for the backlog of a stall of the log, which says nothing about the capacity of a key.
func (s *Shard) getQueueLimits() queueLimits {
	now := s.participant.host.GetInstant()
	if now < s.log.backlogDeadline || len(s.proposedEntries) > 0 && now.Sub(s.log.progressAt) >= minLogStall {
		return queueLimits{maxCount: maxKeyBacklogCount, maxSize: maxKeyBacklogSize, maxWait: 3 * s.getMaxWait() / 2}
	}
	return queueLimits{maxCount: maxKeyWaiterCount, maxSize: maxKeyWaiterSize, maxWait: s.getMaxWait()}
}
