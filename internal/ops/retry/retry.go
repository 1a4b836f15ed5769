// Package retry repeats the steps of long operator commands through elections and overload, and polls for their results.
package retry

import (
	"context"
	"fmt"
	"time"

	"github.com/puvela/twinkv/client"
)

const (
	minDelay = 50 * time.Millisecond
	maxDelay = 2 * time.Second
)

// RunAttempts repeats attempt with a backoff while it fails retryably, for up to timeout after its first failure.
func RunAttempts(ctx context.Context, timeout time.Duration, attempt func() (isRetryable bool, err error)) error {
	var deadline time.Time
	for delay := minDelay; ; delay = min(2*delay, maxDelay) {
		isRetryable, err := attempt()
		if err == nil || !isRetryable {
			return err
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(timeout)
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("still failing after %s: %w", timeout, err)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(delay):
		}
	}
}

// IsTransient reports whether a request that failed with the client's err may succeed unchanged.
func IsTransient(err error) bool {
	switch client.GetCode(err) {
	case client.CodeOverloaded, client.CodeSecondaryUnavailable, client.CodeNoMajority, client.CodeUnavailable,
		client.CodeTimeout:
		return true
	default:
		return false
	}
}

// CreateSnapshot repeats source.CreateSnapshot after transient failures, for up to timeout.
func CreateSnapshot(ctx context.Context, source *client.Client, timeout time.Duration) (snapshot client.Snapshot, err error) {
	err = RunAttempts(ctx, timeout, func() (isRetryable bool, err error) {
		snapshot, err = source.CreateSnapshot(ctx)
		return IsTransient(err), err
	})
	return snapshot, err
}

// PollUntil calls check at once, and then once per interval until it is done or fails. If ctx ends first, the result is
// its cause.
func PollUntil(ctx context.Context, interval time.Duration, check func() (isDone bool, err error)) error {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		if isDone, err := check(); isDone || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
	return context.Cause(ctx)
}

// MakeWaitFunc adapts a loop in a package without a clock, which counts its own consecutive failures. The result
// sleeps for interval, and reports whether ctx and timeout allow another attempt.
func MakeWaitFunc(ctx context.Context, interval, timeout time.Duration) func(failureCount int) bool {
	return func(failureCount int) bool {
		time.Sleep(interval)
		return time.Duration(failureCount)*interval < timeout && ctx.Err() == nil
	}
}
