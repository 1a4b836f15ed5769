package snapshotread

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/node/maintenance"
)

// scanRates give large pages an eighth of a worker's time on a loaded node, and a quarter of that while writes are late.
var scanRates = maintenance.Rates{
	Min: maintenance.ProcessorRate / 32, Loaded: maintenance.ProcessorRate / 8, Idle: env.ScanQueueCount * maintenance.ProcessorRate,
}

const (
	// A batch of scans has at most maxBatchScanCount scans, which return about maxBatchSize bytes.
	maxBatchScanCount = 128
	maxBatchSize      = 256 << 10
	// largeBatchSize is the size from which the cost of a batch depends on its data.
	largeBatchSize = 64 << 10
)

// maxChargedScanDuration bounds the cost of one batch of scans. A longer one has mostly waited, for the disk or a processor.
const maxChargedScanDuration = 6 * time.Millisecond

// scanQueue starts the scans of snapshots. On a loaded node each batch of about maxBatchSize bytes is one step of
// background work.
type scanQueue struct {
	pacer *maintenance.Pacer
	// waiting has the function that starts each scan. The scan then calls finishScan.
	waiting []func()
	// The current batch started at startedAt with startedCount scans, of which runningCount have not finished. The
	// others have returned size bytes.
	startedAt                        env.Instant
	startedCount, runningCount, size int
	// The next batch has at least one scan and otherwise at most nextCount.
	nextCount int
}

// startScans returns when it must be called again, unless a scan arrives or finishes first.
func (s *scanQueue) startScans(now env.Instant, isLoaded bool) env.Instant {
	for len(s.waiting) > 0 { // A refused scan finishes at once.
		count := len(s.waiting)
		if isLoaded {
			if s.runningCount > 0 {
				return env.Never
			}
			if startAt := s.pacer.GetStartAt(); startAt > now {
				return startAt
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
		s.waiting = slices.Delete(s.waiting, 0, count)
	}
	return env.Never
}

func (s *scanQueue) finishScan(now env.Instant, pageSize int) {
	s.runningCount, s.size = s.runningCount-1, s.size+pageSize
	if s.runningCount > 0 {
		return
	}
	// Only doubling bounds the batch that follows empty pages.
	s.nextCount = min(s.startedCount*maxBatchSize/max(s.size, 1), 2*s.startedCount, maxBatchScanCount)
	if s.size >= largeBatchSize {
		s.pacer.ChargeCost(now, maintenance.ComputeWorkCost(min(now.Sub(s.startedAt), maxChargedScanDuration)))
	}
}
