package partition

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/liveness"
)

// applyQueues ends with the queue of large commands.
type applyQueues []*applyQueue

// IsDiskStalled reports whether the disk has blocked the writes for longer than their timeout.
func (p *Partition) IsDiskStalled() bool {
	isStalled := func(q *applyQueue) bool { return q.submittedAt != 0 && p.now.Sub(q.submittedAt) > timing.ApplyTimeout }
	return p.log.GetWriteDuration(p.now) > timing.DiskTimeout+p.timeoutExtension ||
		slices.ContainsFunc(p.applyQueues[:len(p.applyQueues)-1], isStalled) || // A large command may take longer.
		p.repair.GetSuspensionDuration(p.now) > timing.ApplyTimeout
}

// IsAnyDiskTaskStalled also covers reads. A node with a stalled read of a client is slow, so it hands over its leaderships
// but still counts for a majority. Those of background work, snapshots and the feed change no role, because any other replica
// can serve their clients.
func (p *Partition) IsAnyDiskTaskStalled() bool {
	return p.readWatchdog.IsStalled() || p.reads.isStalled || p.IsDiskStalled()
}

// GetDiskStallDuration returns for how long IsAnyDiskTaskStalled has held.
func (p *Partition) GetDiskStallDuration() time.Duration {
	if !p.IsAnyDiskTaskStalled() {
		return 0
	}
	return p.now.Sub(p.unstalledAt)
}

func (p *Partition) observeDiskProgress() {
	p.applyQueues.observeProgress(p.now)
	p.readWatchdog.RunTick(p.now, p.store.StartReadGeneration(), p.alarms)
	p.reads.isStalled = false
	for _, t := range p.reads.listTasks() {
		if t.hasProgressed.Swap(false) {
			t.progressAt = p.now
		}
		// A scan can compute for longer than the timeout, and a feed task can precede it in its queue.
		isOverdue := t.submittedAt != 0 && p.now.Sub(t.progressAt) > timing.ApplyTimeout
		p.reads.isStalled = p.reads.isStalled || isOverdue && (!t.isCostly || p.readWatchdog.IsStalled())
	}
	if !p.IsAnyDiskTaskStalled() {
		p.unstalledAt = p.now
	}
}

// DiscountPause excludes pause from the duration of the disk tasks in flight.
func (p *Partition) DiscountPause(pause liveness.Pause) {
	for _, q := range p.applyQueues {
		q.submittedAt = pause.ShiftInstant(q.submittedAt)
	}
	for _, t := range p.reads.listTasks() {
		t.progressAt = pause.ShiftInstant(t.progressAt)
	}
	p.readWatchdog.DiscountPause(pause)
	p.repair.DiscountPause(pause)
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
