package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetainedLogSegmentsStayWithinLimit(t *testing.T) {
	h := newHarness(t, 1)
	require.NoError(t, h.engine.Close())
	h.options.MaxLogSegmentCount, h.conditions.LogRetention = 4, time.Hour
	require.NoError(t, h.openEngine())
	batch := h.engine.NewWriteBatch()
	for index := range 200 {
		require.NoError(t, h.putValue(batch, makeKey('d', 1, fmt.Sprint(index)), h.makeBody(3500), true))
		require.NoError(t, batch.Commit())
		require.NoError(t, h.runCheckpoint())
		h.advanceTime(time.Millisecond)
		require.NoError(t, RunDueWork(h.engine))
	}
	segmentCount := 0
	for file := range h.engine.(*database).files.open {
		if file.fileType == fileLogSegment {
			segmentCount++
		}
	}
	require.LessOrEqual(t, segmentCount, 2*h.options.MaxLogSegmentCount)
	h.requireContents(h.engine, h.expected, allTestKeys)
}
