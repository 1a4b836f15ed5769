package overload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

// linkModel is a node whose writes use 70% of a link, with the queue in front of its Limiter.
type linkModel struct {
	limiter                    Limiter
	now                        env.Instant
	acceptedTimes              []env.Instant
	waitingCount, refusedCount int
}

func (m *linkModel) runFor(duration time.Duration, capacityPerTick int) {
	const requestSize, arrivalsPerTick = 4000, 35
	for deadline := m.now.Add(duration); m.now < deadline; {
		m.now = m.now.Add(timing.TickInterval)
		for count := 0; count < capacityPerTick && len(m.acceptedTimes) > 0; count++ {
			m.limiter.CompleteRequest(requestSize, m.now.Sub(m.acceptedTimes[0]))
			m.acceptedTimes = m.acceptedTimes[1:]
		}
		allowance := m.limiter.GetAllowance()
		for range arrivalsPerTick {
			if m.waitingCount >= allowance.QueueCount || m.waitingCount*requestSize >= allowance.QueueSize {
				m.refusedCount++
			} else {
				m.waitingCount++
			}
		}
		for count := 0; m.waitingCount > 0 && count < allowance.StartCount && count*requestSize < allowance.StartSize; count++ {
			m.limiter.AcceptRequest(requestSize)
			m.acceptedTimes, m.waitingCount = append(m.acceptedTimes, m.now), m.waitingCount-1
		}
		m.limiter.ObserveBacklog(m.now, Backlog{WaitingCount: m.waitingCount})
		m.limiter.UpdateLimit(m.now, capacityPerTick == 0, false)
	}
}

const linkCapacityPerTick = 50

// runDrop returns when the backlog has ended. For 2 s after the drop, other leaders get a part of this node's share of the link.
func (m *linkModel) runDrop() {
	m.runFor(3*time.Second, 0)
	m.runFor(2*time.Second, linkCapacityPerTick*3/5)
	for m.waitingCount > 0 || m.now.Sub(m.acceptedTimes[0]) > loadWindow {
		m.runFor(timing.TickInterval, linkCapacityPerTick)
	}
}

// countRefusalsOfTwoDrops starts the second drop pause after the end of the first one's backlog.
func countRefusalsOfTwoDrops(t *testing.T, pause time.Duration) int {
	var m linkModel
	m.runFor(10*time.Second, linkCapacityPerTick)
	m.runDrop()
	require.Zero(t, m.refusedCount)
	m.runFor(pause, linkCapacityPerTick)
	m.runDrop()
	return m.refusedCount
}

func TestSeparateDropsOfBusyLinkRefuseNoWrite(t *testing.T) {
	require.Zero(t, countRefusalsOfTwoDrops(t, timing.CongestedAfter))
}

// The backlog of the first drop counts as saturation, so the second does not suspend the byte window.
func TestKnownIssueDropSoonAfterBacklogRefusesWrites(t *testing.T) {
	refusedCount := countRefusalsOfTwoDrops(t, time.Second)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Zero(t, refusedCount) })
}
