package mode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
)

// cutLinkFor returns the active state at the end of the cut.
func (l *testLeader) cutLinkFor(duration time.Duration) base.StateID {
	l.reports = map[base.NodeID]Report{5: {BlockedCount: 1, RemotePeerCount: 2}}
	defer l.setSecondaries(Report{}, secondaries...)
	return l.runFor(duration)
}

func newLeaderAfterShortCut(t *testing.T) *testLeader {
	l := newTestLeader(1)
	l.runFor(time.Second)
	require.Equal(t, base.StateID(1), l.cutLinkFor(3500*time.Millisecond))
	return l
}

func TestBlockedShardsDrainAfterLinkReturns(t *testing.T) {
	l := newLeaderAfterShortCut(t)
	require.Equal(t, base.StateID(1), l.blockFor(1800*time.Millisecond))
	require.Equal(t, base.StateID(1), l.runFor(time.Minute))
	require.Equal(t, base.StateID(2), l.blockFor(4200*time.Millisecond), "an earlier outage must not delay this switch")
}

func TestDrainLastsWhileBlockedShardsDecrease(t *testing.T) {
	l := newLeaderAfterShortCut(t)
	for second, expectedID := range []base.StateID{1, 1, 1, 1, 2} {
		l.reports[5] = Report{BlockedCount: 100 - second, LiveRemotePeerCount: 1}
		require.Equal(t, expectedID, l.runFor(time.Second), "second=%d", second)
	}
}

func TestDrainEndsBeforeDeadlineOfForwardedWrites(t *testing.T) {
	const cutDuration, step = 3500 * time.Millisecond, 50 * time.Millisecond
	for _, maxWriteStall := range []time.Duration{7 * time.Second, 8 * time.Second, 9 * time.Second, 10 * time.Second} {
		l := newTestLeader(1)
		l.Settings.MaxWriteStall = maxWriteStall
		l.runFor(time.Second)
		l.cutLinkFor(cutDuration)
		for blockedCount := int((maxWriteStall*4/5 - cutDuration) / step); blockedCount > 0; blockedCount-- {
			l.reports[5] = Report{BlockedCount: blockedCount, LiveRemotePeerCount: 1}
			l.runFor(step)
		}
		require.Equal(t, base.StateID(2), l.State.ActiveID, "maxWriteStall=%s", maxWriteStall)
	}
}

func TestDrainCountsWaitBeforeLastGrant(t *testing.T) {
	l := newTestLeader(1)
	l.runFor(time.Minute)
	reportCongestion := func() {
		l.reports[5] = Report{BlockedCount: 1, BlockedWait: 3 * time.Second, LiveRemotePeerCount: 1}
		l.runFor(50 * time.Millisecond)
	}
	reportCongestion()
	l.reports[5] = Report{LiveRemotePeerCount: 1}
	l.runFor(2 * time.Second)
	l.cutLinkFor(3500 * time.Millisecond)
	require.Equal(t, base.StateID(1), l.blockFor(1800*time.Millisecond), "a wait that ended before a grant must not shorten the drain")

	l.runFor(time.Minute)
	reportCongestion()
	l.cutLinkFor(2 * time.Second)
	require.Equal(t, base.StateID(1), l.blockFor(2500*time.Millisecond))
	require.Equal(t, base.StateID(2), l.blockFor(300*time.Millisecond))
}

func TestDrainEnds(t *testing.T) {
	for name, script := range map[string]func(*testLeader) base.StateID{
		"at its timeout": func(l *testLeader) base.StateID { return l.blockFor(2200 * time.Millisecond) },
		"when the link fails again": func(l *testLeader) base.StateID {
			l.blockFor(100 * time.Millisecond)
			return l.cutLinkFor(800 * time.Millisecond)
		},
		"when maintenance starts": func(l *testLeader) base.StateID {
			l.State.Maintenance = true
			return l.blockFor(700 * time.Millisecond)
		},
		"before a short max_write_stall": func(l *testLeader) base.StateID {
			l.Settings.MaxWriteStall = 5 * time.Second
			return l.blockFor(1200 * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) { require.Equal(t, base.StateID(2), script(newLeaderAfterShortCut(t))) })
	}
}

func TestToleratedOutageCountsFromLastContact(t *testing.T) {
	for contactDelay, expectedDelay := range map[time.Duration]time.Duration{
		0: 0, 200 * time.Millisecond: 200 * time.Millisecond, time.Minute: timing.ReportInterval,
	} {
		l := newTestLeader(1)
		l.runFor(time.Second)
		l.LinkContact = l.Now.Add(contactDelay)
		require.Equal(t, base.StateID(1), l.cutLinkFor(l.Settings.AsyncAfter+expectedDelay-timing.TickInterval), contactDelay)
		require.Equal(t, base.StateID(2), l.cutLinkFor(3*timing.TickInterval), contactDelay)
	}
}
