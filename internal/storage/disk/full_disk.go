package disk

import (
	"errors"
	"syscall"
	"time"
)

const (
	// FullDiskTimeout is how long RetryWhileFull waits for space. A node frees its ballast within a fraction of it.
	FullDiskTimeout       = 5 * time.Second
	fullDiskRetryInterval = 20 * time.Millisecond
)

// RetryWhileFull repeats attempt while it fails with ENOSPC, until FullDiskTimeout. An attempt that syncs must also write
// the data again, because the kernel may drop the pages of a failed sync.
func RetryWhileFull(attempt func() error) error {
	for waitTime := time.Duration(0); ; waitTime += fullDiskRetryInterval {
		if err := attempt(); !errors.Is(err, syscall.ENOSPC) || waitTime >= FullDiskTimeout {
			return err
		}
		time.Sleep(fullDiskRetryInterval)
	}
}
