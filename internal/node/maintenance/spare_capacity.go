package maintenance

import (
	"time"

	"github.com/puvela/twinkv/internal/core/env"
)

const (
	// The kernel counts idle time in units of 10 ms, so a shorter usageInterval would be imprecise. Readings that are over
	// maxUsageInterval apart do not describe the present.
	usageInterval    = 200 * time.Millisecond
	maxUsageInterval = 2 * time.Second
	// usageWeight is that of the latest interval in spareCapacity.processorRate.
	usageWeight = 0.5
	// Idle time is spare beyond reservedFraction of the node's processors, and beyond minReservedProcessors. Below that,
	// writes wait for a processor.
	reservedFraction      = 0.15
	minReservedProcessors = 0.35

	// Below minDiskReadRate the page cache serves the node's reads, which then delay no log write.
	minDiskReadRate Rate = 1 << 20
	// logLatencyTickCount is the time constant of spareCapacity.usualLogLatency.
	logLatencyTickCount = 100
	// A tick multiplies the share of the disk by one of these factors. It is steady if a seventh of the ticks have a slow log.
	slowLogFactor  = 0.75
	usualLogFactor = 1.05
)

// spareCapacity measures the rate of background work that cannot be the cause of late writes, because it takes processor
// time that would be idle, and does not slow the log.
type spareCapacity struct {
	// meter is nil if the environment has none. The rate is then zero.
	meter       env.ResourceMeter
	environment env.Environment
	// usedAt is the last step of work with Rates.Spare. The node reads its usage only near such steps.
	usedAt    env.Instant
	usage     env.ResourceUsage
	isReading bool

	processorRate Rate
	isReadingDisk bool
	// usualLogLatency is the moving average of the duration of a log write in the ticks without that work.
	usualLogLatency time.Duration
	// diskReduction is one less the share of processorRate that the disk allows.
	diskReduction float64
}

func (c *spareCapacity) getRate() Rate { return c.processorRate * Rate(1-c.diskReduction) }

// runTick takes the current duration of a log write, and the rise in it that would make a write late.
func (c *spareCapacity) runTick(now env.Instant, logLatency, toleratedRise time.Duration) {
	if c.usedAt == 0 || now.Sub(c.usedAt) > maxUsageInterval {
		c.processorRate, c.diskReduction = 0, 0
		c.usualLogLatency += (logLatency - c.usualLogLatency) / logLatencyTickCount
		return
	}
	factor := usualLogFactor
	if c.isReadingDisk && logLatency > 2*c.usualLogLatency+toleratedRise {
		factor = slowLogFactor
	}
	c.diskReduction = 1 - min(max((1-c.diskReduction)*factor, minShare), 1)
	if c.meter != nil && !c.isReading && now.Sub(c.usage.At) >= usageInterval {
		c.readUsage(now)
	}
}

func (c *spareCapacity) readUsage(now env.Instant) {
	var usage env.ResourceUsage
	var err error
	c.isReading = true
	env.SubmitFunc(c.environment, env.QueueBulk, func() { usage, err = c.meter.ReadResourceUsage() }, func() {
		if err != nil { // With a ProcessorLimit of zero, only the latency of writes paces the work.
			usage = env.ResourceUsage{At: now}
		}
		c.addUsage(usage)
		c.isReading = false
	})
}

func (c *spareCapacity) addUsage(usage env.ResourceUsage) {
	previous := c.usage
	c.usage = usage
	elapsed := usage.At.Sub(previous.At)
	if previous.ProcessorLimit == 0 || usage.ProcessorLimit == 0 || elapsed > maxUsageInterval {
		c.processorRate = 0
		return
	}
	unusedProcessors := usage.ProcessorLimit - (usage.OwnTime-previous.OwnTime).Seconds()/elapsed.Seconds()
	idleProcessors := min((usage.IdleTime-previous.IdleTime).Seconds()/elapsed.Seconds(), unusedProcessors)
	spareProcessors := max(idleProcessors-max(reservedFraction*usage.ProcessorLimit, minReservedProcessors), 0)
	// The work lowers the next reading by what it takes, so it settles at half of what is spare without it.
	c.processorRate += usageWeight * (Rate(spareProcessors)*ProcessorRate - c.processorRate)
	c.isReadingDisk = Rate(float64(usage.DiskReadSize-previous.DiskReadSize)/elapsed.Seconds()) >= minDiskReadRate
}
