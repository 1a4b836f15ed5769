package overload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

// backlogModel is a server behind a queue that follows the Allowance.
type backlogModel struct {
	limiter                                     Limiter
	now                                         env.Instant
	tickInterval                                time.Duration
	isFailingOver                               bool
	waitingCount, refusedCount, maxRunningCount int
	// blockedCount of the running requests never complete.
	blockedCount int
}

// runTicks offers arrivalCount requests in each tick, and completes up to capacity of them.
func (m *backlogModel) runTicks(tickCount, arrivalCount, capacity int) {
	for range tickCount {
		m.now = m.now.Add(m.tickInterval)
		allowance := m.limiter.GetAllowance()
		admittedCount := min(arrivalCount, max(allowance.QueueCount-m.waitingCount, 0))
		m.waitingCount, m.refusedCount = m.waitingCount+admittedCount, m.refusedCount+arrivalCount-admittedCount
		for range min(m.waitingCount, allowance.StartCount) {
			m.limiter.AcceptRequest(0)
			m.waitingCount--
		}
		m.maxRunningCount = max(m.maxRunningCount, m.limiter.GetAcceptedCount())
		for range min(capacity, m.limiter.GetAcceptedCount()-m.blockedCount) {
			m.limiter.CompleteRequest(0, targetQueueDelay)
		}
		m.limiter.ObserveBacklog(m.now, Backlog{WaitingCount: m.waitingCount, HasRefused: admittedCount < arrivalCount})
		m.limiter.UpdateLimit(m.now, m.isFailingOver, false)
	}
}

const lateTickInterval = timing.TickInterval + 2*maxTickDelay

func TestNodeWithLateTicksRunsBoundedWorkUntilItSheds(t *testing.T) {
	m := backlogModel{tickInterval: lateTickInterval}
	m.runTicks(100, 1500, 500)
	require.Less(t, m.maxRunningCount, 2*minWindowSize)
	require.InDelta(t, 100*1000, m.refusedCount, 2*minWindowSize)
	require.Zero(t, m.waitingCount)
}

func TestWindowOpensForRequestsThatDoNotWaitForTheCPU(t *testing.T) {
	for _, m := range []backlogModel{{tickInterval: timing.TickInterval}, {tickInterval: lateTickInterval, isFailingOver: true}} {
		m.runTicks(20, 0, 0)
		m.runTicks(1, 16*minWindowSize, 0)
		m.runTicks(10, 0, 0)
		require.Equal(t, 16*minWindowSize, m.limiter.GetAcceptedCount())
	}
}

// The writes of a shard without a usable secondary voter stay accepted long after the failover has ended.
func TestBlockedRequestsDoNotFillWindow(t *testing.T) {
	for _, hasFailedPeer := range []bool{true, false} {
		m := backlogModel{tickInterval: timing.TickInterval, blockedCount: 2 * minWindowSize}
		m.runTicks(20, 0, 0)
		m.isFailingOver = hasFailedPeer
		m.runTicks(1, m.blockedCount, 0)
		m.runTicks(20, 0, 0)
		m.isFailingOver = false
		m.runTicks(100, 10, 500)
		require.Equal(t, m.blockedCount, m.limiter.GetQueueLength())

		m.tickInterval = lateTickInterval
		for tick := range 200 {
			m.runTicks(1, 10, 500)
			if hasFailedPeer || time.Duration(tick)*lateTickInterval > 2*rampTime {
				require.Zero(t, m.waitingCount, "hasFailedPeer=%t tick=%d", hasFailedPeer, tick)
			}
		}
		require.Zero(t, m.refusedCount)

		// The window has its usual size again once they have completed.
		m.blockedCount = 0
		m.runTicks(20, 0, 500)
		m.maxRunningCount = 0
		m.runTicks(100, 1500, 500)
		require.Less(t, m.maxRunningCount, 2*minWindowSize)
	}
}
