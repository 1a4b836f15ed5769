package liveness

import (
	"cmp"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/membership"
)

const (
	// A peer is slow if its latency exceeds slowFactor times that of another peer in its site, plus SlowMargin.
	slowFactor = 3
	SlowMargin = 20 * time.Millisecond
)

// Detector is the failure detector of a storage node.
type Detector struct {
	SchedulingMonitor
	// site and incarnation are those of this process.
	site        base.SiteID
	incarnation base.IncarnationID
	// startedAt is when this process began to receive. No peer counts as absent for the time before it.
	startedAt env.Instant
	// hasStalledRead is from the last Load.
	hasStalledRead bool
	// peers is sorted by ID.
	peers      []*Peer
	slowness   slownessMonitor
	throttling throttlingMonitor
	// lateProbe is the latest tick at which the probe of any peer was late.
	lateProbe Contact
	// congestion is the latest tick at which the peers agreed that their probes of this node are slow. It counts
	// as stalled for congestionHold after that.
	congestion     Contact
	congestionHold time.Duration
	// overloadStart is the first of the consecutive ticks with isOverloadNearby, or zero. overloadDuration is their span.
	overloadStart    env.Instant
	overloadDuration time.Duration
}

// MakeDetector returns the detector of the process incarnation in site.
func MakeDetector(site base.SiteID, incarnation base.IncarnationID) Detector {
	return Detector{site: site, incarnation: incarnation}
}

// SetStartInstant sets the instant from which the absence of a peer counts.
func (d *Detector) SetStartInstant(startedAt env.Instant) { d.startedAt = startedAt }

// AddPeer registers p, whose ID must be new.
func (d *Detector) AddPeer(p *Peer) {
	index, exists := slices.BinarySearchFunc(d.peers, p, func(a, b *Peer) int { return cmp.Compare(a.ID, b.ID) })
	invariants.Assert(!exists, "the peer ID is already registered")
	d.peers = slices.Insert(d.peers, index, p)
}

// DiscountPause excludes pause from the silence of every peer.
func (d *Detector) DiscountPause(pause Pause) {
	for _, p := range d.peers {
		p.confirmation.DiscountPause(pause)
		p.echoedAt = pause.ShiftInstant(p.echoedAt)
		if pause.duration > 0 {
			p.dataPath = dataPath{}
		}
	}
}

// ObserveRefusal shortens the timeout of a peer whose host refused a connection. Its next heartbeat undoes that.
func (d *Detector) ObserveRefusal(now env.Instant, p *Peer) {
	backdated := now.Add(timing.RefusalTimeout - timing.SuspectTimeout - d.getExtension(p))
	p.confirmation.RecordMessage(min(p.confirmation.GetInstant(), backdated))
	p.hasRefused = true
}

// IsSilent reports whether p has sent no echo for longer than timeout plus the extension for starvation. Time
// before since does not count.
func (d *Detector) IsSilent(now env.Instant, p *Peer, since env.Instant, timeout time.Duration) bool {
	return now.Sub(max(p.confirmation.GetInstant(), since)) > timeout+d.getExtension(p)
}

// HasRecentFailure reports whether a neighbor is unreachable, and was reachable less than window before now.
func (d *Detector) HasRecentFailure(now env.Instant, window time.Duration) bool {
	return slices.ContainsFunc(d.peers, func(p *Peer) bool {
		return p.IsNeighbor && !p.health.Has(membership.Reachable) && now.Sub(p.reachableAt) < window
	})
}

// UpdateHealth recomputes the health of p, and returns the flags that have changed.
func (d *Detector) UpdateHealth(now env.Instant, p *Peer) (changed membership.Health) {
	previous := p.health
	if d.FindFailure(now, p) == "" {
		d.markReachable(now, p)
	} else {
		d.markUnreachable(now, p)
	}
	return previous ^ p.health
}

// UpdateSlowness runs at every tick. It reports whether this node is so slow that it should give up its roles.
func (d *Detector) UpdateSlowness(now env.Instant) bool {
	d.measureOverload(now)
	var sitePeaks []int
	var partnerLoads []processorLoad
	var hasNeighborBacklog, hasSlowPartner bool
	for _, p := range d.peers {
		if !p.health.Has(membership.Reachable) {
			continue
		}
		hasNeighborBacklog = hasNeighborBacklog || p.load.hasBacklog
		if p.Site != d.site {
			continue
		}
		sitePeaks = append(sitePeaks, max(p.peakCount, int(episodesPerDelayShare*p.load.tickDelayShare)))
		hasSlowPartner = hasSlowPartner || p.declaresSlowness
		if p.hasLoad && !p.declaresSlowness {
			partnerLoads = append(partnerLoads, p.load)
		}
	}
	d.slowness.updateVerdict(now, sitePeaks)
	d.throttling.updateVerdict(now, partnerLoads, hasNeighborBacklog, hasSlowPartner)
	return d.declaresSlowness()
}

func (d *Detector) declaresSlowness() bool {
	return d.slowness.isSlow || d.throttling.isThrottled || d.hasStalledRead
}

// DescribeSlowness returns the measurements behind the last result of UpdateSlowness, as attributes of a log record.
func (d *Detector) DescribeSlowness() []any {
	return []any{
		"slow", d.declaresSlowness(), "throttled", d.throttling.isThrottled, "late_episode_count", len(d.slowness.episodes),
		"tick_delay_percent", int(100 * d.throttling.recent.tickDelayShare), "cpu_percent", int(100 * d.throttling.recent.processorUsage),
		"steal_percent", int(100 * d.throttling.recent.stealShare), "has_backlog", d.throttling.recent.hasBacklog, "has_stalled_read", d.hasStalledRead,
	}
}

