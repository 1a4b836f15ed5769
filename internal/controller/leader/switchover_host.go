package leader

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// switchoverHost implements switchover.Host.
type switchoverHost struct{ *Leader }

func (h switchoverHost) AreVotersSettled() bool { return h.group.AreVotersSettled() }

func (h switchoverHost) IsProcessUp(id base.NodeID) bool {
	if h.state.Topology.FindNode(id).Role == topology.RoleStorage {
		return h.sessions.IsUp(h.sessions.Get(id))
	}
	return id == h.options.Self.ID || h.group.GetPeer(id).IsParticipating
}

func (h switchoverHost) IsAssigned(id base.NodeID) bool { return h.isAssigned(id) }

func (h switchoverHost) ListTargetSets() [base.SiteCount][]base.NodeID {
	return h.makeModeInput().TargetSets
}
