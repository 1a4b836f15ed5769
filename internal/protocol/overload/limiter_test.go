package overload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

// queueModel is a first-in, first-out server behind a Limiter, in steps of one millisecond.
type queueModel struct {
	limiter        Limiter
	now            env.Instant
	acceptedTimes  []env.Instant
	completedCount int
	refusedCount   int
	lastLatency    time.Duration
	isStarved      bool
}

// runFor offers countArrivals() requests in each step, and completes up to capacity of them. A capacity
// of zero stands for a failed link.
func (m *queueModel) runFor(duration time.Duration, capacity int, countArrivals func() int) {
	for end := m.now.Add(duration); m.now < end; m.now = m.now.Add(time.Millisecond) {
		for range countArrivals() {
			if m.limiter.ShouldRefuse(m.now) {
				m.refusedCount++
			} else {
				m.limiter.AcceptRequest(0)
				m.acceptedTimes = append(m.acceptedTimes, m.now)
			}
		}
		for range min(capacity, len(m.acceptedTimes)) {
			m.lastLatency, m.acceptedTimes = m.now.Sub(m.acceptedTimes[0]), m.acceptedTimes[1:]
			m.limiter.CompleteRequest(0, m.lastLatency)
			m.completedCount++
		}
		m.limiter.UpdateLimit(m.now, capacity == 0, m.isStarved)
	}
}

func TestLimiterShedsOnlyTheExcess(t *testing.T) {
	for _, arrivalCount := range []int{11, 30} {
		var m queueModel
		m.runFor(30*time.Second, 10, func() int { return arrivalCount })
		require.Equal(t, 300_000, m.completedCount)
		require.InDelta(t, targetQueueDelay, m.lastLatency, float64(targetQueueDelay/10))
		m.runFor(2*time.Second, 10, func() int { return 5 })
		require.Zero(t, m.limiter.limit)
	}
}

func TestLimiterKeepsBacklogOfStall(t *testing.T) {
	var m queueModel
	m.runFor(4*time.Second, 0, func() int { return 8 })
	m.runFor(20*time.Second, 10, func() int { return 8 })
	require.Zero(t, m.refusedCount)
	require.Empty(t, m.acceptedTimes)
}

// The peers return one after the other, and each first gets a probe for every shard.
func TestLimiterKeepsBacklogWhileReplicationResumes(t *testing.T) {
	for _, arrivalCount := range []int{8, 30} {
		var m queueModel
		m.runFor(10*time.Second, 20, func() int { return 8 })
		m.runFor(3*time.Second, 0, func() int { return 8 })
		m.runFor(2500*time.Millisecond, 1, func() int { return 8 })
		m.runFor(10*time.Second, 20, func() int { return arrivalCount })
		require.Equal(t, arrivalCount > 20, m.refusedCount > 0, "arrivalCount=%d", arrivalCount)
	}
}

func TestLimitEndsWhileNothingCompletes(t *testing.T) {
	var m queueModel
	m.runFor(5*time.Second, 10, func() int { return 30 })
	require.Positive(t, m.limiter.limit)
	m.runFor(relaxAfter+2*loadWindow, 0, func() int { return 1 })
	require.Zero(t, m.limiter.limit)
}

func TestLimiterKeepsQueueOfClosedLoop(t *testing.T) {
	var m queueModel
	m.runFor(20*time.Second, 10, func() int { return 10_000 - len(m.acceptedTimes) })
	require.Zero(t, m.refusedCount)
}

func TestLimiterKeepsClosedLoopThatStartsGradually(t *testing.T) {
	var m queueModel
	m.runFor(time.Second, 20, func() int { return 0 })
	m.runFor(5*time.Second, 20, func() int { return min(100, 14_000-len(m.acceptedTimes)) })
	require.Zero(t, m.refusedCount)
}

// startSlowClosedLoop fills a window of 8,000 requests in 800 ms, during which none completes.
func (m *queueModel) startSlowClosedLoop() {
	countArrivals := func() int { return min(10, 8000-len(m.acceptedTimes)) }
	m.runFor(800*time.Millisecond, 0, countArrivals)
	m.runFor(5*time.Second, 10, countArrivals)
}

func TestStarvedLimiterKeepsClosedLoopWithLateFirstBatch(t *testing.T) {
	m := queueModel{isStarved: true}
	for range 2 { // The second loop finds the capacity known.
		m.runFor(10*time.Second, 10, func() int { return 0 })
		m.startSlowClosedLoop()
		require.Zero(t, m.refusedCount)
	}
}

func TestLimiterShedsSoonerOnceCapacityIsKnown(t *testing.T) {
	var m queueModel
	for _, maxDelay := range []time.Duration{1500 * time.Millisecond, 800 * time.Millisecond} {
		m.runFor(10*time.Second, 10, func() int { return 0 })
		require.False(t, m.limiter.IsShedding())
		m.runFor(maxDelay, 10, func() int { return 30 })
		require.True(t, m.limiter.IsShedding(), maxDelay)
		m.runFor(5*time.Second, 10, func() int { return 30 })
	}
}

func TestRecordedRefusalsKeepTheLimit(t *testing.T) {
	var m queueModel
	recordRefusal := func() { m.limiter.ObserveBacklog(m.now, Backlog{HasRefused: true}) }
	m.runFor(5*time.Second, 10, func() int { recordRefusal(); return 5 })
	require.Equal(t, NoLimit, m.limiter.GetAllowance().QueueCount, "a recorded refusal starts no limit")
	m.runFor(5*time.Second, 10, func() int { return 30 })
	m.refusedCount, m.completedCount = 0, 0
	m.runFor(5*relaxAfter, 10, func() int { recordRefusal(); return min(30, m.limiter.GetAllowance().QueueCount) })
	require.Zero(t, m.refusedCount)
	require.Equal(t, 50_000, m.completedCount)
	require.InDelta(t, targetQueueDelay, m.lastLatency, float64(targetQueueDelay/10))
}

// The capacity falls to a third of the arrivals. A handover that succeeds empties the queue within timing.SlowHandoverTimeout.
func TestHandoverPostponesShedding(t *testing.T) {
	var m queueModel
	countArrivals := func() int { return 9 }
	m.runFor(5*time.Second, 10, countArrivals)
	require.False(t, m.limiter.HasBacklog())
	m.runFor(500*time.Millisecond, 3, countArrivals)
	require.True(t, m.limiter.HasBacklog())
	m.limiter.BeginHandover(m.now)
	require.True(t, m.limiter.IsHandingOver(m.now))
	m.runFor(timing.SlowHandoverTimeout, 3, countArrivals)
	require.Zero(t, m.refusedCount)
	m.runFor(3*time.Second, 3, countArrivals)
	require.False(t, m.limiter.IsHandingOver(m.now))
	require.Positive(t, m.refusedCount)
}
