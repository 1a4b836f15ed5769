package engine

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// failedCallTimeout bounds OpenPebble and Close after a failure, which may have left Pebble's locks held.
const failedCallTimeout = 5 * time.Second

// ErrStillRunning reports that a failed engine has not stopped. Pebble may still create and delete files
// by their path, so this process must not use that path again.
var ErrStillRunning = errors.New("storage operations are still running")

func (e *pebbleEngine) handleBackgroundError(err error) {
	switch {
	case err == nil || errors.Is(err, pebble.ErrCancelledCompaction) || errors.Is(err, context.Canceled):
	case isCorruption(err) || errors.Is(err, syscall.ENOSPC):
		// A failed compaction leaves its inputs in place.
		e.compactionFailedAt.Store(new(time.Now()))
		e.damage.recordFailedCompaction(err)
	default:
		_ = e.recordFailure(err)
	}
}

func isCorruption(err error) bool { return errors.Is(markCorruption(err), ErrCorrupt) }

// markCorruption makes Pebble's corruption errors match ErrCorrupt.
func markCorruption(err error) error {
	if err != nil && pebble.IsCorruptionError(err) && !errors.Is(err, ErrCorrupt) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// classifyError is recordFailure for a call that reads files. Corruption fails only that call.
func (e *pebbleEngine) classifyError(err error) error {
	if isCorruption(err) {
		return markCorruption(err)
	}
	return e.recordFailure(err)
}

// classifyOpenError marks damage that Pebble does not: a missing or truncated table, and an unreadable
// manifest or options file. An error of the operating system, or a newer format, is not damage.
func classifyOpenError(err error) error {
	var errno syscall.Errno
	if err == nil || strings.Contains(err.Error(), "unknown format major version") ||
		errors.As(err, &errno) && !errors.Is(errno, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}

// waitForCall runs call, but stops waiting for it once the engine has been failed for timeout.
func (e *pebbleEngine) waitForCall(timeout time.Duration, call func() error) error {
	done := make(chan error, 1)
	go func() { done <- call() }()
	select {
	case err := <-done:
		return err
	case <-e.failed:
	}
	select {
	case <-done: //nolint:errcheck // The first failure is the cause.
		return e.getFailure()
	case <-time.After(timeout):
		return fmt.Errorf("%w; %w", e.getFailure(), ErrStillRunning)
	}
}

func (e *pebbleEngine) getFailure() error {
	if failure := e.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// recordFailure returns the engine's first failure, or nil if err is nil and there was none.
func (e *pebbleEngine) recordFailure(err error) error {
	if err != nil {
		if failure := fmt.Errorf("storage engine: %w", err); e.failure.CompareAndSwap(nil, &failure) {
			close(e.failed)
			go e.onFailure(failure)
		}
	}
	return e.getFailure()
}
