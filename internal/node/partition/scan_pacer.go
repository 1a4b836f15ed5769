package partition

import (
	"time"

	"github.com/puvela/twinkv/internal/core/env"
)

// loadCheckInterval is the lifetime of scanPacer.isLoaded.
const loadCheckInterval = 250 * time.Millisecond

// scanPacer gives the scans of snapshots the same share of a worker as other scans, while the store applies writes. It
// then starts them in batches of about maxTaskReadSize bytes, with a pause after each batch.
type scanPacer struct {
	// waiting has the function that starts each scan. The scan then calls finishScan.
	waiting []func()
	// The current batch started at startedAt with startedCount scans, of which runningCount have not finished. The
	// others have returned size bytes.
	startedAt                        env.Instant
	startedCount, runningCount, size int
	// The next batch has at least one scan and otherwise at most nextCount, and starts no earlier than nextStartAt.
	nextCount   int
	nextStartAt env.Instant
	// isLoaded is the last result of checkLoad, which is due again at checkAt.
	isLoaded bool
	checkAt  env.Instant
}

// startScans returns when it must be called again, unless a scan arrives or finishes first.
func (s *scanPacer) startScans(now env.Instant, checkLoad func() bool) env.Instant {
	if len(s.waiting) > 0 && now >= s.checkAt {
		s.isLoaded, s.checkAt = checkLoad(), now.Add(loadCheckInterval)
	}
	for len(s.waiting) > 0 { // A refused scan finishes at once.
		count := len(s.waiting)
		if s.isLoaded {
			if s.runningCount > 0 {
				return env.Never
			}
			if now < s.nextStartAt {
				return s.nextStartAt
			}
			count = min(count, max(s.nextCount, 1))
		}
		if s.runningCount == 0 {
			s.startedAt, s.startedCount, s.size = now, 0, 0
		}
		s.startedCount, s.runningCount = s.startedCount+count, s.runningCount+count
		for _, start := range s.waiting[:count] {
			start()
		}
		s.waiting = dropFront(s.waiting, count)
	}
	return env.Never
}

func (s *scanPacer) finishScan(now env.Instant, pageSize int) {
	s.runningCount, s.size = s.runningCount-1, s.size+pageSize
	if s.runningCount > 0 {
		return
	}
	// Only doubling bounds the batch that follows empty pages.
	s.nextCount = min(s.startedCount*maxTaskReadSize/max(s.size, 1), 2*s.startedCount, maxTaskReadCount)
	if s.size >= largePageSize {
		s.nextStartAt = now.Add(min(costlyRestFactor*now.Sub(s.startedAt), lazyDelay))
	}
}
