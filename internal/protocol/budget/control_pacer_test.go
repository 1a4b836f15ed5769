package budget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// TestControlTrafficStaysWithinItsShare has every leader both wait for an answer and try to take a step in every tick.
func TestControlTrafficStaysWithinItsShare(t *testing.T) {
	const tickInterval, tickCount = 50 * time.Millisecond, 20
	rapid.Check(t, func(t *rapid.T) {
		rate := rapid.Float64Range(minControlRate, 1e8).Draw(t, "rate")
		leaderCount := rapid.IntRange(1, 10_000).Draw(t, "leaderCount")
		var pacer ControlPacer
		var stepSize float64
		var retryInterval time.Duration
		for range tickCount {
			pacer.StartTick(rate, tickInterval)
			for range leaderCount {
				pacer.AddWaitingLeaders(1)
				retryInterval = pacer.GetRetryInterval()
				if pacer.TryReserve(MembershipStepSize) {
					stepSize += MembershipStepSize
				}
			}
		}
		expectedSize := min(rate*stepShare, float64(tickCount*leaderCount*MembershipStepSize))
		require.InDelta(t, expectedSize, stepSize, MembershipStepSize)
		require.InEpsilon(t, rate*retryShare, float64(leaderCount*retrySize)/retryInterval.Seconds(), 0.01)
	})
}
