package liveness

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

const (
	// The late intervals of a run start at most maxRunGap apart.
	maxRunGap = timing.EpisodeInterval + timing.HeartbeatInterval + timing.TickInterval
	// Outside a run, a fault has minSevereIntervalCount severe intervals or minLateIntervalCount late ones within
	// timing.SlownessWindow. A loss of 5% of the packets causes about 9 severe ones, and jitter at most 4.
	minSevereIntervalCount = 6
	minLateIntervalCount   = 12
)

// lateInterval is a timing.EpisodeInterval with a late exchange. It is severe if one exceeded severeDelay.
type lateInterval struct {
	startedAt env.Instant
	isSevere  bool
}

// latenessHistory tells a fault from a random cluster of late exchanges. Episodes omit consecutive exchanges with one peer, so
// the counts of packet loss and of jitter overlap. These intervals omit none.
type latenessHistory struct{ intervals []lateInterval }

func (h *latenessHistory) recordLateExchange(now env.Instant, delay time.Duration) {
	if count := len(h.intervals); count == 0 || now.Sub(h.intervals[count-1].startedAt) >= timing.EpisodeInterval {
		h.intervals = append(h.intervals, lateInterval{startedAt: now})
	}
	if delay > severeDelay {
		h.intervals[len(h.intervals)-1].isSevere = true
	}
}

func (h *latenessHistory) expireIntervals(now env.Instant) {
	h.intervals = slices.DeleteFunc(h.intervals, func(i lateInterval) bool { return now.Sub(i.startedAt) > timing.SlownessWindow })
}

// showsFault reports whether the intervals are frequent, or the latest run alone has minSlowEpisodeCount episodes.
func (h *latenessHistory) showsFault() bool {
	var severeCount, runEpisodeCount int
	for index, interval := range h.intervals {
		if index > 0 && interval.startedAt.Sub(h.intervals[index-1].startedAt) > maxRunGap {
			runEpisodeCount = 0
		}
		runEpisodeCount++
		if interval.isSevere {
			severeCount++
			runEpisodeCount++
		}
	}
	return runEpisodeCount >= minSlowEpisodeCount || severeCount >= minSevereIntervalCount || len(h.intervals) >= minLateIntervalCount
}
