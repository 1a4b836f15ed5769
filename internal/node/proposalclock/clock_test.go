package proposalclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/env"
)

func TestProposalClockStepsForwardOncePerWindow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var clock Clock
		now, wallTime := env.Instant(time.Hour), time.Unix(1_800_000_000, 0)
		previous, stepCount := clock.GetTimestamp(now, wallTime), 0
		for _, step := range rapid.SliceOfN(rapid.Int64Range(-100_000, 100_000), 1, 500).Draw(t, "stepMilliseconds") {
			now, wallTime = now.Add(time.Second), wallTime.Add(time.Second+time.Duration(step)*time.Millisecond)
			timestamp := clock.GetTimestamp(now, wallTime)
			if timestamp > previous+1 {
				stepCount++
			}
			previous = timestamp
		}
		require.LessOrEqual(t, stepCount, 1)

		now, wallTime = now.Add(forwardStepInterval), wallTime.Add(forwardStepInterval)
		require.InDelta(t, wallTime.Unix(), clock.GetTimestamp(now, wallTime), 1, "the clock converges to a stable wall clock")
	})
}
