// Package session holds what the controller leader has received from each storage node, and has sent to it.
//
// A Table lasts for one term and persists nothing. A node counts as up only by a report that is younger than
// timing.ReportTimeout and comes from its last admitted process.
package session

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/controller/clusterstatus"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/liveness"
)

// Session is the leader's knowledge of one storage node.
type Session struct {
	// CreatedAt is the first use of the session.
	CreatedAt env.Instant
	// Report is the last one, and never nil. Header and Contact belong to it.
	Report  *controlpb.Report
	Header  wire.Header
	Contact liveness.Contact
	// StartedAt is the arrival of the first report of that process.
	StartedAt env.Instant
	// IsAdmitted is set if the report comes from the last admitted process, on the current disk.
	IsAdmitted bool
	// ReplacedAt is when all shards were first independent of a removed node, or zero.
	ReplacedAt env.Instant
	// Witness is the highest sequence that an admitted process has reported. It may not be committed yet.
	Witness *controlpb.Witness
	// UpAt is the last time that the node was up, or that its absence did not count towards a repair.
	UpAt env.Instant
	// IsolatedSince is the arrival of the first of the consecutive reports in which the node reaches less than half of its peers
	// in the other site. It is zero unless the last report is one of them.
	IsolatedSince env.Instant
	// Conditions is the last list of this process, or nil.
	Conditions *controlpb.ShardConditions
	// Handovers are the recent reports that had more leaders than the following one.
	Handovers []clusterstatus.Handover

	// QuorumSize is that of the last serving lease of this process. It was first granted to the report with SentInstant QuorumSizeSince.
	QuorumSize      uint32
	QuorumSizeSince int64

	// RecoveredCount is the received length of the process's list of shards that are recovered in state RecoveredID.
	RecoveredID    base.StateID
	RecoveredCount uint32

	// When the node was last asked for a report, and last sent a summary and a topology. Zero makes the next one due.
	PolledAt, SummarySentAt, TopologySentAt env.Instant
	// TopologySent is the version of that topology.
	TopologySent uint64
	// AdmissionPushed and WitnessPushed are the record's admission count and witness sequence at the last directive.
	AdmissionPushed, WitnessPushed uint64
}

// Table has the sessions of one term.
type Table struct {
	state  *metadata.State
	now    env.Instant
	byNode map[base.NodeID]*Session
}

// NewTable returns a table without reports. state must remain the applied state.
func NewTable(state *metadata.State, now env.Instant) *Table {
	return &Table{state: state, now: now, byNode: map[base.NodeID]*Session{}}
}

// SetNow sets the instant at which the age of each report is evaluated.
func (t *Table) SetNow(now env.Instant) { t.now = now }

func (t *Table) GetNow() env.Instant { return t.now }

// Get returns the session of a node, which has an empty report until the node sends one.
func (t *Table) Get(id base.NodeID) *Session {
	if t.byNode[id] == nil {
		t.byNode[id] = &Session{CreatedAt: t.now, Report: &controlpb.Report{}, UpAt: t.now}
	}
	return t.byNode[id]
}

// IterateStorageNodes yields each storage node that is not removed, in ID order.
func (t *Table) IterateStorageNodes(yield func(*topology.Node, *Session) bool) {
	nodes := t.state.Topology.Nodes
	for index := range nodes {
		node := &nodes[index]
		if node.Role == topology.RoleStorage && node.State != topology.NodeRemoved &&
			!yield(node, t.Get(node.ID)) {
			return
		}
	}
}

func (t *Table) IsFresh(s *Session) bool {
	return s.Contact.IsLive(t.now, timing.ReportTimeout)
}

func (t *Table) IsUp(s *Session) bool {
	load := s.Report.Load
	return s.IsAdmitted && t.IsFresh(s) && !load.GetDiskStalled() && !load.GetNetworkStalled() && !load.GetWithdrawn()
}

