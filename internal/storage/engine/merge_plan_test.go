package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExpiredRecordsAreBoundedAtAnyRate(t *testing.T) {
	const (
		retentionSeconds = 5
		// The tree grows faster than the rate of its cleanup.
		sizePerSecond = 2 * expiryRateFactor * cleanupMergeRate
		valueSize     = 1 << 10
	)
	h := newHarness(t, 1)
	require.NoError(t, h.engine.Close())
	h.options.BufferSize, h.options.MaxInlineSize, h.options.CleanupDelay = 2*sizePerSecond, valueSize, time.Second
	h.conditions.ExpiryAge = retentionSeconds * time.Second
	require.NoError(t, h.openEngine())
	batch := h.engine.NewWriteBatch()
	for second := range 5 * retentionSeconds {
		for index := range sizePerSecond / valueSize {
			batch.Set(makeKey('u', 1, fmt.Sprintf("%04d-%04d", second, index)), nil, make([]byte, valueSize))
		}
		batch.Set(horizonKey, fmt.Appendf(nil, "%04d", max(second+1-retentionSeconds, 0)), nil)
		require.NoError(t, batch.Commit())
		require.NoError(t, h.engine.Flush())
		h.advanceTime(time.Second)
		require.NoError(t, RunDueWork(h.engine))
		require.Less(t, h.engine.GetUsage().FileSize, int64(1.25*retentionSeconds*sizePerSecond), "second=%d", second)
	}
}

func TestKindWithLongExpiryIsMergedLessOften(t *testing.T) {
	conditions := Conditions{Now: time.Unix(1e9, 0), ExpiryAge: time.Hour, LongExpiryAge: 24 * time.Hour}
	lastMerge := conditions.getTimestamp()
	isDueAfter := func(kind Kind, elapsed time.Duration) bool {
		p := planner{options: &Options{}, conditions: conditions}
		p.conditions.Now = conditions.Now.Add(elapsed)
		return p.isExpiryDue(&kind, lastMerge)
	}

	require.True(t, isDueAfter(Kind{}, time.Hour))
	require.False(t, isDueAfter(Kind{HasLongExpiry: true}, 4*time.Hour))
	require.True(t, isDueAfter(Kind{HasLongExpiry: true}, 5*time.Hour))
}
