package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/liveness"
)

// applyQueues ends with the queue of large commands.
type applyQueues []*applyQueue

// IsDiskStalled reports whether the log write or an apply task that is in flight has exceeded its timeout.
func (p *Partition) IsDiskStalled() bool {
	isStalled := func(q *applyQueue) bool { return q.submittedAt != 0 && p.now.Sub(q.submittedAt) > timing.ApplyTimeout }
	return p.log.GetWriteDuration(p.now) > timing.DiskTimeout+p.timeoutExtension ||
		slices.ContainsFunc(p.applyQueues[:len(p.applyQueues)-1], isStalled) // A large command may take longer.
}

// DiscountPause excludes pause from the duration of the apply tasks in flight.
func (p *Partition) DiscountPause(pause liveness.Pause) {
	for _, q := range p.applyQueues {
		q.submittedAt = pause.ShiftInstant(q.submittedAt)
	}
}

// observeProgress restarts the timeout of each apply task that has committed a storage batch. Under overload one
// task holds seconds of work, and only a task without progress shows a stalled disk.
func (queues applyQueues) observeProgress(now env.Instant) {
	for _, q := range queues {
		hasProgressed := q.hasProgressed.Swap(false)
		if hasProgressed && q.submittedAt != 0 {
			q.submittedAt = now
		}
	}
}

func (queues applyQueues) isIdle() bool {
	return !slices.ContainsFunc(queues, func(q *applyQueue) bool { return q.submittedAt != 0 })
}
