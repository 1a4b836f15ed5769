package budget

import (
	"cmp"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
)

// backlogSampleCount is the window of a BacklogTrend.
const backlogSampleCount = 40

// BacklogTrend holds the latest totals of the bytes that catch-up still has to copy.
type BacklogTrend struct{ samples []backlogSample }

type backlogSample struct {
	instant env.Instant
	size    int64
}

// AddSample records the total at now. An empty backlog restarts the window.
func (t *BacklogTrend) AddSample(now env.Instant, size int64) {
	if size == 0 {
		t.samples = nil
	}
	t.samples = append(t.samples[max(0, len(t.samples)+1-backlogSampleCount):], backlogSample{instant: now, size: size})
}

// IsOutpaced reports whether new writes arrive as fast as they are copied. It compares with the peak of the
// window's first half, because the total rises while replicas discover their backlog.
func (t *BacklogTrend) IsOutpaced() bool {
	if len(t.samples) < backlogSampleCount {
		return false
	}
	return findPeak(t.samples[:backlogSampleCount/2]).size <= t.samples[backlogSampleCount-1].size
}

// ComputeNetRate returns the bytes per second by which the backlog has decreased since its peak, which allows for
// new writes, or the trend of a full window if that is lower. A backlog that only fluctuates is always below its peak. The
// rate is zero without samples, and unknown until a second after the peak.
func (t *BacklogTrend) ComputeNetRate() (rate float64, isKnown bool) {
	if len(t.samples) == 0 {
		return 0, true
	}
	peak, last := findPeak(t.samples), t.samples[len(t.samples)-1]
	elapsed := last.instant.Sub(peak.instant)
	if elapsed < time.Second {
		return 0, false
	}
	rate = float64(peak.size-last.size) / elapsed.Seconds()
	if len(t.samples) == backlogSampleCount {
		rate = min(rate, max(t.computeMedianRate(), 0))
	}
	return rate, true
}

// computeMedianRate returns the median of the rates of decrease between any two samples (the Theil-Sen estimator). The
// rise at the start of a catch-up does not distort it. It requires two samples with different instants.
func (t *BacklogTrend) computeMedianRate() float64 {
	var rates []float64
	for index, later := range t.samples {
		for _, earlier := range t.samples[:index] {
			if elapsed := later.instant.Sub(earlier.instant); elapsed > 0 {
				rates = append(rates, float64(earlier.size-later.size)/elapsed.Seconds())
			}
		}
	}
	slices.Sort(rates)
	return rates[len(rates)/2]
}

func findPeak(samples []backlogSample) backlogSample {
	return slices.MaxFunc(samples, func(a, b backlogSample) int { return cmp.Compare(a.size, b.size) })
}