// CountRunningNodes returns the number of admitted storage nodes that report, or that have had no time to report in this term.
func (t *Table) CountRunningNodes() (count int) {
	for _, s := range t.IterateStorageNodes {
		if s.IsAdmitted && t.IsFresh(s) || t.now.Sub(s.CreatedAt) < timing.ReportTimeout {
			count++
		}
	}
	return count
}

// PruneHandovers drops the expired handovers of s, and returns the others.
func (t *Table) PruneHandovers(s *Session) []clusterstatus.Handover {
	s.Handovers = slices.DeleteFunc(s.Handovers, func(handover clusterstatus.Handover) bool {
		return t.now.Sub(handover.ReceivedAt) >= timing.ReportTimeout
	})
	return s.Handovers
}

func (t *Table) HasReportedSince(s *Session, since env.Instant) bool {
	return t.IsFresh(s) && s.Contact.GetInstant() >= since
}

func (t *Table) GetChallenge(record *controlpb.NodeRecord) uint64 {
	return uint64(t.state.Stored.Generation)<<32 + record.AdmissionCount + 1
}

// HasAdmission reports whether the last committed admission of node names the process and disk of s.
//
// A process reports no store serial until its admission is durable. If its disk is retired before that, it is admitted
// again with a higher store serial, but it keeps the first one. It must then discard the disk.
func (t *Table) HasAdmission(node *topology.Node, s *Session) bool {
	record, storeSerial := t.state.FindRecord(node.ID), s.Header.From.GetStoreSerial()
	isRetired := storeSerial != 0 && storeSerial < node.StoreSerial
	return node.State != topology.NodeRemoved && !isRetired && record.DiskId == s.Report.DiskId &&
		record.Incarnation == uint64(s.Header.Incarnation)
}

// RecordReport replaces the report of s, and reports whether the new one can change a decision.
func (t *Table) RecordReport(s *Session, header *wire.Header, report *controlpb.Report) (isDecisionDue bool) {
	// This includes a process that has transferred its leaderships and restarted between two reports.
	if t.IsUp(s) && report.Load.GetLeaderCount() < s.Report.Load.GetLeaderCount() {
		s.Handovers = append(t.PruneHandovers(s),
			clusterstatus.Handover{ReceivedAt: s.Contact.GetInstant(), Load: s.Report.Load, Conditions: s.Conditions})
	}
	if header.Incarnation != s.Header.Incarnation {
		s.RecoveredID, s.TopologySentAt, s.SummarySentAt = 0, 0, 0
		s.Conditions, s.StartedAt, s.QuorumSize = nil, t.now, 0
	}
	if conditions := report.Load.GetConditions(); conditions.GetVersion() > s.Conditions.GetVersion() {
		s.Conditions = conditions
	}
	isDecisionDue = header.StateID != s.Header.StateID || affectsDecision(s.Report, report)
	if peers := report.Load.GetRemotePeers(); 2*peers.GetLiveCount() >= peers.GetCount() || report.Unanswered || !t.IsUp(s) {
		s.IsolatedSince = 0
	} else {
		s.IsolatedSince = cmp.Or(s.IsolatedSince, t.now)
	}
	s.Header, s.Report = *header, report
	s.Contact.RecordMessage(t.now)
	return isDecisionDue
}

// affectsDecision reports whether next has news for a fence, an admission, an attachment or a mode switch.
func affectsDecision(previous, next *controlpb.Report) bool {
	return next.Fenced != previous.Fenced || next.Challenge != previous.Challenge ||
		next.Disk.GetAwaitedSequence() != previous.Disk.GetAwaitedSequence() ||
		next.PreparedId != previous.PreparedId || next.SetVersion != previous.SetVersion ||
		next.ConsentedSyncId != previous.ConsentedSyncId || next.BarrierId != previous.BarrierId ||
		len(next.RecoveredShards) > 0 || (next.Load.GetBlockedCount() == 0) != (previous.Load.GetBlockedCount() == 0)
}
