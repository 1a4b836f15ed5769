package engine

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCleaningContinuesBesideDamagedKeyBlock(t *testing.T) {
	for _, prefix := range []byte("ad") {
		h := newHarness(t, 1)
		batch := h.engine.NewWriteBatch()
		for index := range 3 {
			require.NoError(t, h.putValue(batch, makeKey(prefix, 0, fmt.Sprint(index)), h.makeBody(400), false))
		}
		require.NoError(t, batch.Commit())
		require.NoError(t, h.engine.Flush())
		name := h.listTableNames()[0]
		h.directory.FlipBit(name, 8)
		h.runIdleMinutes(5)
		require.NotEmpty(t, h.engine.TakeDamage().Ranges)

		h.conditions.IsSpaceLow = true
		h.overwriteKeys(1)
		h.overwriteKeys(2)
		h.runIdleMinutes(10)
		require.Less(t, h.sumFileSizes(), 120_000)

		h.directory.FlipBit(name, 8)
		h.requireContents(h.engine, h.expected, allTestKeys)
	}
}

func TestCleaningKeepsValuesOfUnreadableKeys(t *testing.T) {
	var rangeCount atomic.Int64
	t.Run("seeds", func(t *testing.T) {
		runSeeds(t, func(h *harness) {
			for range 4 {
				for range 300 {
					require.NoError(h, h.runRandomAction())
				}
				require.NoError(h, h.runCheckpoint())
				require.NoError(h, RunDueWork(h.engine))
				names := h.listTableNames()
				name := names[h.random.IntN(len(names))]
				h.directory.FlipBit(name, 8)
				h.conditions.IsSpaceLow = true
				h.overwriteKeys(3)
				h.overwriteKeys(6)
				h.runIdleMinutes(4)
				damage := h.engine.TakeDamage()
				require.Empty(h, damage.Keys)
				rangeCount.Add(int64(len(damage.Ranges)))
				if slices.Contains(h.listTableNames(), name) {
					h.directory.FlipBit(name, 8)
				}
				h.runIdleMinutes(4)
				h.requireContents(h.engine, h.expected, allTestKeys)
			}
		})
	})
	require.Positive(t, rangeCount.Load(), "no flipped bit hit a live block")
}

func (h *harness) listTableNames() (names []string) {
	current := h.engine.(*database).buffer.acquireVersion()
	defer current.releaseReader()
	for t := range current.iterateTables {
		names = append(names, t.info.getName())
	}
	return names
}
