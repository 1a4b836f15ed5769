package server

import (
	"context"
	"time"
)

const (
	// admissionTimeout is how long a request waits for the admission of a node that has just started. A load balancer may
	// not have noticed the restart yet.
	admissionTimeout      = 2 * time.Second
	admissionPollInterval = 10 * time.Millisecond
)

// awaitAdmission returns once f.clients has a client, or after admissionTimeout. The wait counts towards max_write_stall,
// so the request must use the returned context.
func (f *frontend) awaitAdmission(ctx context.Context) (context.Context, context.CancelFunc) {
	if f.isAdmitted.Load() {
		return ctx, func() {}
	}
	if _, err := f.clients.getClient(false); err == nil {
		f.isAdmitted.Store(true)
		return ctx, func() {}
	}
	for startedAt := time.Now(); time.Since(startedAt) < admissionTimeout && ctx.Err() == nil; {
		time.Sleep(admissionPollInterval)
		if embedded, err := f.clients.getClient(false); err == nil {
			return context.WithDeadline(ctx, startedAt.Add(embedded.GetMaxTimeout()))
		}
	}
	return ctx, func() {}
}
