package liveness

import (
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

const (
	// A process that is starved of CPU would mistake that for a failure, and elections would add to its load.
	// So the timeouts grow by starvationFactor times its recent scheduling delay beyond starvationMargin.
	starvationFactor = 4
	starvationMargin = 25 * time.Millisecond
	// starvationDecayTicks is the time constant with which the extension ends.
	starvationDecayTicks = 40
)

// Pause is an interval in which this process did not run. The zero value is no pause.
type Pause struct {
	duration time.Duration
	endedAt  env.Instant
}

// ShiftInstant moves start, the beginning of a timeout, so that the pause does not count towards that timeout.
// A zero start is unset, and stays zero.
func (p Pause) ShiftInstant(start env.Instant) env.Instant {
	if start == 0 || p.duration == 0 {
		return start
	}
	return min(start.Add(p.duration), p.endedAt)
}

// SchedulingMonitor measures how late the ticks of this process run.
type SchedulingMonitor struct{ extension time.Duration }

// ObserveTick notes a tick that runs at now, delay after it was due. A delay longer than a heartbeat interval
// is a Pause.
func (m *SchedulingMonitor) ObserveTick(now env.Instant, delay time.Duration) Pause {
	extension := min(starvationFactor*(delay-starvationMargin), timing.MaxTimeoutExtension)
	m.extension = max(m.extension-m.extension/starvationDecayTicks, extension)
	if delay <= timing.HeartbeatInterval {
		return Pause{}
	}
	return Pause{duration: delay, endedAt: now}
}

// GetTimeoutExtension returns the time to add to failure timeouts, in this process and in its peers.
func (m *SchedulingMonitor) GetTimeoutExtension() time.Duration { return m.extension }

// IsStarved reports whether the extension is near its maximum.
func (m *SchedulingMonitor) IsStarved() bool { return m.extension > timing.MaxTimeoutExtension*3/4 }
