package inputage

import (
	"context"
	"net"
	"sync"
	"time"
)

const (
	pauseCheckInterval = 200 * time.Millisecond
	// minPause is the shortest interval without a check that counts as a pause.
	minPause = 500 * time.Millisecond
	// backlogDuration is how long after a pause a request may be one that has waited for it.
	backlogDuration = 500 * time.Millisecond
)

// PauseDetector notices that its process has not run. A forwarder gives a write without a recovery token its own, which must
// not count a recovery that took place while the write waited for the forwarder. It is safe for concurrent use.
type PauseDetector struct {
	mutex sync.Mutex
	// checkedAt is when the process last ran, or zero.
	checkedAt time.Time
	// pausedAt and resumedAt enclose the last pause, and any earlier ones whose backlog it has interrupted.
	pausedAt, resumedAt time.Time
}

// DetectPauses returns when waitForInterval fails, which it must do once ctx ends.
func (d *PauseDetector) DetectPauses(ctx context.Context, waitForInterval func(context.Context, time.Duration) error) {
	for d.checkPause(); waitForInterval(ctx, pauseCheckInterval) == nil; {
		d.checkPause()
	}
}

// checkPause returns the start of the pause for which the current input may have waited, or else the current time.
func (d *PauseDetector) checkPause() time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if !d.checkedAt.IsZero() && now.Sub(d.checkedAt) >= minPause {
		if d.checkedAt.Sub(d.resumedAt) >= backlogDuration {
			d.pausedAt = d.checkedAt
		}
		d.resumedAt = now
	}
	d.checkedAt = now
	if now.Sub(d.resumedAt) < backlogDuration {
		return d.pausedAt
	}
	return now
}

type arrivalKey struct{}

// AnnotateContext records, for GetAge, the earliest arrival of a request that has just been read from the Conn whose LocalAddr
// is address.
func (d *PauseDetector) AnnotateContext(ctx context.Context, address net.Addr) context.Context {
	arrivedAt := d.checkPause()
	if establishedAt := address.(localAddress).connection.establishedAt; establishedAt.After(arrivedAt) {
		arrivedAt = establishedAt
	}
	return context.WithValue(ctx, arrivalKey{}, arrivedAt)
}

// GetAge returns the time since the request of ctx may have arrived, or zero without AnnotateContext.
func GetAge(ctx context.Context) time.Duration {
	if arrivedAt, found := ctx.Value(arrivalKey{}).(time.Time); found {
		return time.Since(arrivedAt)
	}
	return 0
}
