package controller

import (
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
)

// handleConflictingPromotion reports whether envelope must be dropped, because another promotion to this generation started
// its sender. It then sends the time of the later promotion to the storage nodes, and those of the earlier one fence themselves.
func (c *Controller) handleConflictingPromotion(header *wire.Header, envelope *controlpb.Envelope) bool {
	state := c.replica.GetState()
	if state == nil || header.ClusterID != state.Topology.ClusterID || header.Generation != state.Topology.Generation ||
		!envelope.HasConflictingPromotion(state.Stored.PromotionUnixNs) {
		return false
	}
	notice := &controlpb.Envelope{PromotionUnixNs: max(envelope.PromotionUnixNs, state.Stored.PromotionUnixNs)}
	for _, node := range state.Topology.Nodes {
		if node.Role == topology.RoleStorage && node.State != topology.NodeRemoved {
			c.replica.SendEnvelope(node.ID, notice)
		}
	}
	return true
}
