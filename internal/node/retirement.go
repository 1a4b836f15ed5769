package node

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/wire"
)

// Stores that a forced recovery has retired can still be a majority of their last configuration. If their processes only hung,
// they must stop serving when they resume, even if they reach no controller. So every node tells such a store of its
// retirement, and a leader that has paused serves nothing while a voter may yet do so.

// exchangeRetirement handles the heartbeat h of sender, a store of p. A notice of retirement is a heartbeat that echoes
// nothing, and whose witness names the successor of the recipient's store.
func (n *Node) exchangeRetirement(p *peer, sender base.StoreID, h *heartbeat) {
	switch {
	case n.topology == nil:
	case h.topologyVersion > n.topology.Version && h.Witness.Store > n.identity.Store:
		n.handleRemoval()
	case h.topologyVersion < n.topology.Version && p.CurrentStore > sender && h.IsHealthy:
		notice := heartbeat{topologyVersion: n.topology.Version}
		notice.Witness.Store = p.CurrentStore
		n.sendLivenessFrame(p, env.LaneControl, wire.KindHeartbeat, notice.encode())
	}
}
