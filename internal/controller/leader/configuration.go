package leader

import (
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/topology"
)

// findConfiguration returns what the admitted and live process of node has reported, or nil.
func (l *Leader) findConfiguration(node *topology.Node) *controlpb.ProcessConfiguration {
	if node.ID == l.options.Self.ID {
		return controlpb.EncodeConfiguration(l.options.Drift, l.state.Topology)
	}
	if node.Role == topology.RoleController {
		if peer := l.group.GetPeer(node.ID); peer.IsCurrent(l.state) {
			return peer.Message.Configuration
		}
	} else if s := l.sessions.Get(node.ID); s.IsAdmitted && l.sessions.IsFresh(s) {
		return s.Report.Configuration
	}
	return nil
}
