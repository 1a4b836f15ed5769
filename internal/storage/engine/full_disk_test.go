package engine

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/storage/disk"
)

// fillDisk fails the writes of the log and the engine while isFull returns true.
func (h *harness) fillDisk(isFull func() bool) {
	for _, directory := range []*disk.Memory{h.directory, h.logDirectory} {
		directory.SetFault(func(operation disk.Operation) error {
			if operation == disk.OperationWrite && isFull() {
				return syscall.ENOSPC
			}
			return nil
		})
	}
}

func TestLogAndFlushesOutlastBrieflyFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, writeCount := newHarness(t, 1), 0
		h.fillDisk(func() bool {
			writeCount++
			return writeCount%3 != 0
		})
		for range 5 {
			for range 100 {
				require.NoError(t, h.commitRandomBatch())
			}
			require.NoError(t, h.runCheckpoint())
		}
		require.NoError(t, h.engine.Close())
		require.NoError(t, h.openEngine())
		h.requireContents(h.engine, h.expected, allTestKeys)
	})
}

func TestFlushFailsIfDiskStaysFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, start := newHarness(t, 1), time.Now()
		batch := h.engine.NewWriteBatch()
		require.NoError(t, h.putValue(batch, makeKey('d', 1, "key"), h.makeBody(1000), false))
		require.NoError(t, batch.Commit())
		h.fillDisk(func() bool { return true })
		require.ErrorIs(t, h.engine.Flush(), syscall.ENOSPC)
		require.Equal(t, disk.FullDiskTimeout, time.Since(start))
	})
}
