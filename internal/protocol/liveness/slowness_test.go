package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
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
	saturated.ObserveLoad(now, Load{IsSaturated: true})
	recordEpisodes(&saturated.slowness, now, 20, 2, 0)
	require.False(t, saturated.slowness.isSlow)

	shedding.ObserveLoad(now, Load{IsShedding: true})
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

func TestSaturationDoesNotEndVerdict(t *testing.T) {
	var d Detector
	now := recordEpisodes(&d.slowness, env.Instant(time.Hour), minSlowEpisodeCount, 2, 0)
	for range 4 {
		d.ObserveLoad(now, Load{IsSaturated: true})
		now = recordEpisodes(&d.slowness, now, 10, 2, 0)
		require.True(t, d.slowness.isSlow)
	}
}

func TestScatteredEpisodesAreNoFault(t *testing.T) {
	for name, test := range map[string]struct {
		count           int
		interval, delay time.Duration
		expected        bool
	}{
		"four scattered severe delays":   {4, time.Second, 2 * severeDelay, false},
		"nine scattered short delays":    {9, time.Second / 2, SlowMargin, false},
		"four consecutive severe delays": {4, timing.EpisodeInterval, 2 * severeDelay, true},
		"six scattered severe delays":    {6, 800 * time.Millisecond, 2 * severeDelay, true},
	} {
		var m slownessMonitor
		for index := range test.count {
			now := env.Instant(time.Hour).Add(time.Duration(index) * test.interval)
			m.recordLateExchange(now, base.NodeID(1+index%2), test.delay)
			m.updateVerdict(now, []int{0})
		}
		require.GreaterOrEqual(t, len(m.episodes), minSlowEpisodeCount, name)
		require.Equal(t, test.expected, m.isSlow, name)
	}
}