// GetNextExpiry returns the first instant after now at which a reachable peer reaches timing.FastSuspectTimeout.
func (d *Detector) GetNextExpiry(now env.Instant) env.Instant {
	next := env.Never
	for _, p := range d.peers {
		if expiry := d.getFastExpiry(p); expiry > now && p.health.Has(membership.Reachable) {
			next = min(next, expiry)
		}
	}
	return next
}

// getFastExpiry omits the part of the extension that timing.FastSuspectTimeout already tolerates.
func (d *Detector) getFastExpiry(p *Peer) env.Instant {
	return p.confirmation.GetInstant().Add(timing.FastSuspectTimeout + max(d.getExtension(p)-timing.ToleratedPause, 0))
}

// isSilentAlone reports whether the silence of p shows its failure before timing.SuspectTimeout. Unless p has refused a
// connection, neither node may have a record of late heartbeats. Another peer must still be heard, which rules out a fault
// of this node. If p is in the other site, so must that peer be, which rules out a fault of the link or of that site.
func (d *Detector) isSilentAlone(now env.Instant, p *Peer) bool {
	heardAt := p.confirmation.GetInstant()
	isPunctual := max(p.peakCount, d.slowness.peakCount) < irregularPeakCount
	if now < d.getFastExpiry(p) || heardAt < p.fastDetectionAt || !isPunctual && !p.hasRefused {
		return false
	}
	// An overloaded leader also overloads its followers, which pause before they can announce a timeout extension.
	if d.isOverloadNearby(now) {
		return false
	}
	return slices.ContainsFunc(d.peers, func(other *Peer) bool {
		isWitness := other.Site == p.Site || p.Site == d.site
		return isWitness && other.confirmation.GetInstant().Sub(heardAt) >= 2*timing.HeartbeatInterval
	})
}

// isOverloadNearby reports whether this node or a reachable peer announces overload.
func (d *Detector) isOverloadNearby(now env.Instant) bool {
	return d.slowness.getAnnouncedPeak(now) == overloadedPeakCount || slices.ContainsFunc(d.peers, func(p *Peer) bool {
		return p.peakCount == overloadedPeakCount && p.health.Has(membership.Reachable)
	})
}

func (d *Detector) getExtension(p *Peer) time.Duration { return max(d.extension, p.timeoutExtension) }

// FindFailure returns the reason why p is unreachable at now, or an empty string if it is reachable.
func (d *Detector) FindFailure(now env.Instant, p *Peer) string {
	switch {
	case !p.isHealthy:
		return "unhealthy"
	case now.Sub(p.confirmation.GetInstant()) > timing.SuspectTimeout+d.getExtension(p):
		return "heartbeat timeout"
	case now.Sub(p.echoedAt) > timing.EchoTimeout+d.getExtension(p):
		return "echo timeout"
	case p.Witness.Store.GetStoreSerial() < p.CurrentStore.GetStoreSerial():
		return "replaced store"
	case p.HasMTUFault():
		return "large packets are lost"
	case d.isSilentAlone(now, p):
		return "fast heartbeat timeout"
	default:
		return ""
	}
}

func (d *Detector) markUnreachable(now env.Instant, p *Peer) {
	p.health, p.reachableSince, p.outlierSince, p.isSlow, p.dataPath = 0, 0, 0, false, dataPath{}
	if now.Sub(max(p.reachableAt, d.startedAt)) >= timing.AbsentAfter {
		p.health = membership.Absent
	}
}

func (d *Detector) markReachable(now env.Instant, p *Peer) {
	p.health, p.reachableSince, p.reachableAt = membership.Reachable, cmp.Or(p.reachableSince, now), now
	isInContact := now.Sub(p.confirmation.GetInstant()) <= timing.SteadyTimeout &&
		now.Sub(p.echoedAt) <= timing.SteadyTimeout+2*timing.HeartbeatInterval
	if isInContact && now.Sub(p.reachableSince) >= timing.SteadyAfter {
		p.health |= membership.Steady
	}
	d.checkDataPath(now, p)
	if d.isSlow(p) {
		p.outlierSince = cmp.Or(p.outlierSince, now)
	} else {
		p.outlierSince = 0
	}
	p.isSlow = p.outlierSince != 0 && now.Sub(p.outlierSince) >= timing.DegradedAfter
	if p.isSlow || p.dataPathFault.IsLive(now, timing.SlownessWindow) || p.declaresSlowness || p.isStopping {
		p.degradedAt = now
		p.health |= membership.Degraded
		if p.isStopping {
			p.health |= membership.Stopping
		} else {
			p.health |= membership.Slow
		}
	}
	if now.Sub(max(p.reachableSince, p.degradedAt)) >= timing.StableAfter {
		p.health |= membership.Stable
	}
}

func (d *Detector) isSlow(p *Peer) bool {
	latency := p.getLatency()
	if p.isSlow {
		latency *= 2 // Hysteresis.
	}
	return d.isOutlier(p, latency)
}

// isOutlier compares a latency of p with the other peers of its site, so a slow link makes none of them an outlier.
func (d *Detector) isOutlier(p *Peer, latency time.Duration) bool {
	return slices.ContainsFunc(d.peers, func(other *Peer) bool {
		return other != p && other.Site == p.Site && other.health.Has(membership.Steady) &&
			latency > slowFactor*other.getLatency()+SlowMargin
	})
}
