package budget

import (
	"math"
	"slices"
	"time"
)

const (
	// The baseline is the last baselineCount samples of steady sync. The current latency is the median
	// of the last recentCount samples of catch-up, which ignores a single slow second.
	baselineCount = 240
	recentCount   = 12
	// minWriteRate is the load below which a 99th percentile means too little.
	minWriteRate = 100
	// Latency is raised if it is above maxLatencyRatio times the baseline's upper quartile, and at least
	// minLatencyRise above it. The quartile allows for the variation that steady sync has anyway.
	maxLatencyRatio = 1.3
	minLatencyRise  = time.Millisecond
	// Each second multiplies the factor by the latency limit over the latency, within these bounds.
	fastestDecrease, slowestDecrease = 0.5, 0.85
	slowestIncrease, fastestIncrease = 1.05, 1.25
	// The factor stays above minPeakShare of the highest utilization, or of minPeakUtilization, because the
	// cause may be elsewhere and the secondary site is not current until catch-up ends.
	minPeakShare       = 0.3
	minPeakUtilization = 0.02
	// Latency that remains after floorSampleCount samples at the lowest factor has a cause other than the
	// rate. It then replaces the baseline, so that catch-up is not prolonged for no gain.
	floorSampleCount = 2 * recentCount
)

// LatencySample describes the cluster's writes in the last second.
type LatencySample struct {
	P99       time.Duration
	WriteRate float64
	// Utilization is the cross-site catch-up rate as a share of the spare rate.
	Utilization float64
	// IsSteady is set in sync mode while no replica catches up, and IsCrossing while one does so across the link.
	IsSteady, IsCrossing bool
	// IsOutpaced means that the backlog does not shrink. Latency then does not lower the factor.
	IsOutpaced bool
}

// Throttle lowers the catch-up rate while foreground latency is above that of steady sync. The zero
// value has no baseline, and lowers nothing until it has seen steady sync.
type Throttle struct {
	baseline, recent []time.Duration
	// reduction is one less the factor.
	reduction       float64
	peakUtilization float64
	// floorCount counts consecutive samples at the lowest factor. floorLatency is the lowest latency since
	// that count last reached floorSampleCount.
	floorCount   int
	floorLatency time.Duration
}

// GetFactor returns the share of the spare rate that catch-up may use.
func (t *Throttle) GetFactor() float64 { return 1 - t.reduction }

// Observe takes the next sample, interval after the previous one.
func (t *Throttle) Observe(sample LatencySample, interval time.Duration) {
	hasLoad := sample.WriteRate >= minWriteRate
	if !sample.IsCrossing || !hasLoad {
		*t = Throttle{baseline: t.baseline, peakUtilization: minPeakUtilization}
		if hasLoad && sample.IsSteady {
			t.baseline = appendBounded(t.baseline, sample.P99, baselineCount)
		}
		return
	}
	t.recent = appendBounded(t.recent, sample.P99, recentCount)
	t.peakUtilization = min(max(t.peakUtilization, sample.Utilization), 1)
	if len(t.baseline) < recentCount || len(t.recent) < recentCount {
		return
	}
	latency, factor := computeQuantile(t.recent, 0.5), t.GetFactor()
	t.floorLatency = min(t.floorLatency, latency)
	if t.floorCount >= floorSampleCount {
		t.floorLatency = latency
	}
	baseline := max(computeQuantile(t.baseline, 0.75), t.floorLatency)
	limit := max(time.Duration(float64(baseline)*maxLatencyRatio), baseline+minLatencyRise)
	headroom := float64(limit) / float64(max(latency, 1))
	changePerSecond := min(max(headroom, slowestIncrease), fastestIncrease)
	if headroom < 1 && !sample.IsOutpaced {
		// If the nodes are slower than the link, a factor above their utilization would lower nothing.
		factor = min(factor, sample.Utilization)
		changePerSecond = min(max(headroom, fastestDecrease), slowestDecrease)
	}
	factor *= math.Pow(changePerSecond, interval.Seconds())
	floor := t.peakUtilization * minPeakShare
	t.floorCount++
	if factor > floor {
		t.floorCount = 0
	}
	t.reduction = 1 - min(max(factor, floor), 1)
}

func appendBounded(samples []time.Duration, sample time.Duration, maxCount int) []time.Duration {
	return append(samples[max(0, len(samples)+1-maxCount):], sample)
}

func computeQuantile(samples []time.Duration, quantile float64) time.Duration {
	return slices.Sorted(slices.Values(samples))[int(quantile*float64(len(samples)))]
}
