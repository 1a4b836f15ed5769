package liveness

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/membership"
)

// A silent connection across the link has a backlog, or its path drops large packets. An MTU probe distinguishes the two. It is
// padded, and uses the connection of the heartbeats, which has no backlog. That connection keeps the order of its frames, so the
// echo of a later heartbeat proves that the probe was lost, however slow the link is.

// mtuLossLimit is the number of consecutive lost MTU probes that makes a peer unreachable. A reconnection can explain one.
const mtuLossLimit = 2

// mtuCheck is the state of the MTU probes of one peer.
type mtuCheck struct {
	// request is when the latest one was sent. isPending is set until any has a response.
	request   Contact
	isPending bool
	lossCount int
}

// HasMTUFault reports whether large packets to or from p are lost while heartbeats pass.
func (p *Peer) HasMTUFault() bool { return p.mtuCheck.lossCount >= mtuLossLimit }

// MakeMTUProbe returns a request that fills at least one packet.
func MakeMTUProbe() Probe { return Probe{IsMTUProbe: true, padding: make([]byte, probePaddingSize)} }

// PrepareMTUProbe reports whether the caller must send p the result of MakeMTUProbe, after the heartbeat of now.
func (d *Detector) PrepareMTUProbe(now env.Instant, p *Peer) (isDue bool) {
	check := &p.mtuCheck
	if !check.isPending {
		isDue = p.Site != d.site && p.isProbed() && !check.request.IsLive(now, timing.FailoverInterval) && d.suspectsOwnRoute(now)
	} else if p.unshiftedEchoedAt > check.request.GetInstant() {
		check.lossCount++
		isDue = true
	}
	if isDue {
		check.request.RecordMessage(now)
		check.isPending = true
	}
	return isDue
}

// suspectsOwnRoute reports whether a peer in the other site answers heartbeats but no probe, although a link check of a peer in
// this site has passed since that probe became late. A lost MTU probe also blocks the heartbeats behind it. If the whole link
// dropped large packets, the first node to send one would therefore hand over to nodes that cannot commit either.
func (d *Detector) suspectsOwnRoute(now env.Instant) bool {
	var verifiedAt env.Instant
	for _, p := range d.peers {
		if p.Site == d.site {
			verifiedAt = max(verifiedAt, p.dataPath.linkVerifiedAt)
		}
	}
	return now.Sub(verifiedAt) < timing.SuspectTimeout && slices.ContainsFunc(d.peers, func(p *Peer) bool {
		return p.Site != d.site && p.health.Has(membership.Steady) && p.dataPath.getSilence(verifiedAt) >= timing.LateProbeAfter
	})
}

// isLinkCheckDue reports whether p must get a link check: a padded probe across the link, on behalf of a peer in this site that
// has a late probe. A node with late probes of several peers sends none, which keeps them off a link that is congested for all nodes.
// One late peer may have a wrong route itself.
func (d *Detector) isLinkCheckDue(now env.Instant, p *Peer) bool {
	if p.Site == d.site || !p.health.Has(membership.Steady) || p.lateProbe.IsLive(now, timing.DegradedAfter) || d.countLatePeers(now) > 1 {
		return false
	}
	return slices.ContainsFunc(d.peers, func(other *Peer) bool {
		return other.Site == d.site && other.dataPath.isRequestPadded && other.dataPath.request.IsLive(now, timing.SuspectTimeout)
	}) && !slices.ContainsFunc(d.peers, func(other *Peer) bool {
		return other.dataPath.linkCheck.IsLive(now, timing.DataProbeInterval)
	})
}

func (d *Detector) countLatePeers(now env.Instant) (count int) {
	for _, p := range d.peers {
		if p.lateProbe.IsLive(now, timing.DegradedAfter) {
			count++
		}
	}
	return count
}

// MakeProbeResponse returns the response to request.
func (d *Detector) MakeProbeResponse(now env.Instant, request Probe) Probe {
	var verifiedAt env.Instant
	for _, p := range d.peers {
		if p.Site != d.site {
			verifiedAt = max(verifiedAt, p.dataPath.answeredPaddedAt)
		}
	}
	request.IsResponse, request.linkCheckAge = true, now.Sub(cmp.Or(verifiedAt, now))
	return request
}
