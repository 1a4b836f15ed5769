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

	// A write is late above maxLatencyRatio times the baseline, and at least minLatencyRise above it.
	maxLatencyRatio = 1.2
	minLatencyRise  = time.Millisecond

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
	// limit is the latency above which a write is late, or zero without a baseline.
	limit time.Duration
	// writeCount and lateCount cover the current tick.
	writeCount, lateCount int
	// reduction is one less the share.
	reduction float64
}

func (m *latencyMonitor) getShare() float64 { return 1 - m.reduction }

func (m *latencyMonitor) addSample(latency time.Duration) {
	if m.window == nil {
		m.window = hdrhistogram.New(1, maxTrackedLatency.Microseconds(), 1)
	}
	_ = m.window.RecordValue(min(latency, maxTrackedLatency).Microseconds()) // It fails only above the maximum.
	m.writeCount++
	if m.limit > 0 && latency > m.limit {
		m.lateCount++
	}
}

func (m *latencyMonitor) finishTick(now env.Instant, isSync bool) {
	lateFraction := float64(m.lateCount) / float64(max(m.writeCount, 1))
	factor := max(math.Exp(shareGain*(targetLateFraction-lateFraction)), minShareFactor)
	m.reduction = 1 - min(max(m.getShare()*factor, minShare), 1)
	m.writeCount, m.lateCount = 0, 0
	if m.window != nil && m.window.TotalCount() >= minWindowWriteCount && now.Sub(m.windowStart) >= windowDuration {
		if isSync || len(m.percentiles) < minWindowCount {
			m.extendBaseline(time.Duration(m.window.ValueAtQuantile(100*(1-targetLateFraction))) * time.Microsecond)
		}
		m.window.Reset()
		m.windowStart = now
	}
}

func (m *latencyMonitor) extendBaseline(percentile time.Duration) {
	m.percentiles = append(m.percentiles[max(len(m.percentiles)+1-maxWindowCount, 0):], percentile)
	if len(m.percentiles) >= minWindowCount {
		baseline := slices.Sorted(slices.Values(m.percentiles))[len(m.percentiles)/2]
		m.limit = max(time.Duration(float64(baseline)*maxLatencyRatio), baseline+minLatencyRise)
	}
}
