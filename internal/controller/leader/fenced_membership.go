package leader

import (
	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// The promoted site may never have heard of a `node add` or a `node remove` of the fenced generation. A controller of that
// generation returns its node table with its admission challenge, and loses that table with its admission.

// decideFencedMembership repeats one such command. It must precede the admissions.
func (l *Leader) decideFencedMembership() *controlpb.Change {
	for _, peer := range l.group.ListPeers() {
		if len(peer.Message.GetFinalNodes()) == 0 || !peer.IsLive || !l.isFromFencedGeneration(&peer.Header) {
			continue
		}
		for _, node := range peer.Message.FinalNodes {
			if change, detail := l.repeatNodeChange(node); change != nil {
				return l.audit.AddEvent(change, controlpb.EventNode, "%s, as in generation %d", detail, peer.Header.Generation)
			}
		}
	}
	return nil
}

// repeatNodeChange returns nil unless this generation lacks the addition or the removal of fenced, and nothing in it conflicts with that.
func (l *Leader) repeatNodeChange(fenced *controlpb.Node) (change *controlpb.Change, detail string) {
	node, isRemoved := l.state.Topology.FindNode(base.NodeID(fenced.GetSpec().GetId())), topology.NodeState(fenced.State) == topology.NodeRemoved
	if node == nil && !isRemoved {
		change, detail, _ = l.addNode(proto.CloneOf(fenced.Spec), "") // A later node with its name or address takes precedence.
		return change, detail
	}
	if node == nil || !isRemoved || node.State == topology.NodeRemoved || node.Name != fenced.Spec.Name {
		return nil, ""
	}
	// A node of the promoted site can have taken part in the promotion, or hold the last copy of an unavailable shard.
	record := proto.CloneOf(l.state.FindRecord(node.ID))
	hasAllShards := !l.hasUnplacedShards() && len(l.state.Stored.Promotion.GetUnimportedShards()) == 0
	isInPrimarySite := node.Site == l.state.Topology.PrimarySite
	if isInPrimarySite && (record.DiskId != 0 || !l.isLate(node) || !hasAllShards) {
		return nil, ""
	}
	// A node of the fenced site can be admitted before any of its controllers returns.
	if record.DiskId != 0 && (node.Role != topology.RoleStorage || l.isAssigned(node.ID) || l.checkStorageRemoval(node, "") != nil) {
		return nil, ""
	}
	record.Node.State = uint32(topology.NodeRemoved)
	return makeNodeChange(record), "removed " + node.Name
}
