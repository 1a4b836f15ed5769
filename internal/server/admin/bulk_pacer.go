package admin

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

const (
	// pacedWorkShare is the part of one processor's time that all paced reads of a node get while it applies writes.
	pacedWorkShare = 0.25
	// maxPacedWork bounds the work that one step is charged for, and so the pause after it.
	maxPacedWork = 25 * time.Millisecond
	// loadCheckInterval is the lifetime of a result of checkLoad.
	loadCheckInterval = 250 * time.Millisecond
)

// bulkPacer makes the reads of whole shards yield to the writes of clients (journal/backup-throughput.md). It is safe
// for concurrent use.
type bulkPacer struct {
	// checkLoad reports whether the node applies writes.
	checkLoad func(context.Context) bool
	checks    rate.Sometimes
	isLoaded  atomic.Bool
	// work has one token for each microsecond.
	work *rate.Limiter
}

func newBulkPacer(checkLoad func(context.Context) bool) *bulkPacer {
	return &bulkPacer{
		checkLoad: checkLoad, checks: rate.Sometimes{Interval: loadCheckInterval},
		work: rate.NewLimiter(pacedWorkShare*rate.Every(time.Microsecond), int(maxPacedWork.Microseconds())),
	}
}

func (p *bulkPacer) isNodeLoaded(ctx context.Context) bool {
	p.checks.Do(func() { p.isLoaded.Store(p.checkLoad(ctx)) })
	return p.isLoaded.Load()
}

// readThreadTime returns the processor time of the calling thread. Waits for the disk are not charged, because an
// incremental backup of uncached keys would then be slower than the writes that it copies.
func readThreadTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used) // It fails only for invalid arguments.
	return time.Duration(used.Nano())
}

// pauseAfterWork waits for as long as a step with workDuration of processor time requires.
func (p *bulkPacer) pauseAfterWork(ctx context.Context, workDuration time.Duration) error {
	if !p.isNodeLoaded(ctx) {
		return nil
	}
	return p.work.WaitN(ctx, int(min(workDuration, maxPacedWork).Microseconds()))
}
