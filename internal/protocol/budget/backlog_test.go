package budget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/env"
)

func TestBacklogTrend(t *testing.T) {
	var trend BacklogTrend
	var now env.Instant
	addSample := func(size int64) {
		now = now.Add(500 * time.Millisecond)
		trend.AddSample(now, size)
	}
	addSample(100)
	addSample(1000)
	addSample(900)
	_, isKnown := trend.ComputeNetRate()
	require.False(t, isKnown, "the peak is less than a second old")
	addSample(800)
	rate, _ := trend.ComputeNetRate()
	require.Equal(t, 200.0, rate)
	require.False(t, trend.IsOutpaced())
	for range backlogSampleCount {
		addSample(800)
	}
	require.True(t, trend.IsOutpaced())
	addSample(0)
	require.False(t, trend.IsOutpaced())
}

// Replicas that join one after another keep the total at a level around which it fluctuates.
func TestFluctuatingBacklogPredictsNoEarlyFinish(t *testing.T) {
	var trend BacklogTrend
	for index := range 4 * backlogSampleCount {
		size := int64(1000 - 100*(index%7) + index/7)
		trend.AddSample(env.Instant(time.Duration(index)*250*time.Millisecond), size)
		if rate, _ := trend.ComputeNetRate(); index >= backlogSampleCount {
			require.Less(t, rate*20, float64(size), "index=%d: expected no finish within 20 s", index)
		}
	}
}
