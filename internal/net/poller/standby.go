package poller

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/puvela/twinkv/internal/periodic"
)

const (
	// longIterationDuration is the age of an iteration from which runStandby reads the sockets.
	longIterationDuration = 20 * time.Millisecond
	standbyPollInterval   = 2 * time.Millisecond
)

// runStandby resumes readers and writers on their own goroutines during a long iteration, until ctx ends. Clients
// would otherwise get no answer to their pings, and abandon the connections of a server that is only busy.
func (p *Poller) runStandby(ctx context.Context) {
	events := make([]unix.EpollEvent, maxEventCount)
	for periodic.WaitForInterval(ctx, periodic.Resolution) == nil {
		for ; p.isIterationLong() && ctx.Err() == nil; time.Sleep(standbyPollInterval) {
			p.dispatchDetached(events)
		}
	}
}

// ResumeDetached is ReadSockets, except that every reader runs on another goroutine. Call it within an iteration.
func (p *Poller) ResumeDetached() {
	if p.offload.isActive {
		p.readDeferredSockets()
	}
	p.dispatchDetached(p.events[:])
}

func (p *Poller) dispatchDetached(buffer []unix.EpollEvent) {
	p.dispatchEvents(p.takeEvents(&p.promptSet, buffer), 0)
	p.dispatchEvents(p.takeEvents(&p.deferredSet, buffer), 0)
	p.Wake() // It replaces the events of the loop's own descriptors.
}

func (p *Poller) isIterationLong() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isIterating && time.Since(p.iterationStart) > longIterationDuration
}
