package controller

import (
	"time"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

const (
	// pollInterval is the period at which the leader asks a silent node for a report.
	pollInterval = 500 * time.Millisecond
	// topologyResendInterval keeps a large update from being queued repeatedly.
	topologyResendInterval = 500 * time.Millisecond
	summaryInterval        = 2 * time.Second
)

// session is the leader's knowledge of one storage node.
type session struct {
	header  wire.Header
	report  *controlpb.Report // never nil
	heardAt env.Instant
	// isAdmitted is set if the report comes from the last admitted process, on the current disk.
	isAdmitted bool
	witness    *controlpb.Witness
	// upAt is the last time that the node was up, or that its absence did not count towards a repair.
	upAt env.Instant
	// conditions is the last list of this process, or nil.
	conditions *controlpb.ShardConditions

	recoveredID    base.StateID
	recoveredCount uint32
	// catchUpBudget is for the next directive, and sentCatchUpBudget was in the last one.
	catchUpBudget, sentCatchUpBudget int64
	// pullingSince is the last time that the node had no backlog across the link, or was down.
	pullingSince env.Instant

	polledAt        env.Instant
	summarySentAt   env.Instant
	topologySentAt  env.Instant
	topologySent    uint64
	admissionPushed uint64 // the record's admission count when a directive was last sent
	witnessPushed   uint64 // the sequence of the record's witness, likewise
}

// publication is what the nodes have been told. A difference is pushed at once.
type publication struct {
	// promotion is replaced by every change to it. The nodes learn of such a change from the summary.
	promotion                        *controlpb.PromotionState
	activeID, preparedID             base.StateID
	topologyVersion, settingsVersion uint64
	setVersions                      [base.SiteCount]uint64
}

// propagation measures how long the active state takes to become durable on every reachable node.
type propagation struct {
	activatedAt env.Instant
	lastAt      env.Instant
	pending     map[base.NodeID]bool
}

func (l *leader) getSession(id base.NodeID) *session {
	if l.sessions[id] == nil {
		l.sessions[id] = &session{report: &controlpb.Report{}, upAt: l.now, pullingSince: l.now}
	}
	return l.sessions[id]
}

// iterateStorageNodes yields each storage node that is not removed, in ID order.
func (l *leader) iterateStorageNodes(yield func(*topology.Node, *session) bool) {
	nodes := l.state.topology.Nodes
	for index := range nodes {
		node := &nodes[index]
		if node.Role == topology.RoleStorage && node.State != topology.NodeRemoved && !yield(node, l.getSession(node.ID)) {
			return
		}
	}
}

func (l *leader) isFresh(s *session) bool {
	return s.heardAt != 0 && l.now.Sub(s.heardAt) < mode.ReportTimeout
}

func (l *leader) isUp(s *session) bool {
	return s.isAdmitted && l.isFresh(s) && !s.report.Load.GetDiskStalled()
}

func (l *leader) receiveReport(node *topology.Node, header *wire.Header, report *controlpb.Report) {
	s := l.getSession(node.ID)
	previous := s.report
	if header.Incarnation != s.header.Incarnation {
		s.recoveredID, s.topologySentAt, s.summarySentAt = 0, 0, 0
		s.conditions = nil
	}
	if conditions := report.Load.GetConditions(); conditions.GetVersion() > s.conditions.GetVersion() {
		s.conditions = conditions
	}
	l.isDecisionDue = l.isDecisionDue || header.StateID != s.header.StateID || report.Fenced != previous.Fenced ||
		report.Challenge != previous.Challenge || report.PreparedId != previous.PreparedId || report.SetVersion != previous.SetVersion ||
		len(report.RecoveredShards) > 0 || (report.Load.GetBlockedCount() == 0) != (previous.Load.GetBlockedCount() == 0)
	s.header, s.report, s.heardAt = *header, report, l.now
	if l.refreshAdmitted(node, s) {
		l.observeAdmittedReport(node, s)
	}
	l.sendDirective(node, &controlpb.Directive{}, header.Incarnation)
}

// refreshAdmitted recomputes s.isAdmitted, so that the reports of a replaced disk never count.
func (l *leader) refreshAdmitted(node *topology.Node, s *session) bool {
	s.isAdmitted = s.report.Admitted && s.header.Generation == l.state.topology.Generation && s.header.From == node.GetStore() && l.hasAdmission(node, s)
	if !s.isAdmitted {
		l.mode.ForgetNode(node.ID)
	}
	return s.isAdmitted
}

func (l *leader) observeAdmittedReport(node *topology.Node, s *session) {
	report, load := s.report, s.report.Load
	if s.witness.GetDiskId() != report.DiskId || uint64(s.header.Sequence) >= s.witness.Sequence {
		s.witness = controlpb.EncodeWitness(&s.header, report.DiskId)
		s.witness.Detached = report.Disk.GetDetached()
	}
	l.mode.ObserveReport(l.now, node.ID, mode.Report{
		Site: node.Site, StateID: s.header.StateID, PreparedID: base.StateID(report.PreparedId), SetVersion: report.SetVersion,
		BlockedCount: int(load.GetBlockedCount()), LeaseSettingsVersion: report.LeaseSettingsVersion,
		RemotePeerCount: int(load.GetRemotePeers().GetCount()), LiveRemotePeerCount: int(load.GetRemotePeers().GetLiveCount()),
	})
	activeID := l.state.mode.ActiveID
	if s.recoveredID != activeID {
		s.recoveredID, s.recoveredCount = activeID, 0
	}
	if base.StateID(report.RecoveredStateId) == activeID {
		l.mode.ObserveRecovered(activeID, controlpb.ConvertIDs[base.ShardID](report.RecoveredShards))
		if report.RecoveredOffset <= s.recoveredCount {
			s.recoveredCount = max(s.recoveredCount, report.RecoveredOffset+uint32(len(report.RecoveredShards)))
		}
	}
	if report.LeaseRequest != 0 && !l.state.stored.Roles.Fenced {
		l.mode.RequestLease(l.now, mode.Grant{Node: node.ID, Incarnation: s.header.Incarnation, Request: report.LeaseRequest})
	}
	if l.propagation.pending[node.ID] && s.header.StateID >= activeID {
		delete(l.propagation.pending, node.ID)
		l.propagation.lastAt = l.now
	}
}

// sendDirective completes directive with all that the node's process lacks, and sends it.
func (l *leader) sendDirective(node *topology.Node, directive *controlpb.Directive, incarnation base.IncarnationID) {
	s := l.getSession(node.ID)
	if incarnation != s.header.Incarnation {
		return
	}
	directive.Term, directive.Incarnation = uint64(l.term), uint64(incarnation)
	directive.ConditionsVersion = s.conditions.GetVersion()
	s.admissionPushed = l.state.findRecord(node.ID).AdmissionCount
	if s.summarySentAt == 0 || l.now.Sub(s.summarySentAt) >= summaryInterval {
		directive.Summary, s.summarySentAt = l.getSummary(), l.now
	}
	if l.addAdmission(node, s, directive) {
		l.addUpdates(node, s, directive)
		directive.Disk = l.makeDiskDirective(node, s)
	}
	l.sendEnvelope(node.ID, &controlpb.Envelope{Directive: directive})
}

func (l *leader) addUpdates(node *topology.Node, s *session, directive *controlpb.Directive) {
	state, report := l.state, s.report
	version := state.topology.Version
	if report.TopologyVersion < version && (s.topologySent < version || s.topologySentAt == 0 || l.now.Sub(s.topologySentAt) >= topologyResendInterval) {
		directive.Topology, s.topologySent, s.topologySentAt = state.getTopologyUpdate(report.TopologyVersion), version, l.now
	}
	if report.SettingsVersion < state.stored.SettingsVersion {
		directive.Settings, directive.SettingsVersion = state.stored.Settings, state.stored.SettingsVersion
	}
	set := state.mode.Sets[node.Site]
	if report.SetVersion < set.Version {
		directive.Set = encodeNodeSet(set)
	}
	if len(set.Nodes) > 0 {
		directive.PreparedId = uint64(l.mode.GetPreparedID())
	}
	if s.recoveredID == state.mode.ActiveID {
		directive.RecoveredCount = s.recoveredCount
	}
	directive.CatchUpBudget, s.sentCatchUpBudget = s.catchUpBudget, s.catchUpBudget
}

// publishChanges pushes a directive to each reachable node that a change concerns.
func (l *leader) publishChanges() {
	state := l.state
	current := publication{
		promotion: state.stored.Promotion,
		activeID:  state.mode.ActiveID, preparedID: l.mode.GetPreparedID(),
		topologyVersion: state.topology.Version, settingsVersion: state.stored.SettingsVersion,
		setVersions: [...]uint64{state.mode.Sets[0].Version, state.mode.Sets[1].Version},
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
	for node, s := range l.iterateStorageNodes {
		switch {
		case !l.isFresh(s):
			l.refreshAdmitted(node, s)
			l.pollNode(node, s)
		case current != l.published || s.admissionPushed != state.findRecord(node.ID).AdmissionCount || l.isWitnessPushDue(node, s):
			if l.refreshAdmitted(node, s) && isActivation && l.isUp(s) {
				l.propagation.pending[node.ID] = true
			}
			l.sendDirective(node, &controlpb.Directive{}, s.header.Incarnation)
		}
	}
	if current != l.published {
		l.published, l.summary = current, nil
	}
}

func (l *leader) pollNode(node *topology.Node, s *session) {
	delete(l.propagation.pending, node.ID)
	if s.polledAt == 0 || l.now.Sub(s.polledAt) >= pollInterval {
		s.polledAt = l.now
		l.sendEnvelope(node.ID, &controlpb.Envelope{Directive: &controlpb.Directive{Term: uint64(l.term)}})
	}
}

// tickSessions does the periodic work that needs no change of the replicated state.
func (l *leader) tickSessions() {
	l.updateContinuity()
	if l.grantor.GetRound()%uint64(mode.ReportInterval/tickInterval) == 0 {
		l.summary = nil
		l.divideBudget()
		l.updateLeaseAlarm()
		l.updatePromotionAlarm()
		l.updateCatchUpEstimate()
	}
}
