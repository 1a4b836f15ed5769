package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/membership"
)

// The loads of partners with ordinary jitter, and of one that gets 30% of a processor.
var (
	healthyLoad   = processorLoad{tickDelayShare: 0.05, processorUsage: 0.75}
	throttledLoad = processorLoad{tickDelayShare: 0.5, processorUsage: 0.3}
)

// throttlingFixture is a detector whose peers are in its own site.
type throttlingFixture struct {
	Detector
	now           env.Instant
	processorTime time.Duration
}

func newThrottlingFixture(partnerLoads ...processorLoad) *throttlingFixture {
	f := &throttlingFixture{Detector: MakeDetector(0, localIncarnation), now: env.Instant(time.Hour)}
	for index, load := range partnerLoads {
		f.AddPeer(&Peer{ID: base.NodeID(2 + index), health: membership.Reachable, hasLoad: true, load: load})
	}
	f.runTicks(timing.LongThrottlingWindow, Load{}, healthyLoad.processorUsage)
	return f
}

// runTicks repeats load for duration, or until the verdict changes. It returns the elapsed time.
func (f *throttlingFixture) runTicks(duration time.Duration, load Load, processorUsage float64) time.Duration {
	start, wasSlow := f.now, f.declaresSlowness()
	for f.now.Sub(start) < duration && f.declaresSlowness() == wasSlow {
		interval := timing.TickInterval + load.TickDelay
		f.now, f.processorTime = f.now.Add(interval), f.processorTime+time.Duration(processorUsage*float64(interval))
		load.ProcessorTime = f.processorTime
		f.ObserveLoad(f.now, load)
		f.UpdateSlowness(f.now)
	}
	return f.now.Sub(start)
}

func makeSaturatedLoad(tickDelay time.Duration) Load {
	return Load{TickDelay: tickDelay, IsSaturated: true, HasBacklog: true, Throughput: 5000}
}

func TestThrottlingVerdict(t *testing.T) {
	const delay, never = 50 * time.Millisecond, time.Minute
	healthy, largeMachine := []processorLoad{healthyLoad}, []processorLoad{{tickDelayShare: 0.05, processorUsage: 2}}
	faster := []processorLoad{{tickDelayShare: 0.05, processorUsage: 1, throughput: 8000}}
	asFast := []processorLoad{{tickDelayShare: 0.05, processorUsage: 1, throughput: 5200}}
	for name, test := range map[string]struct {
		partnerLoads   []processorLoad
		load           Load
		processorUsage float64
		maxDuration    time.Duration
	}{
		"saturated by its lack of CPU time": {healthy, makeSaturatedLoad(delay), 0.3, time.Second},
		"four slow processors":              {largeMachine, makeSaturatedLoad(delay), 1.2, time.Second},
		"a partner is throttled too":        {[]processorLoad{throttledLoad, healthyLoad}, makeSaturatedLoad(delay), 0.3, time.Second},
		"only its event loop lacks time":    {faster, makeSaturatedLoad(delay), 1, time.Second},
		"slowest node of a closed loop":     {asFast, makeSaturatedLoad(delay), 1, never},
		"costly requests":                   {faster, makeSaturatedLoad(delay), 1.5, never},
		"burst of a partner's handover":     {[]processorLoad{{processorUsage: 1, throughput: 8000}}, makeSaturatedLoad(8 * time.Millisecond), 1, never},
		"partner has a backlog too":         {[]processorLoad{{processorUsage: 1, throughput: 8000, hasBacklog: true}}, makeSaturatedLoad(delay), 1, never},
		"long pauses":                       {healthy, makeSaturatedLoad(700 * time.Millisecond), 0.3, 2 * time.Second},
		"idle site":                         {[]processorLoad{{tickDelayShare: 0.05}}, Load{TickDelay: delay}, 0, timing.LongThrottlingWindow},
		"saturated by its own load":         {healthy, makeSaturatedLoad(delay), 1, never},
		"waits for a peer":                  {healthy, makeSaturatedLoad(time.Millisecond), 0.3, never},
		"all nodes are throttled":           {[]processorLoad{throttledLoad, throttledLoad}, makeSaturatedLoad(delay), 0.2, never},
		"alone in its site":                 {nil, makeSaturatedLoad(delay), 0.3, never},
	} {
		f := newThrottlingFixture(test.partnerLoads...)
		f.runTicks(test.maxDuration, test.load, test.processorUsage)
		require.Equal(t, test.maxDuration != never, f.declaresSlowness(), name)
	}
}

func TestOnePauseIsNoThrottling(t *testing.T) {
	for _, pause := range []time.Duration{timing.ToleratedPause, time.Second, time.Minute} {
		f := newThrottlingFixture(healthyLoad)
		f.runTicks(1, makeSaturatedLoad(pause), 0)
		f.runTicks(time.Minute, makeSaturatedLoad(10*time.Millisecond), 1)
		require.False(t, f.declaresSlowness(), "pause=%s", pause)
	}
}

func TestJitterThatBeginsAtOneNodeIsNoThrottling(t *testing.T) {
	f := newThrottlingFixture(processorLoad{processorUsage: 1})
	f.runTicks(1600*time.Millisecond, Load{TickDelay: 50 * time.Millisecond}, 0.5)
	f.peers[0].load.tickDelayShare = 0.2
	f.runTicks(time.Minute, Load{TickDelay: 50 * time.Millisecond}, 0.5)
	require.False(t, f.declaresSlowness())
}

