package leader

import (
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

// publication is what the nodes have been told. A difference is pushed at once.
type publication struct {
	// promotion is replaced by every change to it. The nodes learn of such a change from the summary.
	promotion                        *controlpb.PromotionState
	activeID, preparedID             base.StateID
	proposedSyncID                   base.StateID
	barrierPhase                     mode.BarrierPhase
	topologyVersion, settingsVersion uint64
	setVersions                      [base.SiteCount]uint64
}

// propagation measures how long the active state takes to become durable on every reachable node.
type propagation struct {
	activatedAt env.Instant
	// lastAt is the latest report that confirmed the state.
	lastAt env.Instant
	// pending has the nodes that were up at activatedAt, and have neither confirmed the state nor gone down.
	pending map[base.NodeID]bool
}

// publishChanges pushes a directive to each reachable node that a change concerns.
func (l *Leader) publishChanges() {
	state := l.state
	current := publication{
		promotion: state.Stored.Promotion,
		activeID:  state.Mode.ActiveID, preparedID: l.modeMachine.GetPreparedID(),
		proposedSyncID: state.Mode.ProposedSyncID, barrierPhase: l.modeMachine.GetBarrierPhase(&state.Mode),
		topologyVersion: state.Topology.Version, settingsVersion: state.Stored.SettingsVersion,
		setVersions: [...]uint64{state.Mode.Sets[0].Version, state.Mode.Sets[1].Version},
	}
	if current.promotion != l.published.promotion {
		l.summary = nil
		for _, s := range l.iterateStorageNodes {
			s.summarySentAt = 0
		}
	}
	isActivation := current.activeID != l.published.activeID && l.published.activeID != 0
	if isActivation {
		l.propagation = propagation{activatedAt: l.now, lastAt: l.now, pending: map[base.NodeID]bool{}}
	}
	isFloorPushDue := l.takeFloorChange()
	for node, s := range l.iterateStorageNodes {
		hasNewAdmission := s.admissionPushed != state.FindRecord(node.ID).AdmissionCount
		switch {
		case !l.isFresh(s):
			l.refreshAdmitted(node, s)
			l.pollNode(node, s)
		case current != l.published || hasNewAdmission || l.isWitnessPushDue(node, s) || isFloorPushDue:
			l.refreshAdmitted(node, s)
			if isActivation && l.isUp(s) {
				l.propagation.pending[node.ID] = true
			}
			l.sendDirective(node, &controlpb.Directive{}, s.header.Incarnation)
		}
	}
	if current != l.published {
		l.published, l.summary = current, nil
	}
}

func (l *Leader) pollNode(node *topology.Node, s *session) {
	delete(l.propagation.pending, node.ID)
	if s.polledAt == 0 || l.now.Sub(s.polledAt) >= timing.ReportPollInterval {
		s.polledAt = l.now
		poll := &controlpb.Directive{Term: uint64(l.proposer.GetTerm())}
		l.options.SendEnvelope(node.ID, &controlpb.Envelope{Directive: poll})
	}
}

// sendDirective completes directive with all that the node's process lacks, and sends it.
func (l *Leader) sendDirective(node *topology.Node, directive *controlpb.Directive, incarnation base.IncarnationID) {
	s := l.getSession(node.ID)
	if incarnation != s.header.Incarnation {
		return
	}
	directive.Term, directive.Incarnation = uint64(l.proposer.GetTerm()), uint64(incarnation)
	directive.ConditionsVersion, directive.SentInstant = s.conditions.GetVersion(), int64(l.now)
	l.addModeProgress(directive)
	s.admissionPushed = l.state.FindRecord(node.ID).AdmissionCount
	if s.summarySentAt == 0 || l.now.Sub(s.summarySentAt) >= timing.SummaryInterval {
		directive.Summary, s.summarySentAt = l.getSummary(), l.now
	}
	if l.addAdmission(node, s, directive) {
		l.addUpdates(node, s, directive)
		directive.Disk = l.makeDiskDirective(node, s)
	}
	l.options.SendEnvelope(node.ID, &controlpb.Envelope{Directive: directive})
}

func (l *Leader) addUpdates(node *topology.Node, s *session, directive *controlpb.Directive) {
	state, report := l.state, s.report
	version := state.Topology.Version
	isResendDue := s.topologySentAt == 0 || l.now.Sub(s.topologySentAt) >= timing.TopologyResendInterval
	if report.TopologyVersion < version && (s.topologySent < version || isResendDue) {
		directive.Topology = state.GetTopologyUpdate(report.TopologyVersion)
		s.topologySent, s.topologySentAt = version, l.now
	}
	if report.SettingsVersion < state.Stored.SettingsVersion {
		directive.Settings, directive.SettingsVersion = state.Stored.Settings, state.Stored.SettingsVersion
	}
	set := state.Mode.Sets[node.Site]
	if report.SetVersion < set.Version {
		directive.Set = metadata.EncodeGuardedSet(&state.Mode, node.Site)
	}
	if len(set.Nodes) > 0 {
		directive.PreparedId = uint64(l.modeMachine.GetPreparedID())
		if otherSet := state.Mode.Sets[node.Site.GetOther()]; otherSet.Version > 0 {
			directive.OtherSiteSet = metadata.EncodeNodeSet(otherSet)
		}
	}
	if s.recoveredID == state.Mode.ActiveID {
		directive.RecoveredCount = s.recoveredCount
	}
	l.addFloor(node, s, directive)
	directive.CatchUpBudget, s.sentCatchUpBudget = s.catchUpBudget, s.catchUpBudget
	directive.ProtectedCatchUpRate = s.protectedCatchUpRate
}
