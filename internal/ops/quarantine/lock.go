package quarantine

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/ops/retry"
	"github.com/puvela/twinkv/internal/storage/datadir"
	"github.com/puvela/twinkv/internal/storage/disk"
)

const lockPollInterval = 200 * time.Millisecond

// WaitForUnlockedStores waits up to timeout until no process has a quarantined store of dataDirectory open. It fails only
// if ctx ends: PurgeStores reports each store that is still locked, or unreadable.
func WaitForUnlockedStores(ctx context.Context, dataDirectory string, timeout time.Duration) error {
	deadline := time.Now().Add(timeout)
	isLocked := func(name string) bool {
		logPath := filepath.Join(dataDirectory, name, datadir.LogDirectory)
		if _, err := os.Stat(logPath); err != nil {
			return false
		}
		directory, err := disk.OpenBufferedDirectory(logPath)
		if err == nil {
			_ = directory.Close() // It has no writes.
		}
		return errors.Is(err, disk.ErrLocked)
	}
	return retry.PollUntil(ctx, lockPollInterval, func() (bool, error) {
		names, err := datadir.ListQuarantineNames(dataDirectory)
		return !slices.ContainsFunc(names, isLocked) || time.Now().After(deadline), err
	})
}
