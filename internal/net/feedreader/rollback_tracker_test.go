package feedreader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
)

func TestFullRollbackTrackerKeepsOldestAndNewestCursors(t *testing.T) {
	const lastEpoch = 5 * maxUnsafeCount
	tracker := makeRollbackTracker(Cursor{Snapshot: base.Snapshot{Generation: 1, Epoch: 1}})
	for epoch := base.Epoch(2); epoch <= lastEpoch; epoch++ {
		tracker.addCursor(base.Snapshot{Generation: 1, Epoch: epoch})
	}
	require.Len(t, tracker.unsafe, maxUnsafeCount)
	for keptEpoch, expected := range map[base.Epoch]base.Epoch{100: 100, lastEpoch / 2: maxUnsafeCount / 2, lastEpoch - 100: lastEpoch - 100} {
		require.Equal(t, expected, tracker.findTarget(base.Snapshot{Generation: 1, Epoch: keptEpoch}).Epoch)
	}
}
