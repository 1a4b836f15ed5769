package leader

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/session"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

// ReceiveReport records the report of a storage node, and answers it with a directive.
func (l *Leader) ReceiveReport(now env.Instant, node *topology.Node, header *wire.Header, report *controlpb.Report) {
	l.setNow(now)
	s := l.sessions.Get(node.ID)
	if l.sessions.RecordReport(s, header, report) {
		l.isDecisionDue = true
	}
	l.refreshAdmitted(node, s)
	if s.IsAdmitted {
		l.observeAdmittedReport(node, s)
	}
	l.sendDirective(node, &controlpb.Directive{ServingLease: l.grantServingLease(node, s)}, header.Incarnation)
}

// refreshAdmitted recomputes s.IsAdmitted, so that the reports of a replaced disk never count.
func (l *Leader) refreshAdmitted(node *topology.Node, s *session.Session) {
	s.IsAdmitted = s.Report.Admitted && s.Header.Generation == l.state.Topology.Generation &&
		s.Header.From == node.GetStore() && l.sessions.HasAdmission(node, s)
	if !s.IsAdmitted {
		l.modeMachine.ForgetNode(node.ID)
	}
}

func (l *Leader) observeAdmittedReport(node *topology.Node, s *session.Session) {
	report, load := s.Report, s.Report.Load
	if s.Witness.GetDiskId() != report.DiskId || uint64(s.Header.Sequence) >= s.Witness.Sequence {
		s.Witness = controlpb.EncodeWitness(&s.Header, report.DiskId)
		s.Witness.Detached = report.Disk.GetDetached()
	}
	l.modeMachine.ObserveReport(l.now, node.ID, mode.Report{
		Site: node.Site, StateID: s.Header.StateID,
		PreparedID: base.StateID(report.PreparedId), SetVersion: report.SetVersion,
		ConsentedSyncID: base.StateID(report.ConsentedSyncId), BarrierID: base.StateID(report.BarrierId),
		BlockedCount: int(load.GetBlockedCount()), LeaseSettingsVersion: report.LeaseSettingsVersion,
		BlockedWait:         time.Duration(load.GetBlockedWaitNs()),
		RemotePeerCount:     int(load.GetRemotePeers().GetCount()),
		LiveRemotePeerCount: int(load.GetRemotePeers().GetLiveCount()),
	})
	activeID := l.state.Mode.ActiveID
	if s.RecoveredID != activeID {
		s.RecoveredID, s.RecoveredCount = activeID, 0
	}
	if base.StateID(report.RecoveredStateId) == activeID {
		l.modeMachine.ObserveRecovered(activeID, controlpb.ConvertIDs[base.ShardID](report.RecoveredShards))
		if report.RecoveredOffset <= s.RecoveredCount {
			s.RecoveredCount = max(s.RecoveredCount, report.RecoveredOffset+uint32(len(report.RecoveredShards)))
		}
	}
	if report.LeaseRequest != 0 && !l.state.IsFenced() {
		grant := mode.Grant{Node: node.ID, Incarnation: s.Header.Incarnation, Request: report.LeaseRequest}
		l.modeMachine.RequestLease(l.now, grant)
	}
	if l.propagation.pending[node.ID] && s.Header.StateID >= activeID {
		delete(l.propagation.pending, node.ID)
		l.propagation.lastAt = l.now
	}
}

// decideFence stops this generation for good once any node reports a fence against it.
func (l *Leader) decideFence() *controlpb.Change {
	for node, s := range l.sessions.IterateStorageNodes {
		if s.Report.Fenced && l.sessions.IsFresh(s) && s.Header.Generation == l.state.Topology.Generation {
			l.grantor.DropRequests()
			roles := proto.CloneOf(l.state.Stored.Roles)
			roles.Fenced = true
			return l.audit.AddEvent(&controlpb.Change{Roles: roles}, controlpb.EventNode,
				"node %s reports that this generation is fenced", node.Name)
		}
	}
	return nil
}
