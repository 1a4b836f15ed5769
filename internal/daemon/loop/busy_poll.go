package loop

import (
	"runtime"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
)

const (
	// maxPollDuration is a few gaps between the inputs of an env.BusyPoller.
	maxPollDuration = 300 * time.Microsecond
	// minPollProcessorCount leaves processors for the workers and the kernel.
	minPollProcessorCount = 4
)

// hasProcessorForPolling is evaluated before a storage node raises GOMAXPROCS above its CPU limit.
var hasProcessorForPolling = min(runtime.GOMAXPROCS(0), runtime.NumCPU()) >= minPollProcessorCount

// pollForInput follows an iteration, and reports whether another must follow. A read passes an event loop three times,
// and waking its thread takes longer than the work (journal/design/read-latency.md).
func (l *Loop) pollForInput() (hasInput bool) {
	if machine, isPoller := l.machine.(env.BusyPoller); !isPoller || !hasProcessorForPolling || !machine.ShouldBusyPoll() {
		return false
	}
	l.isInboxWatched.Store(true)
	for deadline := l.GetInstant().Add(maxPollDuration); l.GetInstant() < deadline; {
		if !l.inbox.isEmpty() || l.poller.HasEvents() {
			return true
		}
	}
	l.isInboxWatched.Store(false)
	return !l.inbox.isEmpty()
}
