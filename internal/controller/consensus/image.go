package consensus

import (
	"fmt"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

func (r *Replica) encodeImage() *controlpb.Image {
	return &controlpb.Image{Meta: raft.AppendImageMeta(nil, r.group.GetAppliedMeta()), State: r.state.Encode()}
}

func decodeImage(image *controlpb.Image) (*metadata.State, raft.ImageMeta, error) {
	reader := codec.MakeReader(image.Meta)
	meta := raft.ReadImageMeta(&reader)
	if reader.Finish() != nil || meta.Config == nil {
		return nil, meta, fmt.Errorf("%w: image has no valid configuration", codec.ErrMalformed)
	}
	state, err := metadata.DecodeState(image.State)
	return state, meta, err
}

// isImageDue reports whether to send an image to a lagging member, or to a member that has not joined yet.
func (r *Replica) isImageDue(other *peer) bool {
	switch {
	case r.state == nil, r.isSuperseded, !r.isVerified, !r.isLive(other):
		return false
	case other.imageSentAt != 0 && r.now.Sub(other.imageSentAt) < timing.ControllerImageInterval:
		return false
	case r.isInGroup(other):
		return r.leadership != nil && other.last.NeedsImage
	default:
		return findReplicaID(r.state, r.group.GetAppliedMeta().Config, other.node.ID, other.last.DiskId) != 0
	}
}

// findReplicaID returns the member that state binds to the disk of a controller, or zero.
func findReplicaID(state *metadata.State, config *raft.Config, node base.NodeID, diskID uint64) base.ReplicaID {
	record, member := state.FindRecord(node), config.FindNode(node)
	if record == nil || member == nil {
		return 0
	}
	if record.DiskId != diskID || uint32(member.ID.GetStore().GetStoreSerial()) != record.Node.StoreSerial {
		return 0
	}
	return member.ID
}

// receiveImage joins the group of sender, or catches up within it.
func (r *Replica) receiveImage(sender *peer) error {
	state, meta, err := decodeImage(sender.last.Image)
	if err != nil {
		return err
	}
	if !r.isInGroup(sender) {
		id := findReplicaID(state, meta.Config, r.options.Self.ID, r.storage.diskID)
		if id != 0 && r.mayJoin(sender) {
			r.logger.Info("joined the controller group", "generation", state.Topology.Generation, "replica", id)
			r.startGroup(id, state, raft.InitialState{Applied: meta, Previous: meta.EntryID})
		}
		return nil
	}
	if !r.isVerified || r.isSuperseded || !r.needsImage || r.leadership != nil {
		return nil
	}
	if meta.Index > r.group.GetCommitIndex() {
		r.state, r.storage.needsCheckpoint = state, true
		r.group.InstallImage(base.Term(sender.last.Term), meta)
		r.registerNodes(state.Topology.Nodes)
	}
	r.needsImage = false
	r.group.FinishCatchUp()
	return nil
}

// mayJoin reports whether to exchange this replica, if any, for one in the group of sender.
func (r *Replica) mayJoin(sender *peer) bool {
	switch {
	case r.state == nil:
		return true
	case sender.header.Generation != r.state.Topology.Generation:
		return sender.header.Generation > r.state.Topology.Generation && !r.IsForeign(&sender.header)
	case getRecoveryNumber(sender.last) != r.state.Stored.GetRecoveryNumber():
		return getRecoveryNumber(sender.last) > r.state.Stored.GetRecoveryNumber() && !r.IsForeign(&sender.header)
	case r.IsEstablished():
		// The other group has a majority of the site's controllers, so this one can never elect a leader.
		return sender.last.Leader && !r.IsForeign(&sender.header)
	default:
		return sender.last.Established || sender.last.GroupId > r.state.Stored.GroupId
	}
}
