package consensus

import (
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
)

// Role is a controller's part in the group, as status shows it.
type Role string

// The roles. A controller has RoleNone if no member is on its admitted disk.
const (
	RoleNone    Role = "none"
	RoleLearner Role = "learner"
	RoleVoter   Role = "voter"
	RoleLeader  Role = "leader"
)

// PeerView is what a leader knows about another controller at one instant.
type PeerView struct {
	Node topology.Node
	Role Role
	// Message is its last one, never nil and not to be modified. Header and HeardAt, or zero, belong to it.
	Message *controlpb.PeerMessage
	Header  wire.Header
	HeardAt env.Instant
	// IsLive is set if HeardAt is within timing.ControllerSuspectTimeout.
	IsLive bool
	// IsParticipating is set if it is also in this group, with a verified disk.
	IsParticipating bool
}

// IsCurrent reports whether the peer takes part in the group with the disk and the store that state has last admitted.
func (v PeerView) IsCurrent(state *metadata.State) bool {
	return v.IsParticipating && v.Message.DiskId == state.FindRecord(v.Node.ID).GetDiskId() &&
		v.Header.From == state.Topology.FindNode(v.Node.ID).GetStore()
}

// ListPeers describes the other controllers of the cluster file and of the applied state.
func (l *Leadership) ListPeers() []PeerView {
	views := make([]PeerView, len(l.replica.peers))
	for index, other := range l.replica.peers {
		views[index] = l.GetPeer(other.node.ID)
	}
	return views
}

// GetPeer describes one of the controllers that ListPeers returns.
func (l *Leadership) GetPeer(id base.NodeID) PeerView {
	other, member := l.replica.findPeer(id), l.group.GetConfig().FindNode(id)
	view := PeerView{
		Node: other.node, Role: RoleVoter, Message: other.last, Header: other.header,
		HeardAt: other.contact.GetInstant(),
		IsLive:  l.replica.isLive(other), IsParticipating: l.replica.isParticipating(other),
	}
	if member == nil || member.ID.GetStore() != l.state.Topology.FindNode(id).GetStore() {
		view.Role = RoleNone
	} else if member.IsLearner() {
		view.Role = RoleLearner
	}
	return view
}

// HasQuorumWithout reports whether a majority of the voters has answered, on their admitted disks, since the
// process of the controller replaced started with a new disk. Otherwise its admission would wait in the log, and
// commit as soon as the earlier disks return.
func (l *Leadership) HasQuorumWithout(replaced base.NodeID) bool {
	startedAt := l.replica.findPeer(replaced).startedAt
	return makeQuorumRule(l.group.GetConfig())(func(id base.NodeID) bool {
		other := l.replica.findPeer(id)
		if other == nil {
			return id == l.replica.options.Self.ID
		}
		return other.contact.GetInstant().Sub(startedAt) > timing.TickInterval &&
			other.last.DiskId == l.state.FindRecord(id).DiskId
	})
}
