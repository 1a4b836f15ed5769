package roster

import (
	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// The promoted site may never have heard of a `node add` or a `node remove` of the fenced generation. A controller of that
// generation returns its node table with its admission challenge, and loses that table with its admission.

// DecideFencedMembership repeats one such command. It must precede the admissions.
func (r *Roster) DecideFencedMembership() *controlpb.Change {
	for _, peer := range r.Group.ListPeers() {
		if len(peer.Message.GetFinalNodes()) == 0 || !peer.IsLive || !r.State.IsFromFencedGeneration(&peer.Header) {
			continue
		}
		for _, node := range peer.Message.FinalNodes {
			if change, detail := r.repeatNodeChange(node); change != nil {
				return r.Audit.AddEvent(change, controlpb.EventNode, "%s, as in generation %d", detail, peer.Header.Generation)
			}
		}
	}
	return nil
}

// repeatNodeChange returns nil unless this generation lacks the addition or the removal of fenced, and nothing in it conflicts with that.
func (r *Roster) repeatNodeChange(fenced *controlpb.Node) (change *controlpb.Change, detail string) {
	node, isRemoved := r.State.Topology.FindNode(base.NodeID(fenced.GetSpec().GetId())), topology.NodeState(fenced.State) == topology.NodeRemoved
	if node == nil && !isRemoved {
		change, detail, _ = r.AddNode(proto.CloneOf(fenced.Spec), "") // A later node with its name or address takes precedence.
		return change, detail
	}
	if node == nil || !isRemoved || node.State == topology.NodeRemoved || node.Name != fenced.Spec.Name {
		return nil, ""
	}
	// A node of the promoted site can have taken part in the promotion, or hold the last copy of an unavailable shard.
	record := proto.CloneOf(r.State.FindRecord(node.ID))
	hasAllShards := !r.State.HasUnplacedShards() && len(r.State.Stored.Promotion.GetUnimportedShards()) == 0
	isInPrimarySite := node.Site == r.State.Topology.PrimarySite
	if isInPrimarySite && (!r.State.IsLate(node) || !hasAllShards) {
		return nil, ""
	}
	// A node can be admitted before any controller of the fenced generation returns.
	switch {
	case record.DiskId == 0:
	case node.Role == topology.RoleController:
		if r.checkControllerRemoval(node) != nil {
			return nil, ""
		}
	case record.RemovalPending || r.requireReplacements(node, false) != nil:
		return nil, ""
	default:
		record.Node.State, record.RemovalPending = uint32(topology.NodeDraining), true
		return makeNodeChange(record), "started to drain " + node.Name + " for its removal"
	}
	record.Node.State = uint32(topology.NodeRemoved)
	return makeNodeChange(record), "removed " + node.Name
}

// DecidePendingRemovals removes a node that repeatNodeChange has drained. A node that is down needs a survey, which only
// an operator's request can start.
func (r *Roster) DecidePendingRemovals() *controlpb.Change {
	for node, s := range r.Sessions.IterateStorageNodes {
		isEmpty := r.Sessions.IsUp(s) && s.Report.Load.GetReplicaCount() == 0
		if !isEmpty || node.State != topology.NodeDraining || !r.State.FindRecord(node.ID).RemovalPending {
			continue
		}
		if change, detail, err := r.RemoveNode(node.Name, ""); err == nil {
			return r.Audit.AddEvent(change, controlpb.EventNode, "%s, as in an earlier generation", detail)
		}
	}
	return nil
}
