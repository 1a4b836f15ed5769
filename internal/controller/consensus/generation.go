package consensus

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/losses"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// NodeEvidence is what the frames of storage nodes have shown to this process, whether or not it leads.
type NodeEvidence struct {
	// RemoteContact is the arrival of the last frame from a storage node of the other site.
	RemoteContact env.Instant
	// StateID and the versions are the highest that any storage node has reported in this generation.
	StateID                                       base.StateID
	TopologyVersion, SettingsVersion, CopyVersion uint64
	// hasFrame is set once a frame of any storage node has arrived.
	hasFrame bool
}

// ObserveNodeFrame records a frame of the cluster from any process but a controller. report is nil unless
// the frame is one. It returns the sender, or nil if that is not a storage node of the applied state.
func (r *Replica) ObserveNodeFrame(header *wire.Header, report *controlpb.Report) *topology.Node {
	if r.state == nil {
		return nil
	}
	r.observeGeneration(header.Generation)
	node := r.state.Topology.FindNode(header.From.GetNode())
	if node == nil || node.Role != topology.RoleStorage {
		return nil
	}
	r.nodeEvidence.hasFrame = true
	if serial := header.From.GetStoreSerial(); serial == 0 || serial >= node.StoreSerial {
		contact := r.nodeContacts[node.ID]
		contact.RecordMessage(r.now)
		contact.isDiskEmpty = serial == 0
		r.nodeContacts[node.ID] = contact
	}
	if node.Site != r.options.Self.Site {
		r.nodeEvidence.RemoteContact = r.now
	}
	if header.Generation == r.state.Topology.Generation {
		r.nodeEvidence.StateID = max(r.nodeEvidence.StateID, header.StateID)
		r.nodeEvidence.TopologyVersion = max(r.nodeEvidence.TopologyVersion, report.GetTopologyVersion(), report.GetFollowedTopologyVersion())
		r.nodeEvidence.SettingsVersion = max(r.nodeEvidence.SettingsVersion, report.GetStoredSettingsVersion())
		r.nodeEvidence.CopyVersion = max(r.nodeEvidence.CopyVersion, report.GetCopyVersion())
	}
	return node
}

// IsForeign reports whether a frame comes from another cluster.
func (r *Replica) IsForeign(header *wire.Header) bool {
	return r.state != nil && header.ClusterID != 0 && header.ClusterID != r.state.Topology.ClusterID
}

// observeGeneration stops all participation in a generation that a promotion has ended.
func (r *Replica) observeGeneration(generation base.Generation) {
	if r.state == nil || r.isSuperseded || generation <= r.state.Topology.Generation {
		return
	}
	r.logger.Warn("a promotion has ended this generation",
		"generation", r.state.Topology.Generation, "new_generation", generation)
	r.leaveGroup()
}

// leaveGroup keeps the state, which the later group may need.
func (r *Replica) leaveGroup() {
	r.isSuperseded, r.storage.needsCheckpoint = true, true
	for _, other := range r.peers {
		other.witness = nil // It must not count again once this replica has joined the new group.
	}
	r.group.StepDown()
	r.updateLeadership()
}

// reviewConfirmation runs when another controller has restarted, before any message can pass the confirmation to it. If the
// voters that kept running are no quorum, the site had no controller leader, and an operator may have replaced it.
func (r *Replica) reviewConfirmation() {
	r.isGenerationConfirmed = r.isGenerationConfirmed && makeQuorumRule(r.group.GetConfig())(func(id base.NodeID) bool {
		other := r.findPeer(id)
		return id == r.options.Self.ID || other != nil && r.isParticipating(other) && other.last.GenerationConfirmed
	})
}

// listFinalEvents returns the audit log of a generation that has ended. An event that is in the Raft log but
// not applied may have taken effect, so it is included and marked.
func (r *Replica) listFinalEvents() []*twinkvv1.AuditEvent {
	events := slices.Clone(r.state.Stored.Audit)
	for _, change := range r.listUnappliedChanges() {
		for _, event := range change.Events {
			event.Detail, event.Unconfirmed = event.Detail+controlpb.UnconfirmedSuffix, true
			events = append(events, event)
		}
	}
	return events
}

// mergeFinalLosses returns the ledger of a generation that has ended, with the recoveries that may have taken effect.
func (r *Replica) mergeFinalLosses() losses.Ledger {
	ledger := r.state.GetLosses()
	for _, change := range r.listUnappliedChanges() {
		ledger = ledger.Merge(losses.Decode(change.Losses))
	}
	return ledger
}

func (r *Replica) listUnappliedChanges() (changes []*controlpb.Change) {
	for _, entry := range r.listUnappliedEntries() {
		if change := new(controlpb.Change); entry.Kind == raft.EntryNormal && proto.Unmarshal(entry.Data, change) == nil {
			changes = append(changes, change)
		}
	}
	return changes
}

func (r *Replica) listUnappliedEntries() []raft.Entry {
	return r.group.GetEntries(r.group.GetAppliedMeta().Index+1, r.group.GetLastID().Index, math.MaxInt32)
}

func (r *Replica) countAuditEvents() uint32 {
	if r.state == nil {
		return 0
	}
	return uint32(min(len(r.state.Stored.Audit), metadata.MaxAuditCount))
}

// describeLogEnd returns nil if the replica has no group.
func (r *Replica) describeLogEnd() *controlpb.LogEnd {
	if r.state == nil {
		return nil
	}
	last := r.group.GetLastID()
	return &controlpb.LogEnd{Generation: r.state.Stored.Generation, Term: uint64(last.Term), Index: uint64(last.Index)}
}

// compareHistory is positive if this replica has later audit events than the sender of other. Full audit logs have the
// same length, so the ends of the Raft logs order those.
func (r *Replica) compareHistory(other *controlpb.PeerMessage) int {
	count, end := r.countAuditEvents(), r.describeLogEnd()
	if min(count, other.AuditCount) < metadata.MaxAuditCount {
		return cmp.Compare(count, other.AuditCount)
	}
	return cmp.Or(cmp.Compare(end.Generation, other.LogEnd.GetGeneration()),
		cmp.Compare(end.Term, other.LogEnd.GetTerm()), cmp.Compare(end.Index, other.LogEnd.GetIndex()))
}
