package liveness

import (
	"cmp"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

const (
	// deliveryWindow is the time constant of deliveryMeter.rate.
	deliveryWindow = time.Second
	// A connection is busier than another if its rate exceeds busierFactor times the other's, plus busierMargin bytes per second.
	busierFactor = 1.25
	busierMargin = 64 << 10
	// suspicionDuration covers the time from the first late probe of a faulty peer to the replacement of its voters.
	suspicionDuration = timing.DegradedAfter + timing.FailoverInterval
)

// deliveryMeter measures the throughput of a connection. The response to a probe confirms all bytes before that probe.
type deliveryMeter struct {
	// rate is in bytes per second, as of confirmedAt.
	rate float64
	// The probe of pendingAt followed pendingSize bytes. pendingAt is zero once it, or a later one, has its response.
	pendingSize, confirmedSize uint64
	pendingAt, confirmedAt     env.Instant
}

func (m *deliveryMeter) observeProbe(now env.Instant, sentSize uint64) {
	if m.pendingAt == 0 {
		m.pendingSize, m.pendingAt = sentSize, now
	}
}

func (m *deliveryMeter) observeResponse(now, sentAt env.Instant) {
	if m.pendingAt == 0 || sentAt < m.pendingAt {
		return
	}
	if m.confirmedAt != 0 {
		duration := now.Sub(m.confirmedAt)
		excessSize := float64(m.pendingSize-m.confirmedSize) - m.rate*duration.Seconds()
		m.rate += excessSize / max(duration, deliveryWindow).Seconds()
	}
	m.confirmedSize, m.confirmedAt, m.pendingAt = m.pendingSize, now, 0
}

// getPunctualRate returns the highest rate of a connection to the other site without a late probe within timing.SlownessWindow.
func (d *Detector) getPunctualRate(now env.Instant) (rate float64) {
	for _, p := range d.peers {
		if p.Site != d.site && !p.lateProbe.IsLive(now, timing.SlownessWindow) {
			rate = max(rate, p.dataPath.delivery.rate)
		}
	}
	return rate
}

// isLinkRuledOut reports whether p is in the other site, and the link cannot explain a delay of p. A saturated link delays its
// busiest connections first, so the proof is a busier connection without a backlog, from any node of this site.
func (d *Detector) isLinkRuledOut(now env.Instant, p *Peer) bool {
	if p.Site == d.site || !d.isOnlyLatePeer(now, p) {
		return false
	}
	rate := d.getPunctualRate(now)
	for _, other := range d.peers {
		if other.Site == d.site && other.dataPath.request.IsLive(now, timing.SuspectTimeout) {
			rate = max(rate, other.dataPath.announcedRate)
		}
	}
	return rate > busierFactor*p.dataPath.delivery.rate+busierMargin
}

// computeMeanRate returns the bytes per second since p became reachable, if its connection has delivered all bytes up to sentSize.
func (p *Peer) computeMeanRate(now env.Instant, sentSize uint64) float64 {
	return float64(sentSize-min(sentSize, p.unprobedSize)) / max(now.Sub(p.reachableSince), timing.DataProbeInterval).Seconds()
}

// getBacklogRate returns the highest peakMeanRate of a connection to the other site that has had an outage within
// outageBacklogDuration, and is punctual again. It omits rates up to busierMargin, which prove nothing.
func (d *Detector) getBacklogRate(now env.Instant) (rate float64) {
	for _, p := range d.peers {
		if p.Site != d.site && p.dataPath.lateSince == 0 && p.dataPath.peakMeanRate > busierMargin && d.hasSharedOutage(now, p) {
			rate = max(rate, p.dataPath.peakMeanRate)
		}
	}
	return rate
}

// isSlowAfterOutage is the counterpart of isLinkRuledOut for the backlog of an outage, which makes all connections late at first.
// It reports whether p has been late since the outage, no other peer of its site is late now, and a connection from any node of
// this site has delivered its backlog slowFactor times faster. The pending probe gives an upper bound of the rate of p.
func (d *Detector) isSlowAfterOutage(now env.Instant, p *Peer) bool {
	if p.Site == d.site || p.dataPath.lateSince.Sub(p.reachableSince) > timing.FailoverInterval || !d.hasSharedOutage(now, p) {
		return false
	}
	rate := d.getBacklogRate(now)
	for _, other := range d.peers {
		if other != p && other.Site == p.Site && other.dataPath.lateSince != 0 {
			return false
		}
		if other.Site == d.site && other.dataPath.request.IsLive(now, timing.SuspectTimeout) {
			rate = max(rate, other.dataPath.announcedBacklogRate)
		}
	}
	return rate > slowFactor*p.computeMeanRate(now, p.dataPath.delivery.pendingSize)+busierMargin
}

// hasNarrowPath reports whether p has a lasting backlog with isLinkRuledOut or isSlowAfterOutage. The limits of isDataPathSlow
// do not apply, because the leader's byte window can keep the delay below them.
func (d *Detector) hasNarrowPath(now env.Instant, p *Peer) bool {
	return now.Sub(cmp.Or(p.dataPath.lateSince, now)) >= timing.FailoverInterval+d.getExtension(p) &&
		(now.Sub(p.reachableSince) >= timing.StableAfter && d.isLinkRuledOut(now, p) || d.isSlowAfterOutage(now, p))
}

// HasSuspectedDataPath reports whether the probes of a peer with isLinkRuledOut have become late so recently that it may yet
// lose its votes.
func (d *Detector) HasSuspectedDataPath(now env.Instant) bool {
	return slices.ContainsFunc(d.peers, func(p *Peer) bool {
		return p.firstLateProbe.IsLive(now, suspicionDuration) && d.isLinkRuledOut(now, p)
	})
}
