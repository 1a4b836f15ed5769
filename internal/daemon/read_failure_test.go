package daemon

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/daemon/loop"
	"github.com/puvela/twinkv/internal/storage/disk"
)

func TestOnlyLastingReadFailureQuarantinesStore(t *testing.T) {
	defer func(original time.Duration) { readRetryInterval = original }(readRetryInterval)
	readRetryInterval = time.Millisecond
	for name, test := range map[string]struct {
		cause                          error
		failureCount, quarantinedCount int
	}{
		"transient in the applied state": {errors.Join(errTestRebuild, disk.ErrReadFailed), 3, 0},
		"transient in the log":           {disk.ErrReadFailed, 3, 0},
		"lasting in the applied state":   {errors.Join(errTestRebuild, disk.ErrReadFailed), math.MaxInt, 1},
		"lasting in the log":             {disk.ErrReadFailed, math.MaxInt, 1},
	} {
		t.Run(name, func(t *testing.T) {
			p, attemptCount := newTestProcess(t), 0
			require.NoError(t, p.runWithRebuild(t.Context(), errTestRebuild, func(_ context.Context, _ *loop.Loop, storePath string, log disk.FS) error {
				if attemptCount++; attemptCount > test.failureCount || len(listQuarantinedFiles(t, p)) > 0 {
					return context.Canceled
				}
				assert.NoError(t, errors.Join(p.getOwner().MarkStore(storePath), disk.ReplaceFile(log, "file", nil)))
				return test.cause
			}))
			require.Len(t, listQuarantinedFiles(t, p), test.quarantinedCount)
		})
	}
}
