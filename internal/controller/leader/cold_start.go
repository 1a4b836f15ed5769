package leader

import (
	"slices"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
)

// A site has stopped if most of its controllers were down together, or so many storage nodes that it served no shard. An operator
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
		(l.isOtherSiteUnfenced(since) || !l.mayArbiterBeFenced(since) && (l.hasOperatorConfirmation(since) || !l.haveNodesStopped(since)))
}

// mayArbiterBeFenced is false for an arbiter that is down, so that its failure delays no restart by more than one call.
func (l *Leader) mayArbiterBeFenced(since env.Instant) bool {
	health := l.describeArbiterHealth()
	return health == controlpb.HealthFenced || health != "" && health != controlpb.HealthDown && l.arbiter.answeredSentAt < since
}

func (l *Leader) hasReportedSince(s *session, since env.Instant) bool {
	return l.isFresh(s) && s.contact.GetInstant() >= since
}

// haveNodesStopped reports whether so many admitted storage processes of this site have ended that it serves no shard. A single
// one does not count while another runs: that is an ordinary restart, although a site of two nodes serves nothing meanwhile.
func (l *Leader) haveNodesStopped(since env.Instant) bool {
	isRunning, stoppedCount, isAnyServing := map[base.NodeID]bool{}, 0, false
	for node, s := range l.iterateStorageNodes {
		switch {
		case node.Site != l.options.Self.Site:
		case l.hasReportedSince(s, since) && l.hasAdmission(node, s):
			isRunning[node.ID] = true
			// An earlier report can count shards whose other voters have just stopped.
			isAnyServing = isAnyServing || s.report.Load.GetServingCount() > 0 && l.hasReportedSince(s, since.Add(timing.FailoverInterval))
		case l.state.FindRecord(node.ID).AdmissionCount > 0:
			stoppedCount++
		}
	}
	if stoppedCount < 2 {
		return stoppedCount > len(isRunning)
	}
	// The layouts omit third voters and forced recoveries, and the reports omit shards that are in an election.
	return !isAnyServing && !slices.ContainsFunc(l.state.Topology.Layouts, func(layout topology.Layout) bool {
		return isRunning[layout[topology.SlotLeader]] && isRunning[layout[topology.SlotPrimaryVoter]]
	})
}

// isOtherSiteUnfenced reports whether a majority of the other site's node set, on intact disks, reports no fence. A
// promotion needs a fence on such a majority.
func (l *Leader) isOtherSiteUnfenced(since env.Instant) bool {
	set := l.state.Mode.Sets[l.options.Self.Site.GetOther()]
	return len(set.Nodes) == 0 || set.HasMajority(func(id base.NodeID) bool {
		s, record := l.getSession(id), l.state.FindRecord(id)
		isIntact := record.DiskId == s.report.DiskId && (s.isAdmitted || s.report.Challenge == l.getChallenge(record))
		return l.hasReportedSince(s, since) && !s.report.Fenced && (isIntact || record.AdmissionCount == 0)
	})
}

// tryConfirmGeneration also ends an operator's confirmation once it has started the site, because it covers no later stop.
func (l *Leader) tryConfirmGeneration() {
	if !l.group.IsGenerationConfirmed() && !l.state.IsFenced() && l.isOtherSiteUnfenced(0) {
		l.group.ConfirmGeneration()
	}
	if !l.hasOperatorConfirmation(0) || !l.haveNodesStopped(l.findLatestUnadmittedStart()) {
		l.confirmation = nil
		return
	}
	for node, s := range l.iterateStorageNodes {
		if node.Site == l.options.Self.Site && l.hasReportedSince(s, l.confirmation.confirmedAt) && l.hasAdmission(node, s) {
			l.confirmation.startsByNodeID[node.ID] = s.startedAt
		}
	}
}

// operatorConfirmation covers one start of the site.
type operatorConfirmation struct {
	confirmedAt env.Instant
	// startsByNodeID has session.startedAt of each admitted process of this site that has run since confirmedAt.
	startsByNodeID map[base.NodeID]env.Instant
}

func (l *Leader) startOperatorConfirmation() {
	l.confirmation = &operatorConfirmation{confirmedAt: l.now, startsByNodeID: map[base.NodeID]env.Instant{}}
}

// hasOperatorConfirmation is false once a process that ran after the confirmation has stopped. It ignores the reports from before since.
func (l *Leader) hasOperatorConfirmation(since env.Instant) bool {
	if l.confirmation == nil {
		return false
	}
	for id, startedAt := range l.confirmation.startsByNodeID {
		if s := l.getSession(id); s.startedAt != startedAt || !l.hasReportedSince(s, since) {
			return false
		}
	}
	return true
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
