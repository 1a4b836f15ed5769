package daemon

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/overload"
)

// linkModel is a first-in, first-out link behind a requestQueue and its Limiter, in steps of one millisecond.
type linkModel struct {
	queue                        *requestQueue
	limiter                      overload.Limiter
	write                        []byte
	now                          env.Instant
	startTimes                   []env.Instant
	offeredSize, sentSize        int
	completedCount, refusedCount int
	maxLatency                   time.Duration
	isFailingOver                bool
}

// runFor takes both rates in bytes per second.
func (m *linkModel) runFor(duration time.Duration, offeredRate, linkRate int) {
	size := len(m.write)
	for end := m.now.Add(duration); m.now < end; m.now = m.now.Add(time.Millisecond) {
		for m.offeredSize += offeredRate / 1000; m.offeredSize >= size; m.offeredSize -= size {
			refused, _ := m.queue.addRequests([]command.Request{{Command: m.write}})
			m.refusedCount += len(refused)
		}
		started, _ := m.queue.takeRequests(nil)
		for range started {
			m.limiter.AcceptRequest(size)
			m.startTimes = append(m.startTimes, m.now)
		}
		for m.sentSize = min(m.sentSize+linkRate/1000, len(m.startTimes)*size); m.sentSize >= size; m.sentSize -= size {
			latency := m.now.Sub(m.startTimes[0])
			m.limiter.CompleteRequest(size, latency)
			m.startTimes, m.maxLatency, m.completedCount = m.startTimes[1:], max(m.maxLatency, latency), m.completedCount+1
		}
		m.limiter.UpdateLimit(m.now, m.isFailingOver, false)
		backlog, _, _ := m.queue.setAllowances(m.limiter.GetAllowance(), overload.Unlimited)
		m.limiter.ObserveBacklog(m.now, backlog)
	}
}

func TestLargeWritesDoNotCongestSaturatedLink(t *testing.T) {
	const linkRate = 2_000_000
	for _, size := range []int{4000, 100_000, 1_000_000} {
		for _, loadFactor := range []int{2, 10} {
			m := linkModel{queue: newRequestQueue(), write: make([]byte, size)}
			m.runFor(30*time.Second, loadFactor*linkRate, linkRate)
			require.Less(t, m.maxLatency, timing.CongestedAfter*2/3, "size=%d loadFactor=%d", size, loadFactor)
			require.InEpsilon(t, 30*linkRate, m.completedCount*size, 0.05, "size=%d loadFactor=%d", size, loadFactor)
			require.LessOrEqual(t, m.queue.writes.size, 3*linkRate, "size=%d loadFactor=%d", size, loadFactor)
		}
	}
}

func TestLargeWritesOfStallAreNotRefused(t *testing.T) {
	const offeredRate = 5_000_000
	for _, failoverDuration := range []time.Duration{0, 4 * time.Second} {
		m := linkModel{queue: newRequestQueue(), write: make([]byte, 100_000)}
		m.runFor(5*time.Second, offeredRate, 2*offeredRate)
		m.runFor(1500*time.Millisecond, offeredRate, 0)
		m.isFailingOver = true
		m.runFor(failoverDuration, offeredRate, 0)
		m.isFailingOver = false
		m.runFor(10*time.Second, offeredRate, 2*offeredRate)
		require.Zero(t, m.refusedCount)
		require.Zero(t, m.queue.writes.size)
	}
}

func TestLargeWritesBehindBacklogOfOutageAreNotRefused(t *testing.T) {
	const offeredRate, linkRate = 5_000_000, 6_000_000
	m := linkModel{queue: newRequestQueue(), write: make([]byte, 100_000)}
	m.runFor(5*time.Second, offeredRate, linkRate)
	m.runFor(300*time.Millisecond, offeredRate, 0)
	m.isFailingOver = true
	m.runFor(2700*time.Millisecond, offeredRate, 0)
	m.isFailingOver = false
	m.runFor(2*time.Second, offeredRate, linkRate/3) // The backlogs of other nodes use the rest.
	m.runFor(30*time.Second, offeredRate, linkRate)
	require.Zero(t, m.refusedCount)
	require.Zero(t, m.queue.writes.size)
}

// Writes of 700 bytes reach the limit on the count of requests too.
func TestWritesBehindSuspectedPeerAreRefusedOnlyAfterSuspicion(t *testing.T) {
	const offeredRate = 1_400_000
	for _, size := range []int{700, 100_000} {
		m := linkModel{queue: newRequestQueue(), write: make([]byte, size)}
		m.runFor(5*time.Second, offeredRate, 10*offeredRate)
		m.limiter.ObserveSuspicion(true)
		m.runFor(3*time.Second, offeredRate, offeredRate/4)
		m.limiter.ObserveSuspicion(false)
		require.Zero(t, m.refusedCount, "size=%d", size)
		m.runFor(500*time.Millisecond, offeredRate, offeredRate/4)
		require.Positive(t, m.refusedCount, "size=%d", size)
	}
}
