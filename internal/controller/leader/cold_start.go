package leader

import (
	"slices"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
)

// A site has stopped if most of its controllers, or all of its storage nodes, were down together. An operator
// can then have promoted the other site behind a cut link. So the site admits no storage node until that is ruled out. A fence
// at the arbiter has the same effect.

const coldStartRefusal = "this site has stopped or its arbiter is fenced, so it waits for a majority of the " +
	"secondary site's storage nodes to report that no promotion took place; if that site is lost, run `twinkv dr confirm-no-promotion`"

// isPromotionRuledOut reports whether storage nodes may be admitted.
func (l *Leader) isPromotionRuledOut() bool { return l.isPromotionRuledOutAt(0) }

// needsLaterReport reports whether a restarted node of this site waits for evidence from after its start. The last report of
// a killed process stays fresh for timing.ReportTimeout, and a promotion can take less.
func (l *Leader) needsLaterReport(node *topology.Node, s *session) bool {
	return node.Site == l.options.Self.Site && l.state.FindRecord(node.ID).AdmissionCount > 0 && !l.isPromotionRuledOutAt(s.startedAt)
}

// isPromotionRuledOutAt ignores the reports from before since.
func (l *Leader) isPromotionRuledOutAt(since env.Instant) bool {
	return l.group.IsGenerationConfirmed() &&
		(l.isOtherSiteUnfenced(since) || !l.mayArbiterBeFenced(since) && (l.hasOperatorConfirmation || !l.haveAllNodesStopped(since)))
}

// mayArbiterBeFenced is false for an arbiter that is down, so that its failure delays no restart by more than one call.
func (l *Leader) mayArbiterBeFenced(since env.Instant) bool {
	health := l.describeArbiterHealth()
	return health == controlpb.HealthFenced || health != "" && health != controlpb.HealthDown && l.arbiter.answeredSentAt < since
}

func (l *Leader) hasReportedSince(s *session, since env.Instant) bool {
	return l.isFresh(s) && s.contact.GetInstant() >= since
}

// haveAllNodesStopped reports whether this site has had admitted storage processes, and none of them still runs.
func (l *Leader) haveAllNodesStopped(since env.Instant) bool {
	wasAdmitted := false
	for node, s := range l.iterateStorageNodes {
		if node.Site != l.options.Self.Site {
			continue
		}
		if l.hasReportedSince(s, since) && l.hasAdmission(node, s) {
			return false
		}
		wasAdmitted = wasAdmitted || l.state.FindRecord(node.ID).AdmissionCount > 0
	}
	return wasAdmitted
}

// isOtherSiteUnfenced reports whether enough of the other site's node set, on intact disks, reports no fence. A promotion
// needs a fence on a majority of that set or of an adjacent version. So half of the set suffices only if no node that the
// site has ever had is silent.
func (l *Leader) isOtherSiteUnfenced(since env.Instant) bool {
	site := l.options.Self.Site.GetOther()
	set := l.state.Mode.Sets[site]
	isUnfenced := func(id base.NodeID) bool {
		s, record := l.getSession(id), l.state.FindRecord(id)
		isIntact := record.DiskId == s.report.DiskId && (s.isAdmitted || s.report.Challenge == l.getChallenge(record))
		return l.wasUnfencedSince(s, since) && (isIntact || record.AdmissionCount == 0)
	}
	mayBePromoted := func(node topology.Node) bool {
		return node.Role == topology.RoleStorage && node.Site == site && !l.wasUnfencedSince(l.getSession(node.ID), since)
	}
	return len(set.Nodes) == 0 || set.HasMajority(isUnfenced) ||
		set.IntersectsEveryMajority(isUnfenced) && !slices.ContainsFunc(l.state.Topology.Nodes, mayBePromoted)
}

// wasUnfencedSince does not trust the arrival of a report, because the link can hold it for as long as a promotion takes.
func (l *Leader) wasUnfencedSince(s *session, since env.Instant) bool {
	receipt := s.report.Receipt
	isMadeSince := since == 0 || receipt == nil || receipt.Term == uint64(l.proposer.GetTerm()) && env.Instant(receipt.SentInstant) >= since
	return l.hasReportedSince(s, since) && isMadeSince && !s.report.Fenced
}

// tryConfirmGeneration also ends an operator's confirmation once it has started the site, because it covers no later stop.
// Nor does it cover a start after timing.ConfirmationTimeout, which a promotion may have preceded.
func (l *Leader) tryConfirmGeneration() {
	if !l.group.IsGenerationConfirmed() && !l.state.IsFenced() && l.isOtherSiteUnfenced(0) {
		l.group.ConfirmGeneration()
	}
	startedAt := l.findLatestUnadmittedStart()
	l.hasOperatorConfirmation = l.hasOperatorConfirmation && l.haveAllNodesStopped(startedAt) &&
		startedAt.Sub(l.confirmedAt) < timing.ConfirmationTimeout
}

// findLatestUnadmittedStart returns the highest session.startedAt of this site's processes that await admission, or zero.
func (l *Leader) findLatestUnadmittedStart() (latest env.Instant) {
	for node, s := range l.iterateStorageNodes {
		if node.Site == l.options.Self.Site && l.isFresh(s) && !l.hasAdmission(node, s) {
			latest = max(latest, s.startedAt)
		}
	}
	return latest
}
