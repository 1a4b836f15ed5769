package mode

import (
	"slices"
	"time"
)

const (
	// latencySampleCount covers about 8 s of heartbeats to three controllers.
	latencySampleCount = 512
	// maxLatencySample excludes answers that an outage delayed.
	maxLatencySample = time.Second
	// slowLinkExcess is how much slower than a site's own network the link may be before it is degraded.
	slowLinkExcess = 15 * time.Millisecond
)

// LatencyWindow holds the latest round-trip times of one network path.
type LatencyWindow struct {
	samples []time.Duration
	next    int
}

// AddSample records one round trip.
func (w *LatencyWindow) AddSample(roundTrip time.Duration) {
	switch {
	case roundTrip > maxLatencySample:
	case len(w.samples) < latencySampleCount:
		w.samples = append(w.samples, roundTrip)
	default:
		w.samples[w.next] = roundTrip
		w.next = (w.next + 1) % latencySampleCount
	}
}

// ComputeP99 returns the 99th percentile, or zero if there are too few samples.
func (w *LatencyWindow) ComputeP99() time.Duration {
	if len(w.samples) < 100 {
		return 0
	}
	return slices.Sorted(slices.Values(w.samples))[len(w.samples)*99/100-1]
}

// IsDegraded reports whether a latency of the other site is abnormal next to the same latency in this site.
// The comparison discounts delays, such as CPU contention, that affect both.
func IsDegraded(remote, local time.Duration) bool { return remote > 2*local+slowLinkExcess }

// ComputeMedian returns the median of durations, or zero if there are none.
func ComputeMedian(durations []time.Duration) time.Duration {
	if len(durations) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(durations))[len(durations)/2]
}
