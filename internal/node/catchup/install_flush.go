package catchup

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

// installFlusher lets the snapshots that a node installs in quick succession share one flush of its store. Each
// flush adds a sublevel to the engine's level 0, so one for each small shard would keep it compacting.
type installFlusher struct {
	// waiters run after the next flush, which starts at dueAt or earlier.
	waiters []func()
	dueAt   env.Instant
}

func (f *installFlusher) addWaiter(now env.Instant, finish func()) {
	if len(f.waiters) == 0 {
		f.dueAt = now.Add(timing.InstallFlushDelay)
	}
	f.waiters = append(f.waiters, finish)
}

// submitIfDue starts the flush after the delay, or as soon as no further snapshot can join it.
func (f *installFlusher) submitIfDue(now env.Instant, host Host, sources []*source) {
	isBusy := func(s *source) bool { return len(s.queue)+len(s.requests) > 0 }
	if len(f.waiters) == 0 || now < f.dueAt && slices.ContainsFunc(sources, isBusy) {
		return
	}
	waiters := f.waiters
	f.waiters = nil
	host.SubmitFlush(func() {
		for _, finish := range waiters {
			finish()
		}
	})
}
