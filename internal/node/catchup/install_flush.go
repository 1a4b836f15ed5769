package catchup

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/placement"
)

// The controller assigns further replicas only as earlier ones finish. So the flush starts early once half of them
// wait, provided that they fill a good part of a memtable.
const (
	minEarlyFlushCount = placement.MaxIncomingCount / 2
	minEarlyFlushSize  = 32 << 20
)

// installFlusher lets the images that a node installs in quick succession share one flush of its store. Each
// flush adds a sublevel to the engine's level 0, so one for each small shard would keep it compacting.
type installFlusher struct {
	// waiters run after the next flush, which starts at dueAt or earlier.
	waiters []func()
	dueAt   env.Instant
	// size is the total size of the waiters' images.
	size int64
}

func (f *installFlusher) addWaiter(now env.Instant, size int64, finish func()) {
	if len(f.waiters) == 0 {
		f.dueAt = now.Add(timing.InstallFlushDelay)
	}
	f.waiters = append(f.waiters, finish)
	f.size += size
	if len(f.waiters) >= minEarlyFlushCount && f.size >= minEarlyFlushSize {
		f.dueAt = now
	}
}

// submitIfDue starts the flush after the delay, or as soon as no further image can join it.
func (f *installFlusher) submitIfDue(now env.Instant, host Host, sources []*source) {
	isBusy := func(s *source) bool { return len(s.queue)+len(s.requests) > 0 }
	if len(f.waiters) == 0 || now < f.dueAt && slices.ContainsFunc(sources, isBusy) {
		return
	}
	waiters := f.waiters
	f.waiters, f.size = nil, 0
	host.SubmitFlush(func() {
		for _, finish := range waiters {
			finish()
		}
	})
}
