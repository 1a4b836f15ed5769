package engine

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
)

// Each job scans the index, which is many times a value file. The references of 16 groups exceed their memory only if many records share a body.
func TestLogCleaningSharesScanOfLargeIndex(t *testing.T) {
	for _, test := range []struct{ copyCount, minGroupCount, maxGroupCount int }{{0, 8, maxGroupCount}, {20, 2, 7}} {
		h := newHarness(t, 1)
		require.NoError(t, h.engine.Close())
		h.options.BufferSize, h.options.MaxInlineSize = 64<<10, 8
		require.NoError(t, h.openEngine())
		batch := h.engine.NewWriteBatch()
		for index := range 3000 {
			key := makeKey('d', base.ShardID(index%testShardCount), fmt.Sprintf("%d%01000d", index, 0))
			require.NoError(t, h.putValue(batch, key, h.makeBody(100), true))
			record, _ := batch.FindChange(key)
			record = bytes.Clone(record)
			for copyIndex := range test.copyCount {
				copyKey := fmt.Appendf(bytes.Clone(key), "/%d", copyIndex)
				batch.SetRecord(copyKey, record)
				h.expected[string(copyKey)] = h.expected[string(key)]
			}
			require.NoError(t, batch.Commit())
		}
		require.NoError(t, h.runCheckpoint())
		for h.engine.GetDebt(WorkFlush) > 0 { // It adopts the released segments.
			_, err := h.engine.RunStep(WorkFlush)
			require.NoError(t, err)
		}
		h.advanceTime(5 * time.Minute)

		countValueFiles := func() (count int) {
			current := h.engine.(*database).buffer.acquireVersion()
			defer current.releaseReader()
			for index := range current.extents {
				if current.extents[index].index != nil {
					count++
				}
			}
			return count
		}
		require.Zero(t, countValueFiles())
		for countValueFiles() == 0 {
			require.NotZero(t, h.engine.GetDebt(WorkClean))
			_, err := h.engine.RunStep(WorkClean)
			require.NoError(t, err)
		}
		require.GreaterOrEqual(t, countValueFiles(), test.minGroupCount, "copyCount=%d", test.copyCount)
		require.LessOrEqual(t, countValueFiles(), test.maxGroupCount, "copyCount=%d", test.copyCount)
		h.runIdleMinutes(2)
		h.requireContents(h.engine, h.expected, allTestKeys)
	}
}
