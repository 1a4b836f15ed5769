package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/node/maintenance"
	"github.com/puvela/twinkv/internal/protocol/budget"
)

// TestControlTrafficStaysWithinItsShare has every leader both wait for an answer and try to take a step in every tick.
func TestControlTrafficStaysWithinItsShare(t *testing.T) {
	const tickCount, retrySize = int(time.Second / timing.TickInterval), 50
	rapid.Check(t, func(t *rapid.T) {
		rate := rapid.Float64Range(32<<10, 1e8).Draw(t, "rate")
		leaderCount := rapid.IntRange(1, 10_000).Draw(t, "leaderCount")
		control, now, stepSize := makeControlTraffic(&maintenance.Scheduler{}), env.Instant(time.Second), 0.0
		for range tickCount {
			control.startTick(budget.ControlRate(rate))
			for range leaderCount {
				control.waitingCount++
				if control.reserveStep(now, budget.MembershipStepSize) {
					stepSize += budget.MembershipStepSize
				}
			}
			now = now.Add(timing.TickInterval)
		}
		expectedSize := min(rate*0.4, float64(tickCount*leaderCount*budget.MembershipStepSize))
		require.InDelta(t, expectedSize, stepSize, budget.MembershipStepSize+rate/1000)
		require.InEpsilon(t, rate*0.2, float64(leaderCount*retrySize)/control.retryInterval.Seconds(), 0.01)
	})
}
