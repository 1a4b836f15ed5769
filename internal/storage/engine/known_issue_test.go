package engine

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/storage/disk"
)

func TestKnownIssueBrieflyFullDiskStopsEngine(t *testing.T) {
	h := newHarness(t, 1)
	batch := h.engine.NewWriteBatch()
	require.NoError(t, h.putValue(batch, makeKey('d', 1, "key"), h.makeBody(1000), false))
	require.NoError(t, batch.Commit())
	h.directory.SetFault(func(operation disk.Operation) error {
		if operation == disk.OperationWrite {
			return syscall.ENOSPC
		}
		return nil
	})
	require.ErrorIs(t, h.engine.Flush(), syscall.ENOSPC)
	h.directory.SetFault(nil)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, h.engine.Flush()) })
}

func TestKnownIssueDamagedKeyBlockStopsCleaning(t *testing.T) {
	h := newHarness(t, 1)
	batch := h.engine.NewWriteBatch()
	for index := range 3 {
		require.NoError(t, h.putValue(batch, makeKey('a', 0, fmt.Sprint(index)), h.makeBody(400), false))
	}
	require.NoError(t, batch.Commit())
	require.NoError(t, h.engine.Flush())
	current := h.engine.(*database).buffer.acquireVersion()
	h.directory.FlipBit(current.trees[0].runs[0].tables[0].info.getName(), 8)
	current.releaseReader()
	h.runIdleMinutes(5)
	require.NotEmpty(t, h.engine.TakeDamage().Ranges)

	h.conditions.IsSpaceLow = true
	h.overwriteKeys(1)
	h.overwriteKeys(2)
	h.runIdleMinutes(10)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Less(t, h.sumFileSizes(), 120_000) })
}