func TestBacklogOfNeighborHastensVerdictOfVoter(t *testing.T) {
	for _, hasBacklog := range []bool{false, true} {
		f := newThrottlingFixture(healthyLoad)
		f.AddPeer(&Peer{ID: 9, Site: 1, health: membership.Reachable, load: processorLoad{hasBacklog: hasBacklog}})
		f.runTicks(time.Second, Load{TickDelay: 50 * time.Millisecond}, 0.3)
		require.Equal(t, hasBacklog, f.declaresSlowness())
	}
}

func TestRelievedNodeStaysSlowWhileItsTicksAreLate(t *testing.T) {
	f := newThrottlingFixture(healthyLoad)
	f.runTicks(time.Second, makeSaturatedLoad(50*time.Millisecond), 0.3)
	f.runTicks(time.Hour, Load{TickDelay: 8 * time.Millisecond}, 0.1)
	require.True(t, f.declaresSlowness())
	require.InDelta(t, timing.MinBacklogThrottlingHold, f.runTicks(time.Hour, Load{}, 0.1), float64(timing.LongThrottlingWindow))
	require.Less(t, f.throttling.getAnnouncedLoad().tickDelayShare, 0.01)
}

// A quota throttles a node only while it has its roles.
func TestRelapseDoublesThrottlingHold(t *testing.T) {
	f := newThrottlingFixture(healthyLoad)
	for _, factor := range []int{1, 2, 4, 8, 16, 16} {
		f.runTicks(time.Second, makeSaturatedLoad(50*time.Millisecond), 0.3)
		require.True(t, f.declaresSlowness())
		hold := f.runTicks(time.Hour, Load{}, 0.1)
		require.InDelta(t, time.Duration(factor)*timing.MinBacklogThrottlingHold, hold, float64(timing.LongThrottlingWindow))
	}
}

func TestHeartbeatCarriesLoadOnlyOnRequest(t *testing.T) {
	f := newThrottlingFixture(healthyLoad)
	load := makeSaturatedLoad(50 * time.Millisecond)
	load.StealShare = 0.25
	f.runTicks(time.Second, load, 0.3)
	for _, hasLoad := range []bool{false, true} {
		sent := Heartbeat{HasLoad: hasLoad}
		f.PrepareHeartbeat(f.now, f.peers[0], &sent)
		reader := codec.MakeReader(AppendHeartbeat(nil, &sent))
		received := ReadHeartbeat(&reader)
		require.NoError(t, reader.Finish())
		require.True(t, received.isSlow)
		require.Equal(t, hasLoad, received.load.hasBacklog)
		require.Equal(t, hasLoad, received.load.tickDelayShare > backlogDelayMargin)
		require.Equal(t, hasLoad, received.load.stealShare == load.StealShare)
		require.InDelta(t, sent.load.throughput, received.load.throughput, 1)
		require.InDelta(t, sent.load.processorUsage, received.load.processorUsage, 1.0/loadScale)
	}
}

func TestPausesOfPartnersExplainEpisodes(t *testing.T) {
	for delayShare, expected := range map[float64]bool{0.01: true, 0.1: false} {
		f := newThrottlingFixture(processorLoad{tickDelayShare: delayShare})
		for index := range 2 * minSlowEpisodeCount {
			f.slowness.recordLateExchange(f.now, base.NodeID(index%2), SlowMargin)
			f.runTicks(timing.EpisodeInterval, Load{}, 1)
		}
		require.Equal(t, expected, f.declaresSlowness(), "delayShare=%v", delayShare)
	}
}

func TestHandoverOfPartnerExplainsBacklog(t *testing.T) {
	for _, isPartnerSlow := range []bool{false, true} {
		f := newThrottlingFixture(processorLoad{processorUsage: 1}, processorLoad{processorUsage: 1})
		f.peers[0].declaresSlowness = isPartnerSlow
		f.runTicks(timing.SlowHandoverTimeout, makeSaturatedLoad(8*time.Millisecond), 0.7)
		require.Equal(t, !isPartnerSlow, f.declaresSlowness())
	}
}

// A guest counts steal time as CPU time, and its short pauses delay no tick of a node without roles.
func TestStealTimeDecidesWithoutLateTicks(t *testing.T) {
	for _, test := range []struct {
		stealShare, siteStealShare float64
		isSlow                     bool
	}{{0.7, 0.15, true}, {0.4, 0, false}, {0.7, 0.6, false}} {
		f := newThrottlingFixture(processorLoad{processorUsage: 1, stealShare: test.siteStealShare})
		f.runTicks(time.Minute, Load{StealShare: test.stealShare}, 1)
		require.Equal(t, test.isSlow, f.declaresSlowness(), "%+v", test)
	}
}

func TestRelievedNodeStaysSlowWhileItsTimeIsStolen(t *testing.T) {
	f := newThrottlingFixture(processorLoad{processorUsage: 1, stealShare: 0.15})
	f.runTicks(time.Second, Load{StealShare: 0.7}, 1)
	f.runTicks(time.Hour, Load{StealShare: 0.4}, 0.4)
	require.True(t, f.declaresSlowness())
	require.InDelta(t, timing.MinBacklogThrottlingHold, f.runTicks(time.Hour, Load{StealShare: 0.2}, 0.4), float64(time.Second))
}
