package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThrottleFollowsAcceptedCount(t *testing.T) {
	var limiter throttle
	countAllowed := func(now time.Duration) (count int) {
		for ; count < 1000 && !limiter.shouldRefuse(now); count++ {
			limiter.inFlightCount.Add(1)
		}
		return count
	}
	require.Equal(t, 1000, countAllowed(0))
	for range 920 {
		limiter.observeRefusal(0)
	}
	require.Zero(t, countAllowed(0))
	for range 80 {
		limiter.observeAnswer()
	}
	require.Equal(t, 90, countAllowed(0))
	require.Equal(t, 1000, countAllowed(throttleDuration))
}
