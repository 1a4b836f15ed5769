package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/membership"
)

const localIncarnation = 7

// fixture is a detector in site 0 with two peers in site 1.
type fixture struct {
	Detector
	now           env.Instant
	first, second *Peer
}

func newFixture() *fixture {
	f := &fixture{Detector: MakeDetector(0, localIncarnation), now: env.Instant(time.Minute)}
	f.first, f.second = &Peer{ID: 2, Site: 1, IsNeighbor: true}, &Peer{ID: 3, Site: 1, IsNeighbor: true}
	f.SetStartInstant(f.now)
	f.AddPeer(f.second)
	f.AddPeer(f.first)
	return f
}

func (f *fixture) makeEcho() Heartbeat {
	return Heartbeat{IsHealthy: true, IsAttached: true, sentAt: f.now, echoIncarnation: localIncarnation, echoSentAt: f.now}
}

func (f *fixture) deliverHeartbeat(p *Peer, incarnation base.IncarnationID, h Heartbeat) HeartbeatResult {
	header := wire.Header{From: base.MakeStoreID(p.ID, 1), Incarnation: incarnation}
	result := f.ReceiveHeartbeat(f.now, p, &header, &h, true)
	f.UpdateHealth(f.now, p)
	return result
}

// exchangeHeartbeats delivers echoes of both peers for duration. modify, if not nil, changes those of the first.
func (f *fixture) exchangeHeartbeats(duration time.Duration, modify func(*Heartbeat)) {
	for range duration / timing.HeartbeatInterval {
		f.now = f.now.Add(timing.HeartbeatInterval)
		h := f.makeEcho()
		f.deliverHeartbeat(f.second, 1, h)
		if modify != nil {
			modify(&h)
		}
		f.deliverHeartbeat(f.first, 1, h)
	}
}

// advanceClock returns the health of the first peer after duration without heartbeats.
func (f *fixture) advanceClock(duration time.Duration) membership.Health {
	f.now = f.now.Add(duration)
	f.UpdateHealth(f.now, f.first)
	return f.first.GetHealth()
}

func TestHealthFollowsHeartbeats(t *testing.T) {
	f := newFixture()
	f.exchangeHeartbeats(timing.HeartbeatInterval, nil)
	require.Equal(t, membership.Reachable, f.first.GetHealth())
	f.exchangeHeartbeats(timing.SteadyAfter, nil)
	require.Equal(t, membership.Reachable|membership.Steady, f.first.GetHealth())
	f.exchangeHeartbeats(timing.StableAfter, nil)
	require.True(t, f.first.GetHealth().Has(membership.Stable))
	var sent Heartbeat
	f.PrepareHeartbeat(f.now, f.first, &sent)
	require.Equal(t, []base.NodeID{2, 3}, sent.steadyPeers)

	require.True(t, f.advanceClock(timing.SuspectTimeout).Has(membership.Reachable))
	require.Zero(t, f.advanceClock(1))
	require.True(t, f.HasRecentFailure(f.now, time.Second))
	require.Equal(t, membership.Absent, f.advanceClock(timing.AbsentAfter))
	require.False(t, f.HasRecentFailure(f.now, time.Second))
}

func TestHeartbeatWithoutEchoOnlyStartsHandshake(t *testing.T) {
	f := newFixture()
	result := f.deliverHeartbeat(f.first, 1, Heartbeat{IsHealthy: true, IsAttached: true, sentAt: 1})
	require.Equal(t, HeartbeatResult{NeedsReply: true}, result)
	require.Zero(t, f.first.GetHealth())
	require.Zero(t, f.first.Witness)
}

func TestOneWayPartitionIsDetected(t *testing.T) {
	f := newFixture()
	lastReceivedAt := f.now
	repeatEcho := func(h *Heartbeat) { h.echoSentAt = lastReceivedAt }
	f.exchangeHeartbeats(timing.EchoTimeout, repeatEcho)
	require.True(t, f.first.GetHealth().Has(membership.Reachable))
	f.exchangeHeartbeats(timing.HeartbeatInterval, repeatEcho)
	require.Zero(t, f.first.GetHealth())
}

func TestDelayedHeartbeatDoesNotRestoreEarlierIncarnation(t *testing.T) {
	f := newFixture()
	f.exchangeHeartbeats(time.Second, nil)
	delayed := f.makeEcho()
	f.advanceClock(timing.HeartbeatInterval)
	require.True(t, f.deliverHeartbeat(f.first, 2, f.makeEcho()).HasRestarted)
	require.False(t, f.deliverHeartbeat(f.first, 1, delayed).HasEcho)
	require.EqualValues(t, 2, f.first.Witness.Incarnation)
}

func TestRefusalShortensTimeout(t *testing.T) {
	f := newFixture()
	f.exchangeHeartbeats(time.Second, nil)
	f.ObserveRefusal(f.now, f.first)
	require.True(t, f.advanceClock(timing.RefusalTimeout).Has(membership.Reachable))
	require.Zero(t, f.advanceClock(1))
}

