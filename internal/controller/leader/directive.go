package leader

import (
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/controller/session"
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
	copyVersion                      uint64
	setVersions                      [base.SiteCount]uint64
	// isPrimarySetWithheld is set while the primary site's node set waits for the other site.
	isPrimarySetWithheld bool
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
		topologyVersion: state.Topology.Version, settingsVersion: state.Stored.SettingsVersion, copyVersion: state.Stored.CopyVersion,
		setVersions:          [...]uint64{state.Mode.Sets[0].Version, state.Mode.Sets[1].Version},
		isPrimarySetWithheld: !l.switchover.MayPublishSet(state.Topology.PrimarySite),
	}
	if current.promotion != l.published.promotion {
		l.summary = nil
		for _, s := range l.sessions.IterateStorageNodes {
			s.SummarySentAt = 0
		}
	}
	isActivation := current.activeID != l.published.activeID && l.published.activeID != 0
	if isActivation {
		l.propagation = propagation{activatedAt: l.now, lastAt: l.now, pending: map[base.NodeID]bool{}}
	}
	isFloorPushDue := l.floor.TakeFloorChange()
	for node, s := range l.sessions.IterateStorageNodes {
		hasNewAdmission := s.AdmissionPushed != state.FindRecord(node.ID).AdmissionCount
		switch {
		case !l.sessions.IsFresh(s):
			l.refreshAdmitted(node, s)
			l.pollNode(node, s)
		case current != l.published || hasNewAdmission || l.gate.IsWitnessPushDue(node, s) || isFloorPushDue:
			l.refreshAdmitted(node, s)
			if isActivation && l.sessions.IsUp(s) {
				l.propagation.pending[node.ID] = true
			}
			l.sendDirective(node, &controlpb.Directive{}, s.Header.Incarnation)
		}
	}
	if current != l.published {
		l.published, l.summary = current, nil
	}
}

func (l *Leader) pollNode(node *topology.Node, s *session.Session) {
	delete(l.propagation.pending, node.ID)
	if s.PolledAt == 0 || l.now.Sub(s.PolledAt) >= timing.ReportPollInterval {
		s.PolledAt = l.now
		poll := &controlpb.Directive{Term: uint64(l.proposer.GetTerm())}
		l.options.SendEnvelope(node.ID, &controlpb.Envelope{Directive: poll})
	}
}

// sendDirective completes directive with all that the node's process lacks, and sends it.
func (l *Leader) sendDirective(node *topology.Node, directive *controlpb.Directive, incarnation base.IncarnationID) {
	s := l.sessions.Get(node.ID)
	if incarnation != s.Header.Incarnation {
		return
	}
	directive.Term, directive.Incarnation = uint64(l.proposer.GetTerm()), uint64(incarnation)
	directive.ConditionsVersion, directive.SentInstant = s.Conditions.GetVersion(), int64(l.now)
	l.addModeProgress(directive)
	s.AdmissionPushed = l.state.FindRecord(node.ID).AdmissionCount
	if s.SummarySentAt == 0 || l.now.Sub(s.SummarySentAt) >= timing.SummaryInterval {
		directive.Summary, s.SummarySentAt = l.getSummary(), l.now
	}
	if l.gate.AddAdmission(node, s, directive, l.readyAt) {
		l.addUpdates(node, s, directive)
		directive.Disk = l.gate.MakeDiskDirective(node, s)
	}
	l.options.SendEnvelope(node.ID, &controlpb.Envelope{Directive: directive})
}

func (l *Leader) addUpdates(node *topology.Node, s *session.Session, directive *controlpb.Directive) {
	state, report := l.state, s.Report
	version := state.Topology.Version
	isResendDue := s.TopologySentAt == 0 || l.now.Sub(s.TopologySentAt) >= timing.TopologyResendInterval
	if report.TopologyVersion < version && (s.TopologySent < version || isResendDue) {
		directive.Topology = state.GetTopologyUpdate(report.TopologyVersion)
		s.TopologySent, s.TopologySentAt = version, l.now
	}
	if report.SettingsVersion < state.Stored.SettingsVersion {
		directive.Settings, directive.SettingsVersion = state.Stored.Settings, state.Stored.SettingsVersion
	}
	if report.CopyVersion < state.Stored.CopyVersion {
		directive.Copy = state.GetCopy()
	}
	set := state.Mode.Sets[node.Site]
	if report.SetVersion < set.Version && l.switchover.MayPublishSet(node.Site) {
		directive.Set = metadata.EncodeGuardedSet(&state.Mode, node.Site)
	}
	if len(set.Nodes) > 0 {
		directive.PreparedId = uint64(l.modeMachine.GetPreparedID())
		if otherSet := state.Mode.Sets[node.Site.GetOther()]; otherSet.Version > 0 && l.switchover.MayAnnounceSet(node.Site.GetOther()) {
			directive.OtherSiteSet = metadata.EncodeNodeSet(otherSet)
		}
	}
	if s.RecoveredID == state.Mode.ActiveID {
		directive.RecoveredCount = s.RecoveredCount
	}
	directive.FullDiskAction = uint32(l.moves.GetFullDiskAction(node.ID))
	l.floor.AddFloor(node, s, directive)
	l.linkBudget.AddShare(node.ID, directive)
}
