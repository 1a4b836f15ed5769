package node

import (
	"time"

	"github.com/puvela/twinkv/internal/core/env"
)

const stealReadingInterval = time.Second

// stealMeter measures the fraction of the time of this node's processors that a hypervisor withholds.
type stealMeter struct {
	usage     env.ResourceUsage
	isReading bool
	// shares are those of the last two intervals between readings.
	shares [2]float64
}

// getShare ignores a single interval, so that one pause of the machine has no effect.
func (m *stealMeter) getShare() float64 { return min(m.shares[0], m.shares[1]) }

// runTick starts a reading if one is due, and environment is an env.ResourceMeter.
func (m *stealMeter) runTick(now env.Instant, environment env.Environment) {
	meter, isMeter := environment.(env.ResourceMeter)
	if !isMeter || m.isReading || now.Sub(m.usage.At) < stealReadingInterval {
		return
	}
	m.isReading = true
	var usage env.ResourceUsage
	var err error
	env.SubmitFunc(environment, env.QueueBulk, func() { usage, err = meter.ReadResourceUsage() }, func() {
		if err != nil {
			usage = env.ResourceUsage{At: now}
		}
		m.addUsage(usage)
		m.isReading = false
	})
}

// addUsage takes a ProcessorLimit of zero for a failed reading.
func (m *stealMeter) addUsage(usage env.ResourceUsage) {
	share := 0.0
	if m.usage.ProcessorLimit > 0 && usage.ProcessorLimit > 0 {
		share = min(max((usage.MeanStealTime-m.usage.MeanStealTime).Seconds()/usage.At.Sub(m.usage.At).Seconds(), 0), 1)
	}
	m.usage, m.shares = usage, [2]float64{m.shares[1], share}
}
