package leader

import (
	"cmp"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/controller/clusterstatus"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/liveness"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

// session is the leader's knowledge of one storage node.
type session struct {
	// report is the last one, and never nil. header and contact belong to it.
	report  *controlpb.Report
	header  wire.Header
	contact liveness.Contact
	// startedAt is the arrival of the first report of that process.
	startedAt env.Instant
	// isAdmitted is set if the report comes from the last admitted process, on the current disk.
	isAdmitted bool
	// replacedAt is when areShardsIndependentOf first held for a removed node, or zero.
	replacedAt env.Instant
	// witness is the highest sequence that an admitted process has reported. It may not be committed yet.
	witness *controlpb.Witness
	// upAt is the last time that the node was up, or that its absence did not count towards a repair.
	upAt env.Instant
	// isolatedSince is the arrival of the first of the consecutive reports in which the node reaches less than half of its peers
	// in the other site. It is zero unless the last report is one of them.
	isolatedSince env.Instant
	// conditions is the last list of this process, or nil.
	conditions *controlpb.ShardConditions
	// handovers are the recent reports that had more leaders than the following one.
	handovers []clusterstatus.Handover

	// recoveredCount is the received length of the process's list of shards that are recovered in state recoveredID.
	recoveredID    base.StateID
	recoveredCount uint32
	// catchUpBudget is for the next directive, and sentCatchUpBudget was in the last one.
	catchUpBudget, sentCatchUpBudget int64
	// protectedCatchUpRate is the part of catchUpBudget that comes from budget.ComputeMinimumRate.
	protectedCatchUpRate int64
	// pullingSince is the last time that the node had no backlog across the link, or was down.
	pullingSince env.Instant

	// When the node was last asked for a report, and last sent a summary and a topology. Zero makes the next one due.
	polledAt, summarySentAt, topologySentAt env.Instant
	// topologySent is the version of that topology.
	topologySent uint64
	// admissionPushed and witnessPushed are the record's admission count and witness sequence at the last directive.
	admissionPushed, witnessPushed uint64
}

func (l *Leader) getSession(id base.NodeID) *session {
	if l.sessions[id] == nil {
		l.sessions[id] = &session{report: &controlpb.Report{}, upAt: l.now, pullingSince: l.now}
	}
	return l.sessions[id]
}

// iterateStorageNodes yields each storage node that is not removed, in ID order.
func (l *Leader) iterateStorageNodes(yield func(*topology.Node, *session) bool) {
	nodes := l.state.Topology.Nodes
	for index := range nodes {
		node := &nodes[index]
		if node.Role == topology.RoleStorage && node.State != topology.NodeRemoved &&
			!yield(node, l.getSession(node.ID)) {
			return
		}
	}
}

func (l *Leader) isFresh(s *session) bool {
	return s.contact.IsLive(l.now, timing.ReportTimeout)
}

func (l *Leader) isUp(s *session) bool {
	return s.isAdmitted && l.isFresh(s) && !s.report.Load.GetDiskStalled() && !s.report.Load.GetNetworkStalled()
}

// pruneHandovers drops the expired handovers of s, and returns the others.
func (l *Leader) pruneHandovers(s *session) []clusterstatus.Handover {
	s.handovers = slices.DeleteFunc(s.handovers, func(handover clusterstatus.Handover) bool {
		return l.now.Sub(handover.ReceivedAt) >= timing.ReportTimeout
	})
	return s.handovers
}

// ReceiveReport records the report of a storage node, and answers it with a directive.
func (l *Leader) ReceiveReport(now env.Instant, node *topology.Node, header *wire.Header, report *controlpb.Report) {
	l.now = now
	s := l.getSession(node.ID)
	// This includes a process that has transferred its leaderships and restarted between two reports.
	if l.isUp(s) && report.Load.GetLeaderCount() < s.report.Load.GetLeaderCount() {
		s.handovers = append(l.pruneHandovers(s),
			clusterstatus.Handover{ReceivedAt: s.contact.GetInstant(), Load: s.report.Load, Conditions: s.conditions})
	}
	if header.Incarnation != s.header.Incarnation {
		s.recoveredID, s.topologySentAt, s.summarySentAt = 0, 0, 0
		s.conditions, s.startedAt = nil, now
	}
	if conditions := report.Load.GetConditions(); conditions.GetVersion() > s.conditions.GetVersion() {
		s.conditions = conditions
	}
	if header.StateID != s.header.StateID || affectsDecision(s.report, report) {
		l.isDecisionDue = true
	}
	if peers := report.Load.GetRemotePeers(); 2*peers.GetLiveCount() >= peers.GetCount() || report.Unanswered || !l.isUp(s) {
		s.isolatedSince = 0
	} else {
		s.isolatedSince = cmp.Or(s.isolatedSince, now)
	}
	s.header, s.report = *header, report
	s.contact.RecordMessage(now)
	l.refreshAdmitted(node, s)
	if s.isAdmitted {
		l.observeAdmittedReport(node, s)
	}
	l.sendDirective(node, &controlpb.Directive{}, header.Incarnation)
}

// affectsDecision reports whether next has news for a fence, an admission or a mode switch.
func affectsDecision(previous, next *controlpb.Report) bool {
	return next.Fenced != previous.Fenced || next.Challenge != previous.Challenge ||
		next.PreparedId != previous.PreparedId || next.SetVersion != previous.SetVersion ||
		next.ConsentedSyncId != previous.ConsentedSyncId || next.BarrierId != previous.BarrierId ||
		len(next.RecoveredShards) > 0 || (next.Load.GetBlockedCount() == 0) != (previous.Load.GetBlockedCount() == 0)
}

// refreshAdmitted recomputes s.isAdmitted, so that the reports of a replaced disk never count.
func (l *Leader) refreshAdmitted(node *topology.Node, s *session) {
	s.isAdmitted = s.report.Admitted && s.header.Generation == l.state.Topology.Generation &&
		s.header.From == node.GetStore() && l.hasAdmission(node, s)
	if !s.isAdmitted {
		l.modeMachine.ForgetNode(node.ID)
	}
}

func (l *Leader) observeAdmittedReport(node *topology.Node, s *session) {
	report, load := s.report, s.report.Load
	if s.witness.GetDiskId() != report.DiskId || uint64(s.header.Sequence) >= s.witness.Sequence {
		s.witness = controlpb.EncodeWitness(&s.header, report.DiskId)
		s.witness.Detached = report.Disk.GetDetached()
	}
	l.modeMachine.ObserveReport(l.now, node.ID, mode.Report{
		Site: node.Site, StateID: s.header.StateID,
		PreparedID: base.StateID(report.PreparedId), SetVersion: report.SetVersion,
		ConsentedSyncID: base.StateID(report.ConsentedSyncId), BarrierID: base.StateID(report.BarrierId),
		BlockedCount: int(load.GetBlockedCount()), LeaseSettingsVersion: report.LeaseSettingsVersion,
		BlockedWait:         time.Duration(load.GetBlockedWaitNs()),
		RemotePeerCount:     int(load.GetRemotePeers().GetCount()),
		LiveRemotePeerCount: int(load.GetRemotePeers().GetLiveCount()),
	})
	activeID := l.state.Mode.ActiveID
	if s.recoveredID != activeID {
		s.recoveredID, s.recoveredCount = activeID, 0
	}
	if base.StateID(report.RecoveredStateId) == activeID {
		l.modeMachine.ObserveRecovered(activeID, controlpb.ConvertIDs[base.ShardID](report.RecoveredShards))
		if report.RecoveredOffset <= s.recoveredCount {
			s.recoveredCount = max(s.recoveredCount, report.RecoveredOffset+uint32(len(report.RecoveredShards)))
		}
	}
	if report.LeaseRequest != 0 && !l.state.IsFenced() && !l.mayHaveForgottenAsyncWrites() {
		grant := mode.Grant{Node: node.ID, Incarnation: s.header.Incarnation, Request: report.LeaseRequest}
		l.modeMachine.RequestLease(l.now, grant)
	}
	if l.propagation.pending[node.ID] && s.header.StateID >= activeID {
		delete(l.propagation.pending, node.ID)
		l.propagation.lastAt = l.now
	}
}
