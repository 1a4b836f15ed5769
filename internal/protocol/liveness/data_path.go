package liveness

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/membership"
)

// Heartbeats are small and have their own connection, so they pass a port that drops large packets or lacks bandwidth.
// A Probe makes a round trip on the connection of the Raft messages instead, and waits behind those.

// probePaddingSize exceeds a jumbo frame, so a padded Probe fills at least one packet.
const probePaddingSize = 10 << 10

// outageBacklogDuration is the time in which a link with 80% load carries the backlog of an outage of up to 3.75 s.
const outageBacklogDuration = 3 * timing.StableAfter

// Probe is a request, or the response that repeats its other fields.
type Probe struct {
	IsResponse bool
	// IsMTUProbe marks the result of MakeMTUProbe.
	IsMTUProbe bool
	sentAt     env.Instant
	// linkCheckAge, in a response, is the age of the responder's latest answered padded probe across the link, or zero.
	linkCheckAge time.Duration
	// padding is empty, or starts with the requester's getPunctualRate as a varint. getBacklogRate follows it unless zero.
	padding []byte
}

// AppendProbe appends the encoding of probe to buffer.
func AppendProbe(buffer []byte, probe Probe) []byte {
	buffer = codec.AppendBool(codec.AppendBool(buffer, probe.IsResponse), probe.IsMTUProbe)
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, probe.sentAt), probe.linkCheckAge)
	return codec.AppendBytes(buffer, probe.padding)
}

// DecodeProbe decodes the output of AppendProbe.
func DecodeProbe(payload []byte) (Probe, error) {
	reader := codec.MakeReader(payload)
	probe := Probe{IsResponse: reader.ReadBool(), IsMTUProbe: reader.ReadBool()}
	probe.sentAt, probe.linkCheckAge = env.Instant(reader.ReadUvarint()), time.Duration(reader.ReadUvarint())
	probe.padding = reader.ReadBytes()
	return probe, reader.Finish()
}

// dataPath is the state of the probes of one peer, since it became reachable or this process last paused.
type dataPath struct {
	// startedAt and probedAt are when the first and the latest request were sent.
	startedAt, probedAt env.Instant
	// pendingSince and paddedSince are the first request and the first padded one since the latest response, or zero.
	pendingSince, paddedSince env.Instant
	// roundTrip is that of the latest response, whose request was sent at deliveredAt.
	roundTrip   time.Duration
	deliveredAt env.Instant
	// lateSince is the first of the consecutive ticks at which the delay exceeded timing.LateProbeAfter, or zero.
	lateSince env.Instant
	delivery  deliveryMeter
	// peakMeanRate is the highest result of computeMeanRate for the bytes that a response has confirmed.
	peakMeanRate float64
	// announcedRate and announcedBacklogRate are the peer's getPunctualRate and getBacklogRate, from its latest request.
	announcedRate, announcedBacklogRate float64
	request                             Contact
	// isRequestPadded is set if that request was padded, so the peer has had a late probe.
	isRequestPadded bool
	// linkCheck is when the latest link check was sent to the peer, and answeredPaddedAt the latest padded request with a response.
	linkCheck        Contact
	answeredPaddedAt env.Instant
	// linkVerifiedAt is a lower bound of when the peer sent its latest answered padded probe across the link, or zero.
	linkVerifiedAt env.Instant
}

func (p *dataPath) getDelay(now env.Instant) time.Duration {
	return max(p.roundTrip, p.getSilence(now))
}

func (p *dataPath) getSilence(now env.Instant) time.Duration {
	return now.Sub(cmp.Or(p.pendingSince, now))
}

