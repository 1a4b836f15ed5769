package engine

import (
	"errors"
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScansOfDrainingQueueSeeLateInsertions(t *testing.T) {
	runSeeds(t, func(h *harness) {
		require.NoError(h, h.engine.Close())
		h.options.BufferSize = 1 << 20
		require.NoError(h, h.openEngine())
		batch, queue := h.engine.NewWriteBatch(), KeyRange{makeKey('d', 1, ""), makeKey('d', 2, "")}
		makeItemKey := func(index int) []byte { return makeKey('d', 1, fmt.Sprintf("%04d", index)) }
		insertItem := func(index int) {
			require.NoError(h, h.putValue(batch, makeItemKey(index), h.makeBody(0), false))
			require.NoError(h, batch.Commit())
		}
		for index := range 1000 {
			insertItem(index)
		}
		for head := 100; head <= 1000; head += 100 {
			if head == 100 || h.random.IntN(4) == 0 {
				require.NoError(h, h.engine.Flush())
			}
			for index := range head {
				batch.Delete(makeItemKey(index))
				delete(h.expected, string(makeItemKey(index)))
			}
			require.NoError(h, batch.Commit())
			view, viewed := h.engine.OpenView(1), maps.Clone(h.expected)
			if h.random.IntN(2) == 0 {
				insertItem(1 + h.random.IntN(head)) // The view reports an empty range that is no longer empty.
			}
			h.requireContents(view, viewed, queue)
			require.NotEmpty(h, h.engine.(*database).buffer.emptyRanges)
			h.requireContents(h.engine, h.expected, queue)
			insertItem(h.random.IntN(head + 10))
			h.requireContents(h.engine, h.expected, queue)
			require.NoError(h, view.Close())
		}
	})
}

func TestScanSeesDeferredRecordInEmptyRange(t *testing.T) {
	h := newDeferredHarness(t, 1, 1<<20)
	batch := h.engine.NewWriteBatch()
	for index := range 2 * minEmptyRangeTombstoneCount {
		batch.Delete(makeKey('s', 1, fmt.Sprint(index)))
	}
	require.NoError(t, batch.Commit())
	h.requireContents(h.engine, contents{}, allTestKeys)
	key := makeKey('s', 1, "7")
	batch.DeferRecord(&deferredKey{key: key, next: "value"})
	require.NoError(t, batch.Commit())
	h.requireContents(h.engine, contents{string(key): "value"}, allTestKeys)
}

func TestScanThatSkipsBlocksReportsNoEmptyRange(t *testing.T) {
	h := newHarness(t, 1)
	require.NoError(t, h.engine.Close())
	getLifetime := func([]byte, Record) Lifetime { return Lifetime{Last: 1} }
	h.options = Options{Kinds: []Kind{{Prefix: 'd', MergeWidth: 4, GetLifetime: getLifetime}}, BufferSize: 1 << 20}
	require.NoError(t, h.openEngine())
	batch := h.engine.NewWriteBatch()
	for index := range 1000 { // These fill several blocks.
		require.NoError(t, h.putValue(batch, makeKey('d', 1, fmt.Sprintf("2/%08d", index)), h.makeBody(0), false))
	}
	require.NoError(t, errors.Join(batch.Commit(), h.engine.Flush()))
	for index := range 2 * minEmptyRangeTombstoneCount {
		batch.Delete(makeKey('d', 1, fmt.Sprintf("2/00000900/%d", index)))
	}
	require.NoError(t, batch.Commit())
	require.NoError(t, h.engine.ScanRecords(allTestKeys.Start, allTestKeys.End, func(cursor Cursor) bool {
		cursor.SkipOtherEpochs(2)
		return true
	}))
	h.requireContents(h.engine, h.expected, allTestKeys)
}
