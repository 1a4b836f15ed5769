package poller

import (
	"slices"
	"time"
)

// From minOffloadRate inputs of deferred sockets per second, their system calls would take over a tenth of the event
// loop's time. Each iteration then passes their readers to one new goroutine, and its flushes to another.
const (
	minOffloadRate = 8000
	// The readers then also start between two rounds, so that their requests are ready for the next.
	offloadInterval     = time.Millisecond
	offloadRateInterval = 100 * time.Millisecond
)

// offloadState belongs to the running iteration.
type offloadState struct {
	isActive bool
	// isDue is set if the deferred sockets should be read, because offloadInterval has passed since readAt.
	isDue  bool
	readAt time.Time
	// inputCount counts the events of deferred sockets since intervalStart.
	inputCount    int
	intervalStart time.Time
}

func (s *offloadState) updateRate(now time.Time) {
	if elapsed := now.Sub(s.intervalStart); elapsed >= offloadRateInterval {
		*s = offloadState{isActive: float64(s.inputCount) >= minOffloadRate*elapsed.Seconds(), intervalStart: now}
	}
	if s.isDue = s.isActive && now.Sub(s.readAt) >= offloadInterval; s.isDue {
		s.readAt = now
	}
}

func (p *Poller) readDeferredSockets() {
	events := p.takeEvents(&p.deferredSet, p.events[:])
	if p.offload.inputCount += len(events); p.offload.isActive && len(events) > 0 {
		go p.dispatchEvents(slices.Clone(events), maxInlineCount)
	} else {
		p.dispatchEvents(events, maxInlineCount)
	}
}