// PrepareProbe returns the request that the caller must send to p at now, if one is due. sentSize is the size of all Raft
// messages to p so far.
//
// After any late probe, those within the site are padded. Those across the link are padded only while the former get
// no response, or as a link check, so a congested link gets no further load.
func (d *Detector) PrepareProbe(now env.Instant, p *Peer, sentSize uint64) (probe Probe, isDue bool) {
	path := &p.dataPath
	isPadded := d.lateProbe.IsLive(now, timing.DegradedAfter) &&
		(p.Site == d.site || d.countSilentPaths(now, timing.LateProbeAfter, false) > 0)
	if !p.isProbed() {
		*path, p.unprobedSize = dataPath{}, sentSize
		return Probe{}, false
	}
	isLinkCheck := d.isLinkCheckDue(now, p)
	// On a node that is short of CPU all probes are late, and frequent padded ones would only add to its load.
	isFrequent := isPadded && d.extension < timing.HeartbeatInterval
	if !isFrequent && !isLinkCheck && now.Sub(path.probedAt) < timing.DataProbeInterval {
		return Probe{}, false
	}
	probe.sentAt, path.probedAt = now, now
	path.startedAt, path.pendingSince = cmp.Or(path.startedAt, now), cmp.Or(path.pendingSince, now)
	path.delivery.observeProbe(now, sentSize)
	if p.Site == d.site {
		probe.padding = binary.AppendUvarint(nil, uint64(d.getPunctualRate(now)))
		if rate := d.getBacklogRate(now); rate > 0 {
			probe.padding = binary.AppendUvarint(probe.padding, uint64(rate))
		}
	}
	if isPadded {
		probe.padding, path.paddedSince = append(probe.padding, make([]byte, probePaddingSize)...), cmp.Or(path.paddedSince, now)
	} else if isLinkCheck {
		probe.padding = make([]byte, probePaddingSize)
		path.linkCheck.RecordMessage(now)
	}
	return probe, true
}

func (p *Peer) isProbed() bool { return p.IsNeighbor && p.health.Has(membership.Reachable) }

// ReceiveProbeRequest processes a request of p.
func (p *Peer) ReceiveProbeRequest(now env.Instant, request Probe) {
	rate, size := binary.Uvarint(request.padding)
	backlogRate, _ := binary.Uvarint(request.padding[max(size, 0):])
	p.dataPath.announcedBacklogRate = float64(backlogRate)
	p.dataPath.announcedRate, p.dataPath.isRequestPadded = float64(rate), len(request.padding) >= probePaddingSize
	p.dataPath.request.RecordMessage(now)
}

// ReceiveProbeResponse processes a response of p.
func (p *Peer) ReceiveProbeResponse(now env.Instant, response Probe) {
	if response.IsMTUProbe {
		p.mtuCheck.isPending, p.mtuCheck.lossCount = false, 0
	} else if path := &p.dataPath; path.startedAt <= response.sentAt && response.sentAt <= path.probedAt {
		path.pendingSince, path.paddedSince, path.roundTrip = 0, 0, now.Sub(response.sentAt)
		path.deliveredAt = response.sentAt
		path.delivery.observeResponse(now, response.sentAt)
		path.peakMeanRate = max(path.peakMeanRate, p.computeMeanRate(now, path.delivery.confirmedSize))
		if len(response.padding) >= probePaddingSize {
			path.answeredPaddedAt = response.sentAt
		}
		if response.linkCheckAge > 0 {
			path.linkVerifiedAt = response.sentAt.Add(-response.linkCheckAge)
		}
	}
}

// IsNetworkStalled runs at every tick. It reports whether this node exchanges no large frame with any of its reachable
// neighbors, or several find it slow. Two such neighbors have only this node in common, and one in its own site rules out the link.
func (d *Detector) IsNetworkStalled(now env.Instant) bool {
	for _, p := range d.peers {
		if p.dataPath.getDelay(now) > timing.LateProbeAfter {
			if !p.lateProbe.IsLive(now, timing.SlownessWindow) {
				p.firstLateProbe.RecordMessage(now)
			}
			d.lateProbe.RecordMessage(now)
			p.lateProbe.RecordMessage(now)
			p.dataPath.lateSince = cmp.Or(p.dataPath.lateSince, now)
		} else {
			p.dataPath.lateSince = 0
		}
	}
	timeout := timing.SuspectTimeout + d.extension
	if d.isOverloadNearby(now) { // An overloaded node stops reading Raft messages while its inbox is full.
		timeout = timing.DegradedAfter
	} else if d.isReportedSlow(now) {
		if !d.congestion.IsLive(now, d.congestionHold) {
			d.congestionHold = computeNextHold(d.congestionHold, now.Sub(d.congestion.GetInstant()), timing.MaxSlownessHold)
		}
		d.congestion.RecordMessage(now)
	}
	// A narrow port is congested only while the node takes part, so the end of the reports proves no recovery.
	return d.congestion.IsLive(now, d.congestionHold) ||
		d.countSilentPaths(now, timeout, false) > 0 && d.countSilentPaths(now, timeout, true) > 1
}

// isReportedSlow needs a report from each site, or two from peers in this site that reach its other nodes in time. Otherwise
// the fault may be in the site's network. Every node would then fail itself, although each still commits across the link.
func (d *Detector) isReportedSlow(now env.Instant) bool {
	exclusiveCount, hasReport := 0, [2]bool{}
	for _, p := range d.peers {
		if p.slowProbeReport.IsLive(now, timing.FailoverInterval) {
			hasReport[p.Site] = true
		}
		if p.Site == d.site && p.exclusiveReport.IsLive(now, timing.FailoverInterval) {
			exclusiveCount++
		}
	}
	return hasReport[0] && hasReport[1] || exclusiveCount > 1
}

