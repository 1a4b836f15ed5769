package consensus

import (
	"slices"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/liveness"
)

// Heartbeats pass a path that drops large packets, whereas a topology, a status or a long entry does not. While messages of the
// leader seem to get lost, every voter sends MTU probes to the controllers of the affected site. They use the otherwise idle
// foreground lane, so a lost one delays no heartbeat. A leader steps down only if a majority lacks its fault.

// mtuState is the state of the MTU probes.
type mtuState struct {
	retries map[base.NodeID]retryPeriod
	sites   [base.SiteCount]siteProbes
	// stepDown is when this replica last gave up the leadership because of its probes.
	stepDown liveness.Contact
}

// retryPeriod spans the consecutive calls of ObserveRetry for one node.
type retryPeriod struct {
	startedAt env.Instant
	latest    liveness.Contact
}

// siteProbes is the state of the probes to one site.
type siteProbes struct {
	suspicion, request, response liveness.Contact
	requestCount                 int
}

// ObserveRetry records that node still lacks a message of the leader.
func (r *Replica) ObserveRetry(node *topology.Node) {
	period := r.mtu.retries[node.ID]
	if !period.latest.IsLive(r.now, timing.FailoverInterval) {
		period.startedAt = r.now
	}
	period.latest.RecordMessage(r.now)
	r.mtu.retries[node.ID] = period
	if r.now.Sub(period.startedAt) >= timing.DirectiveTimeout {
		r.mtu.sites[node.Site].suspicion.RecordMessage(r.now)
	}
}

// addMTUState adds the suspicions and the results of this replica to message.
func (r *Replica) addMTUState(message *controlpb.PeerMessage) {
	for site, probes := range r.mtu.sites {
		if probes.suspicion.IsLive(r.now, timing.ControllerMTUCheckDuration) {
			message.MtuSuspectedSites |= 1 << site
		}
		if probes.response.IsLive(r.now, timing.ControllerMTUTimeout) {
			message.MtuConfirmedSites |= 1 << site
		}
	}
}

// sendMTUProbes probes the controllers of each suspected site in turn.
func (r *Replica) sendMTUProbes() {
	if !r.isVoter(r.group.GetID().GetStore()) {
		return
	}
	for site := range base.SiteID(base.SiteCount) {
		probes := &r.mtu.sites[site]
		isSuspected := probes.suspicion.IsLive(r.now, timing.ControllerMTUCheckDuration) ||
			slices.ContainsFunc(r.peers, func(other *peer) bool {
				return other.last.MtuSuspectedSites&(1<<site) != 0 && r.isParticipating(other)
			})
		if !isSuspected || probes.request.IsLive(r.now, timing.ControllerMTUProbeInterval) {
			continue
		}
		targets := slices.DeleteFunc(slices.Clone(r.peers), func(other *peer) bool {
			return other.node.Site != site || !r.isParticipating(other)
		})
		if len(targets) > 0 {
			r.sendProbe(targets[probes.requestCount%len(targets)], liveness.MakeMTUProbe())
			probes.request.RecordMessage(r.now)
			probes.requestCount++
		}
	}
}

func (r *Replica) sendProbe(to *peer, probe liveness.Probe) {
	header := r.MakeHeader(wire.KindProbe)
	r.environment.SendFrame(to.node.ID, env.LaneForeground, wire.EncodeFrame(&header, liveness.AppendProbe(nil, probe)))
}

// ReceiveProbe handles the payload of a wire.KindProbe frame.
func (r *Replica) ReceiveProbe(header *wire.Header, payload []byte) error {
	probe, err := liveness.DecodeProbe(payload)
	sender := r.findPeer(header.From.GetNode())
	if err != nil || sender == nil || !r.isParticipating(sender) {
		return err
	}
	if probe.IsResponse {
		r.mtu.sites[sender.node.Site].response.RecordMessage(r.now)
	} else {
		probe.IsResponse = true
		r.sendProbe(sender, probe)
	}
	return nil
}

// checkMTU runs at every tick. It reports whether a majority has, for timing.ControllerMTUTimeout, exchanged MTU probes with
// a site from which the leader gets no response.
func (l *Leadership) checkMTU() (hasFailed bool) {
	r := l.replica
	if appliedIndex := l.GetAppliedIndex(); appliedIndex != l.progressIndex || l.IsFullyApplied() {
		l.progressIndex, l.progressAt = appliedIndex, r.now
	} else if r.now.Sub(l.progressAt) >= timing.ProbeRetryInterval {
		r.ObserveRetry(&r.options.Self)
	}
	for site, probes := range r.mtu.sites {
		isConfirmedBy := func(id base.NodeID) bool {
			other := r.findPeer(id)
			return other != nil && other.last.MtuConfirmedSites&(1<<site) != 0 && r.isParticipating(other)
		}
		if probes.response.IsLive(r.now, timing.ControllerMTUTimeout) || !makeQuorumRule(l.group.GetConfig())(isConfirmedBy) {
			l.mtuPassedAt[site] = r.now
		}
		if r.now.Sub(l.mtuPassedAt[site]) > timing.ControllerMTUTimeout {
			r.logger.Warn("large packets of this controller are lost; check its MTU", "peer_site_id", site)
			r.mtu.stepDown.RecordMessage(r.now)
			return true
		}
	}
	return false
}
