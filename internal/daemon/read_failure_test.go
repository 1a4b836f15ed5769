package daemon

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/arbiter/arbiterpb"
	"github.com/puvela/twinkv/internal/daemon/loop"
	"github.com/puvela/twinkv/internal/node"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/intents"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/watermark"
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

func TestPartlyAppliedEntryReopensStoreAndThenRebuildsIt(t *testing.T) {
	for failureCount, quarantinedCount := range map[int]int{1: 0, 2: 1} {
		p, attemptCount := newTestProcess(t), 0
		serve := p.makeNodeServer(func(_ context.Context, _ *loop.Loop, storePath string, log disk.FS) error {
			if attemptCount++; attemptCount > failureCount {
				return context.Canceled
			}
			assert.NoError(t, errors.Join(p.getOwner().MarkStore(storePath), disk.ReplaceFile(log, "file", nil)))
			return &intents.PartialEntryError{Shard: 1, Index: 7, Cause: kv.ErrCorrupt}
		})
		require.NoError(t, p.runWithRebuild(t.Context(), node.ErrRebuildRequired, serve))
		require.Len(t, listQuarantinedFiles(t, p), quarantinedCount, "failureCount=%d", failureCount)
	}
}

func TestArbiterDiscardsUnreadableStateOnlyOnAvailableDevice(t *testing.T) {
	defer func(original time.Duration) { readRetryInterval = original }(readRetryInterval)
	readRetryInterval = time.Microsecond
	for _, isOutage := range []bool{false, true} {
		p, directory, mark := newTestProcess(t), disk.NewMemory(rand.New(rand.NewPCG(1, 1))), &watermark.Record{}
		machine, err := p.openArbiter(t.Context(), directory, mark)
		require.NoError(t, err)
		fenced, err := machine.ExecuteRequest(&arbiterpb.Request{ClusterId: 7, Generation: 1, Fence: true})
		require.NoError(t, err)
		failureCount := 0
		directory.SetFault(func(operation disk.Operation) error {
			if failureCount++; isOutage && failureCount < 200 || !isOutage && operation == disk.OperationRead {
				return syscall.EIO
			}
			return nil
		})
		machine, err = p.openArbiter(t.Context(), directory, mark)
		require.NoError(t, err)
		state, err := machine.ExecuteRequest(&arbiterpb.Request{IsQuery: true})
		require.NoError(t, err)
		require.Equal(t, isOutage, state.Fenced)
		require.Equal(t, isOutage, state.Id == fenced.Id)
	}
}
