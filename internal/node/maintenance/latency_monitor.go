package maintenance

import (
	"math"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/puvela/twinkv/internal/core/env"
)

const (
	// The baseline is the median of the p99 of the last maxWindowCount windows in sync mode. A window lasts at least
	// windowDuration, and has at least minWindowWriteCount writes. The first minWindowCount count in any mode.
	windowDuration      = time.Second
	minWindowWriteCount = 100
	minWindowCount      = 5
	maxWindowCount      = 60
	maxTrackedLatency   = time.Minute

	// For optional rates, a write is late above maxPunctualRatio times the baseline, and at least minLatencyRise above it.
	// maxTolerableRatio leaves a margin to the promise that a catch-up does not double the latency.
	maxPunctualRatio  = 1.2
	maxTolerableRatio = 1.6
	minLatencyRise    = time.Millisecond

	// Each tick multiplies the share by exp(shareGain * (targetLateFraction - late fraction)), and by at least
	// minShareFactor. The share is therefore steady where the p99 equals the limit, and doubles in 14 punctual ticks.
	targetLateFraction = 0.01
	shareGain          = 5
	minShareFactor     = 0.5
	minShare           = 1.0 / 64
)

// latencyMonitor derives the share of their optional rates that pacers get from the latency of writes.
type latencyMonitor struct {
	// window has the microseconds of the writes since windowStart. It is nil before the first write.
	window      *hdrhistogram.Histogram
	windowStart env.Instant
	// percentiles has the p99 of each window of the baseline, oldest first.
	percentiles []time.Duration
	baseline    time.Duration
	// writeCount covers the current tick.
	writeCount          int
	punctual, tolerable shareController
}

// shareController steers a share so that the p99 of writes stays below limit.
type shareController struct {
	// limit is the latency above which a write is late, or zero without a baseline.
	limit time.Duration
	// lateCount covers the current tick.
	lateCount int
	// reduction is one less the share.
	reduction float64
}

func (c *shareController) getShare() float64 { return 1 - c.reduction }

func (c *shareController) setLimit(baseline time.Duration, ratio float64) {
	c.limit = max(time.Duration(float64(baseline)*ratio), baseline+minLatencyRise)
}

func (c *shareController) addSample(latency time.Duration) {
	if c.limit > 0 && latency > c.limit {
		c.lateCount++
	}
}

func (c *shareController) finishTick(writeCount int) {
	lateFraction := float64(c.lateCount) / float64(max(writeCount, 1))
	factor := max(math.Exp(shareGain*(targetLateFraction-lateFraction)), minShareFactor)
	c.reduction, c.lateCount = 1-min(max(c.getShare()*factor, minShare), 1), 0
}

func (m *latencyMonitor) addSample(latency time.Duration) {
	if m.window == nil {
		m.window = hdrhistogram.New(1, maxTrackedLatency.Microseconds(), 1)
	}
	_ = m.window.RecordValue(min(latency, maxTrackedLatency).Microseconds()) // It fails only above the maximum.
	m.writeCount++
	m.punctual.addSample(latency)
	m.tolerable.addSample(latency)
}

func (m *latencyMonitor) finishTick(now env.Instant, isSync bool) {
	m.punctual.finishTick(m.writeCount)
	m.tolerable.finishTick(m.writeCount)
	m.writeCount = 0
	if m.window != nil && m.window.TotalCount() >= minWindowWriteCount && now.Sub(m.windowStart) >= windowDuration {
		if isSync || len(m.percentiles) < minWindowCount {
			m.extendBaseline(time.Duration(m.window.ValueAtQuantile(100*(1-targetLateFraction))) * time.Microsecond)
		}
		m.window.Reset()
		m.windowStart = now
	}
}

// getPunctualRise returns the time by which a write may exceed the baseline without being late.
func (m *latencyMonitor) getPunctualRise() time.Duration {
	return max(m.punctual.limit-m.baseline, minLatencyRise)
}

func (m *latencyMonitor) extendBaseline(percentile time.Duration) {
	m.percentiles = append(m.percentiles[max(len(m.percentiles)+1-maxWindowCount, 0):], percentile)
	if len(m.percentiles) >= minWindowCount {
		m.baseline = slices.Sorted(slices.Values(m.percentiles))[len(m.percentiles)/2]
		m.punctual.setLimit(m.baseline, maxPunctualRatio)
		m.tolerable.setLimit(m.baseline, maxTolerableRatio)
	}
}
