package leader

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/consensus"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/drift"
)

// relocationInterval keeps two processes with one identity from flooding the audit log with their addresses.
const relocationInterval = time.Second

// findConfiguration returns what the admitted process of node has reported lately, or nil.
func (l *Leader) findConfiguration(node *topology.Node) *controlpb.ProcessConfiguration {
	if node.ID == l.options.Self.ID {
		return controlpb.EncodeConfiguration(l.options.Drift, l.state.Topology)
	}
	if node.Role == topology.RoleController {
		if peer := l.group.GetPeer(node.ID); l.isCurrentController(peer) {
			return peer.Message.Configuration
		}
	} else if s := l.sessions.Get(node.ID); s.IsAdmitted && l.sessions.IsFresh(s) {
		return s.Report.Configuration
	}
	return nil
}

// isCurrentController reports whether peer takes part in the group with the disk that was last admitted.
func (l *Leader) isCurrentController(peer consensus.PeerView) bool {
	return peer.IsParticipating && peer.Message.DiskId == l.state.FindRecord(peer.Node.ID).GetDiskId()
}

// decideRelocations records the addresses of the processes that have started at new ones.
func (l *Leader) decideRelocations() *controlpb.Change {
	if l.now < l.nextRelocationAt {
		return nil
	}
	change := &controlpb.Change{}
	for _, node := range l.state.Topology.Nodes {
		spec := l.findConfiguration(&node).GetRelocation()
		if spec == nil {
			continue
		}
		listed := controlpb.DecodeNode(&controlpb.Node{Spec: spec})
		if listed.ID != node.ID || !drift.IsRelocated(&listed, l.state.Topology) {
			continue
		}
		l.audit.AddEvent(change, controlpb.EventNode, "%s started at new addresses, with peer address %s",
			node.Name, spec.PeerAddress)
		node.Addresses = listed.Addresses
		record := proto.CloneOf(l.state.FindRecord(node.ID))
		record.Node.Spec = controlpb.EncodeSpec(&node)
		change.Nodes = append(change.Nodes, record)
	}
	if len(change.Nodes) == 0 {
		return nil
	}
	l.nextRelocationAt = l.now.Add(relocationInterval)
	return change
}
