// Package periodic aligns the background tasks of a process, so that they share their wake-ups. Each expiry of a Go timer
// wakes up to three threads of a lightly loaded process, which costs more than a short task (journal/design/write-path.md).
package periodic

import (
	"context"
	"time"
)

// Resolution is the distance between two shared wake-ups.
const Resolution = 100 * time.Millisecond

// origin differs between processes, so those of one machine do not wake together.
var origin = time.Now()

// WaitForInterval sleeps for interval, give or take half of Resolution, or until ctx ends. It returns ctx.Err().
// interval must be at least Resolution.
func WaitForInterval(ctx context.Context, interval time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(alignDelay(time.Since(origin), interval)):
	}
	return ctx.Err()
}

// alignDelay returns the delay nearest to interval that ends at a multiple of Resolution, if it starts at elapsed.
func alignDelay(elapsed, interval time.Duration) time.Duration {
	return (elapsed + interval).Round(Resolution) - elapsed
}
