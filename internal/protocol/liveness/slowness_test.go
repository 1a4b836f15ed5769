package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

// recordEpisodes records count late exchanges from start on, with peerCount peers in turn. It returns the last instant.
func recordEpisodes(m *slownessMonitor, start env.Instant, count, peerCount int, sitePeaks ...int) (now env.Instant) {
	for index := range count {
		now = start.Add(time.Duration(index) * timing.EpisodeInterval)
		m.recordLateExchange(now, base.NodeID(1+index%peerCount), SlowMargin)
		m.updateVerdict(now, sitePeaks)
	}
	return now
}

func TestSlownessNeedsSeveralPeersAndABetterNode(t *testing.T) {
	for name, test := range map[string]struct {
		count, peerCount int
		sitePeaks        []int
		expected         bool
	}{
		"own fault":        {8, 2, []int{0}, true},
		"few episodes":     {7, 2, []int{0}, false},
		"fault of a peer":  {20, 1, []int{0}, false},
		"shared fault":     {20, 2, []int{0, 15, 20}, false},
		"alone in my site": {20, 2, nil, false},
	} {
		var m slownessMonitor
		recordEpisodes(&m, env.Instant(time.Hour), test.count, test.peerCount, test.sitePeaks...)
		require.Equal(t, test.expected, m.isSlow, name)
	}
}

func TestRelapseDoublesTheHold(t *testing.T) {
	var m slownessMonitor
	now := env.Instant(time.Hour)
	for _, factor := range []int{1, 2, 4, 8, 8} {
		now = recordEpisodes(&m, now, minSlowEpisodeCount, 2, 0).Add(time.Duration(factor) * timing.SlownessWindow)
		m.updateVerdict(now-1, []int{0})
		require.True(t, m.isSlow)
		m.updateVerdict(now+1, []int{0})
		require.False(t, m.isSlow)
	}
}

func TestLoadMovesNoRoles(t *testing.T) {
	var saturated, shedding, partner Detector
	now := env.Instant(time.Hour)
	saturated.ObserveLoad(now, true, false)
	recordEpisodes(&saturated.slowness, now, 20, 2, 0)
	require.False(t, saturated.slowness.isSlow)

	shedding.ObserveLoad(now, false, true)
	recordEpisodes(&partner.slowness, now, 20, 2, shedding.slowness.getAnnouncedPeak(now))
	require.False(t, partner.slowness.isSlow)
	recordEpisodes(&shedding.slowness, now, 20, 2, 0)
	require.True(t, shedding.slowness.isSlow, "a fault makes a node refuse even a light load")
}

func TestPeakOfOwnFaultEndsWithTheVerdict(t *testing.T) {
	const sitePeak = 3
	var m slownessMonitor
	now := recordEpisodes(&m, env.Instant(time.Hour), 20, 2, sitePeak)
	require.True(t, m.isSlow)
	m.updateVerdict(now.Add(timing.SlownessWindow+1), []int{sitePeak})
	require.False(t, m.isSlow)
	require.Equal(t, sitePeak, m.peakCount)
}

func TestPeakOfSharedFaultDecaysWithinTheBackoff(t *testing.T) {
	start := env.Instant(time.Hour)
	m := slownessMonitor{peakCount: overloadedPeakCount - 1, peakAt: start}
	now := start
	for ; m.peakCount >= irregularPeakCount; now = now.Add(timing.TickInterval) {
		m.updateVerdict(now, []int{m.peakCount})
	}
	require.Greater(t, now.Sub(start), timing.FastDetectionBackoff/2)
	require.Less(t, now.Sub(start), timing.FastDetectionBackoff)
}

// The queue of a node that lacks CPU time saturates it, although its partners are idle.
func TestKnownIssueThrottledNodeKeepsLeaderships(t *testing.T) {
	var throttled, partner Detector
	now := env.Instant(time.Hour)
	throttled.ObserveLoad(now, true, true)
	recordEpisodes(&throttled.slowness, now, 20, 2, partner.slowness.getAnnouncedPeak(now))
	require.GreaterOrEqual(t, len(throttled.slowness.episodes), minSlowEpisodeCount)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.True(t, throttled.slowness.isSlow) })
}
