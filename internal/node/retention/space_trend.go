package retention

import (
	"math"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/storage/space"
)

const (
	// A loss of free space is sustained if each of trendIntervalCount consecutive intervals has it. One large file is not.
	trendInterval      = 10 * time.Second
	trendIntervalCount = 3
	// reclaimDuration exceeds the time until deleted history has left the disk.
	reclaimDuration = 30 * time.Second
)

// spaceTrend predicts when a disk will refuse puts. The zero value has no samples.
type spaceTrend struct {
	// samples are at least trendInterval apart, oldest first.
	samples []spaceSample
}

type spaceSample struct {
	freeSize int64
	takenAt  env.Instant
}

func (t *spaceTrend) addSample(now env.Instant, freeSize int64) {
	if count := len(t.samples); count == 0 || now.Sub(t.samples[count-1].takenAt) >= trendInterval {
		t.samples = append(t.samples[max(count-trendIntervalCount, 0):], spaceSample{freeSize, now})
	}
}

// computeSustainedRate returns the bytes per second that the disk has lost in each recent interval.
func (t *spaceTrend) computeSustainedRate() float64 {
	if len(t.samples) <= trendIntervalCount {
		return 0
	}
	rate := math.Inf(1)
	for index, later := range t.samples[1:] {
		earlier := t.samples[index]
		rate = min(rate, float64(earlier.freeSize-later.freeSize)/later.takenAt.Sub(earlier.takenAt).Seconds())
	}
	return rate
}

// isNearlyFull reports whether usage could reach space.LevelFull within reclaimDuration. Half a reserve covers a new or uneven load.
func (t *spaceTrend) isNearlyFull(usage space.Usage) bool {
	return usage.GetWritableSize() < max(usage.ReserveSize/2, int64(t.computeSustainedRate()*reclaimDuration.Seconds()))
}
