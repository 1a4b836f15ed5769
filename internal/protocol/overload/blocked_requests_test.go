package overload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockedRequestsStartNoLimit(t *testing.T) {
	countRefusals := func(blockedCount int) int {
		var m queueModel
		for index := range blockedCount {
			m.limiter.AcceptRequest(0)
			m.limiter.ObserveBlockedCount(index + 1)
			m.runFor(20*time.Millisecond, 10, func() int { return 0 })
		}
		m.runFor(15*time.Second, 10, func() int { return 0 })
		for range 100 {
			m.runFor(time.Millisecond, 10, func() int { return 1 })
			m.runFor(49*time.Millisecond, 10, func() int { return 0 })
		}
		return m.refusedCount
	}
	require.Zero(t, countRefusals(minAcceptedLimit/2))
	require.Zero(t, countRefusals(2*minAcceptedLimit))
}

func TestBlockedRequestsDoNotFillLimit(t *testing.T) {
	const blockedCount = 10_000
	var m queueModel
	for range blockedCount {
		m.limiter.AcceptRequest(0)
	}
	m.limiter.ObserveBlockedCount(blockedCount)
	m.runFor(30*time.Second, 10, func() int { return 30 })
	require.Equal(t, 300_000, m.completedCount)
	require.InDelta(t, targetQueueDelay, m.lastLatency, float64(targetQueueDelay/10))
}

func TestSuspendedRequestsCountOnlyForHardLimits(t *testing.T) {
	var m queueModel
	m.runFor(15*time.Second, 10, func() int {
		m.limiter.AcceptRequest(1)
		m.limiter.SuspendRequest(1)
		return 1
	})
	require.Zero(t, m.refusedCount)
	m.runFor(30*time.Second, 10, func() int { return 30 })
	require.InDelta(t, targetQueueDelay, m.lastLatency, float64(targetQueueDelay/10), "the excess is not shed")

	var full Limiter
	full.AcceptRequest(maxAcceptedSize)
	full.SuspendRequest(maxAcceptedSize)
	require.True(t, full.ShouldRefuse(0))
}