// countSilentPaths returns the number of probed peers in this site, or in both. It is zero unless each of them has left
// padded requests without any response for timeout.
func (d *Detector) countSilentPaths(now env.Instant, timeout time.Duration, includesOtherSite bool) (count int) {
	for _, p := range d.peers {
		if !p.isProbed() || p.Site != d.site && !includesOtherSite {
			continue
		}
		if now.Sub(cmp.Or(p.dataPath.paddedSince, now)) <= timeout {
			return 0
		}
		count++
	}
	return count
}

// IsDataPathBlocked reports whether p is in this site and answers heartbeats, but no frame passes on the connection of the
// Raft messages, as with a wrong MTU. This node probes only its neighbors, so it relies on the report of any other peer.
func (d *Detector) IsDataPathBlocked(now env.Instant, p *Peer) bool {
	if !p.isProbed() {
		return p.Site == d.site && p.slowProbeReport.IsLive(now, timing.FailoverInterval)
	}
	return p.Site == d.site && p.dataPath.getSilence(now) > timing.DegradedAfter+d.getExtension(p)
}

// isOnlyLatePeer reports whether no other peer in the site of p had a late probe within timing.SlownessWindow.
func (d *Detector) isOnlyLatePeer(now env.Instant, p *Peer) bool {
	return !slices.ContainsFunc(d.peers, func(other *Peer) bool {
		return other != p && other.Site == p.Site && other.isProbed() && other.lateProbe.IsLive(now, timing.SlownessWindow)
	})
}

// hasSharedOutage reports whether p and another peer of its site have both become reachable within outageBacklogDuration.
func (d *Detector) hasSharedOutage(now env.Instant, p *Peer) bool {
	hasReturned := func(peer *Peer) bool { return peer.isProbed() && now.Sub(peer.reachableSince) < outageBacklogDuration }
	return hasReturned(p) && slices.ContainsFunc(d.peers, func(other *Peer) bool { return other != p && other.Site == p.Site && hasReturned(other) })
}

// checkDataPath records a slow probe of p, and whether that degrades p. A saturated link delays only its busy connections, and
// a change of voters would only move the backlog. A peer in the other site is therefore degraded only while no response arrives, or
// with hasNarrowPath. If other peers show a fault of the link, an acknowledgment counts as a response.
func (d *Detector) checkDataPath(now env.Instant, p *Peer) {
	if d.hasNarrowPath(now, p) {
		p.dataPathFault.RecordMessage(now)
	}
	if !d.isDataPathSlow(now, p) {
		return
	}
	p.slowProbe.RecordMessage(now)
	timeout, silence := timing.DegradedAfter, p.dataPath.getSilence(now)
	isOnlyLatePeer, hasSharedOutage := d.isOnlyLatePeer(now, p), d.hasSharedOutage(now, p)
	// The first frames after an outage are the largest, and p acknowledges nothing while one is crossing.
	if isOnlyLatePeer && (!hasSharedOutage || now.Sub(p.reachableSince) >= timing.StableAfter) {
		timeout = timing.SuspectTimeout + d.getExtension(p)
	}
	if !isOnlyLatePeer || hasSharedOutage {
		silence = min(silence, now.Sub(p.AcknowledgedAt))
	}
	if p.Site == d.site || silence > timeout {
		p.dataPathFault.RecordMessage(now)
	}
}

// isDataPathSlow compares the probes of p with those of the other peers of its site, like isOutlier. No link
// explains a delay within this site, so such a peer is compared with all.
func (d *Detector) isDataPathSlow(now env.Instant, p *Peer) bool {
	delay, limit := p.dataPath.getDelay(now), timing.SuspectTimeout+d.getExtension(p)
	if delay > limit && (now.Sub(p.reachableSince) < timing.StableAfter || d.isOverloadNearby(now)) {
		limit = timing.DegradedAfter // The backlog of an outage or of an overload is no fault of p.
	}
	return delay > limit && slices.ContainsFunc(d.peers, func(other *Peer) bool {
		return (other.Site == p.Site || p.Site == d.site) && other.isProbed() && other.health.Has(membership.Steady) &&
			delay > slowFactor*max(other.dataPath.getDelay(now), other.roundTrip)
	})
}
