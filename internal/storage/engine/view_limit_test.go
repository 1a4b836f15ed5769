package engine

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
)

// overwriteKeys writes 100 KB to shard 1, or every stride-th key of that.
func (h *harness) overwriteKeys(stride int) {
	batch := h.engine.NewWriteBatch()
	for index := 0; index < 100; index += stride {
		require.NoError(h, h.putValue(batch, makeKey('d', 1, fmt.Sprint(index)), h.makeBody(1000), false))
		require.NoError(h, batch.Commit())
	}
	require.NoError(h, h.engine.Flush())
}

func (h *harness) sumFileSizes() (size int) {
	for _, data := range h.readFiles(h.directory) {
		size += len(data)
	}
	return size
}

func TestViewLimitPausesCleaningAndThenRevokesOldestViews(t *testing.T) {
	h, bounds := newHarness(t, 1), KeyRange{makeKey('d', 1, ""), makeKey('d', 2, "")}
	openView := func() ShardView {
		view := h.engine.OpenView(1)
		view.AllowRevocation()
		t.Cleanup(func() { require.NoError(t, view.Close()) })
		return view
	}
	h.overwriteKeys(1)
	older, olderContents := openView(), maps.Clone(h.expected)
	h.conditions.IsSpaceLow, h.conditions.ViewLimit = true, ViewLimit{MaxRetainedSize: 5000}
	h.overwriteKeys(5)
	h.runIdleMinutes(5)
	require.Less(t, h.sumFileSizes(), 180_000, "the cleaner has duplicated the retained files")
	h.requireContents(older, olderContents, bounds)

	newer := openView()
	h.conditions.ViewLimit.MayRevoke = true
	require.ErrorIs(t, older.ScanRecords(bounds.Start, bounds.End, func(Cursor) bool {
		h.advanceTime(0)
		return true
	}), ErrViewRevoked)
	_, _, err := older.Get(makeKey('d', 1, "1"), nil)
	require.ErrorIs(t, err, ErrViewRevoked)
	h.requireContents(newer, h.expected, bounds)
	h.runIdleMinutes(5)
	require.Less(t, h.sumFileSizes(), 115_000)
}

func TestViewLimitSparesOtherViews(t *testing.T) {
	h := newHarness(t, 1)
	h.overwriteKeys(1)
	view, viewed := h.engine.OpenView(1), maps.Clone(h.expected)
	defer view.Close()
	h.conditions.IsSpaceLow, h.conditions.ViewLimit = true, ViewLimit{MaxRetainedSize: 1, MayRevoke: true}
	h.overwriteKeys(1)
	h.runIdleMinutes(5)
	h.requireContents(view, viewed, KeyRange{makeKey('d', 1, ""), makeKey('d', 2, "")})
}

func TestCleanerWritesNoFileAboveItsLimit(t *testing.T) {
	h := newHarness(t, 1)
	h.conditions.IsSpaceLow, h.conditions.MaxCleanOutputSize = true, 500
	h.overwriteKeys(1)
	h.overwriteKeys(2)
	h.runIdleMinutes(5)
	require.Greater(t, h.sumFileSizes(), 140_000)
	h.conditions.MaxCleanOutputSize = 30_000
	h.runIdleMinutes(5)
	require.Less(t, h.sumFileSizes(), 120_000)
}
