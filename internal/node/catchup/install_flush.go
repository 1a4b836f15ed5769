package catchup

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/placement"
)

// The controller assigns further replicas only as earlier ones finish. So the flush starts early once half of them
// wait, provided that they fill a good part of the write buffer.
const (
	minEarlyFlushCount = placement.MaxIncomingCount / 2
	minEarlyFlushSize  = 32 << 20
)

// logOnlyFlushInterval is the least time between a flush and one for third voters. Those of all shards arrive within
// seconds, and each flush syncs several files ahead of the log.
const logOnlyFlushInterval = 400 * time.Millisecond

// A third voter that resumes receives the entries of its whole suspension at once. Each sweep therefore resumes only
// 1/resumeSweepCount of those that have waited, and at least minResumeCount. Their leaders promote them no faster.
const (
	resumeSweepCount = 64
	minResumeCount   = 10
)

// installFlusher lets the images that a node installs in quick succession share one flush of its store. Each
// flush adds runs to the engine, so one for each small shard would keep it merging.
type installFlusher struct {
	// waiters run after the next flush, which starts at dueAt or earlier. The previous one started at submittedAt.
	waiters            []func()
	dueAt, submittedAt env.Instant
	// hasData is set unless all images of the waiters are log-only. size is their total size.
	hasData bool
	size    int64
	// flushed are the log-only waiters whose flush has ended. A sweep runs resumeCount of them.
	flushed     []func()
	resumeCount int
}

func (f *installFlusher) scheduleWaiter(dueAt env.Instant, finish func()) {
	if len(f.waiters) == 0 || dueAt < f.dueAt {
		f.dueAt = dueAt
	}
	f.waiters = append(f.waiters, finish)
}

func (f *installFlusher) addLogOnlyWaiter(finish func()) {
	f.scheduleWaiter(f.submittedAt.Add(logOnlyFlushInterval), finish)
}

func (f *installFlusher) addWaiter(now env.Instant, size int64, finish func()) {
	f.scheduleWaiter(now.Add(timing.InstallFlushDelay), finish)
	f.hasData, f.size = true, f.size+size
	if len(f.waiters) >= minEarlyFlushCount && f.size >= minEarlyFlushSize {
		f.dueAt = now
	}
}

// submitIfDue starts the flush after the delay, or as soon as no further image with data can join it.
func (f *installFlusher) submitIfDue(now env.Instant, host Host, sources []*source) {
	isBusy := func(s *source) bool { return len(s.queue)+len(s.requests) > 0 }
	if len(f.waiters) == 0 || now < f.dueAt && (!f.hasData || slices.ContainsFunc(sources, isBusy)) {
		return
	}
	waiters, hasData := f.waiters, f.hasData
	f.waiters, f.submittedAt, f.hasData, f.size = nil, now, false, 0
	host.SubmitFlush(func() {
		if !hasData {
			f.flushed = append(f.flushed, waiters...)
			f.resumeCount = max(minResumeCount, len(f.flushed)/resumeSweepCount)
			return
		}
		for _, finish := range waiters {
			finish()
		}
	})
}

// resumeThirdVoters runs once in each sweep.
func (f *installFlusher) resumeThirdVoters() {
	count := min(f.resumeCount, len(f.flushed))
	for _, finish := range f.flushed[:count] {
		finish()
	}
	f.flushed = slices.Delete(f.flushed, 0, count)
}
