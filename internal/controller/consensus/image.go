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
		return r.leadership != nil && (other.last.NeedsImage || replacesStore(r.findAdmittedID(other), other.header.From))
	default:
		return r.findAdmittedID(other) != 0
	}
}

func (r *Replica) findAdmittedID(other *peer) base.ReplicaID {
	return findReplicaID(r.state, r.group.GetAppliedMeta().Config, other.node.ID, other.last.DiskId)
}

// replacesStore reports whether the group has admitted the disk of store again, as id. That follows a run on another disk.
func replacesStore(id base.ReplicaID, store base.StoreID) bool {
	return id.GetStore().GetStoreSerial() > store.GetStoreSerial()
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
	id := findReplicaID(state, meta.Config, r.options.Self.ID, r.storage.diskID)
	joinGroup := func() {
		r.logger.Info("joined the controller group", "generation", state.Topology.Generation, "replica", id)
		r.startGroup(id, state, raft.InitialState{Applied: meta, Previous: meta.EntryID})
	}
	if !r.isInGroup(sender) {
		if id != 0 && r.mayJoin(sender) {
			joinGroup()
		}
		return nil
	}
	if !r.isSuperseded && replacesStore(id, r.group.GetID().GetStore()) {
		r.isVerified = false // An outdated configuration has selected the witnesses.
		joinGroup()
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