func TestLocalPauseDoesNotCountAsSilence(t *testing.T) {
	f := newFixture()
	f.exchangeHeartbeats(time.Second, nil)
	f.now = f.now.Add(time.Minute)
	f.DiscountPause(f.ObserveTick(f.now, time.Minute))
	require.True(t, f.IsStarved())
	require.True(t, f.advanceClock(timing.SuspectTimeout+timing.MaxTimeoutExtension).Has(membership.Reachable))
	require.Zero(t, f.advanceClock(1))
	for range 10 * starvationDecayTicks {
		require.Zero(t, f.ObserveTick(f.now, 0))
	}
	require.Less(t, f.GetTimeoutExtension(), time.Millisecond)
}

func TestSlowPeerIsDegraded(t *testing.T) {
	f := newFixture()
	f.exchangeHeartbeats(timing.DegradedAfter, func(h *Heartbeat) { h.SyncLatency = 2 * SlowMargin })
	require.False(t, f.first.GetHealth().Has(membership.Degraded), "a short episode changes nothing")
	f.exchangeHeartbeats(time.Second, func(h *Heartbeat) { h.SyncLatency = 2 * SlowMargin })
	require.True(t, f.first.GetHealth().Has(membership.Degraded))
	require.False(t, f.second.GetHealth().Has(membership.Degraded))
	f.exchangeHeartbeats(time.Second, func(h *Heartbeat) { h.SyncLatency = SlowMargin })
	require.True(t, f.first.GetHealth().Has(membership.Degraded), "hysteresis")
	f.exchangeHeartbeats(time.Second, nil)
	require.Equal(t, membership.Reachable|membership.Steady, f.first.GetHealth())
}

func TestContactExpires(t *testing.T) {
	var contact Contact
	require.False(t, contact.IsLive(1, time.Second))
	contact.RecordMessage(10)
	require.True(t, contact.IsLive(14, 5))
	require.False(t, contact.IsLive(15, 5))
}

// silenceFirstPeer delivers only the heartbeats of the second peer, and returns the health of the first after
// timing.FastSuspectTimeout.
func (f *fixture) silenceFirstPeer() membership.Health {
	for range 3 {
		f.now = f.now.Add(timing.HeartbeatInterval)
		f.deliverHeartbeat(f.second, 1, f.makeEcho())
	}
	return f.advanceClock(timing.FastSuspectTimeout - 3*timing.HeartbeatInterval)
}

func TestFalseEarlySuspicionIsNotRepeated(t *testing.T) {
	f := newFixture()
	f.exchangeHeartbeats(timing.StableAfter, nil)
	require.False(t, f.silenceFirstPeer().Has(membership.Reachable))
	f.exchangeHeartbeats(timing.StableAfter, nil)
	require.True(t, f.silenceFirstPeer().Has(membership.Reachable))
	f.exchangeHeartbeats(timing.FastDetectionBackoff+time.Second, nil)
	require.False(t, f.silenceFirstPeer().Has(membership.Reachable))
}

func TestOnlyLongSchedulingDelaysPostponeFastDetection(t *testing.T) {
	for delay, isPostponed := range map[time.Duration]bool{70 * time.Millisecond: false, 90 * time.Millisecond: true} {
		f := newFixture()
		f.exchangeHeartbeats(timing.StableAfter, nil)
		f.ObserveTick(f.now, delay)
		require.Equal(t, isPostponed, f.silenceFirstPeer().Has(membership.Reachable), "delay=%v", delay)
	}
}

func TestRefusalNeedsNoPunctuality(t *testing.T) {
	f := newFixture()
	f.exchangeHeartbeats(timing.StableAfter, func(h *Heartbeat) { h.peakCount = irregularPeakCount })
	require.True(t, f.silenceFirstPeer().Has(membership.Reachable))
	f.ObserveRefusal(f.now, f.first)
	require.Zero(t, f.advanceClock(0))
}

func TestOverloadDisablesFastDetection(t *testing.T) {
	for _, overloadedNode := range []string{"none", "self", "other peer"} {
		f := newFixture()
		f.exchangeHeartbeats(timing.StableAfter, nil)
		f.now = f.now.Add(timing.FastSuspectTimeout)
		f.ObserveLoad(f.now, Load{IsShedding: overloadedNode == "self"})
		h := f.makeEcho()
		if overloadedNode == "other peer" {
			h.peakCount = overloadedPeakCount
		}
		f.deliverHeartbeat(f.second, 1, h)
		require.Equal(t, overloadedNode != "none", f.advanceClock(0).Has(membership.Reachable), overloadedNode)
		require.Zero(t, f.advanceClock(timing.SuspectTimeout), overloadedNode)
	}
}

func TestOnlyLastingOverloadExtendsTheDiskTimeout(t *testing.T) {
	f := newFixture()
	runTicks := func(duration time.Duration, isSaturated bool) (diskTimeout time.Duration) {
		for range duration / timing.TickInterval {
			f.now = f.now.Add(timing.TickInterval)
			f.ObserveLoad(f.now, Load{IsSaturated: isSaturated})
			f.UpdateSlowness(f.now)
		}
		return timing.DiskTimeout + f.GetDiskTimeoutExtension()
	}
	require.Equal(t, timing.DiskTimeout, runTicks(timing.ApplyTimeout, true))
	require.Equal(t, timing.ApplyTimeout, runTicks(time.Second, true))
	require.Equal(t, timing.DiskTimeout, runTicks(timing.SlownessWindow+time.Second, false))
}
