package controller

import (
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
)

// checkFrame reports whether the payload of a frame may be decoded.
func (c *Controller) checkFrame(header *wire.Header) bool {
	current := &topology.Topology{}
	if c.replica.IsEstablished() {
		current = c.replica.GetState().Topology
	}
	isDecodable, err := c.drift.CheckFrame(c.now, header, current.ClusterID, current.Generation)
	if err != nil {
		c.environment.Stop(err)
	}
	return isDecodable
}

// checkTopology compares the cluster file and the binary with a new topology. It waits until a newly joined group is
// durable: a restart with corrected site IDs must not find an earlier group, which may have the other order.
func (c *Controller) checkTopology() {
	state := c.replica.GetState()
	if state == nil || state.Topology == c.checkedTopology || !c.replica.IsGroupDurable() {
		return
	}
	c.checkedTopology = state.Topology
	if err := c.drift.CheckMembership(state.Topology); err != nil {
		c.environment.Stop(err)
		return
	}
	c.drift.CompareFile(state.Topology)
}

// needsFinalization reports whether the control state has a cluster version at which this binary serves nothing.
func (c *Controller) needsFinalization() bool {
	state := c.replica.GetState()
	return state != nil && c.drift.GetSupportedVersions().NeedsFullStop(state.Topology.ClusterVersion)
}

// checkSenderBinary reports whether the controller may act on envelope. While the cluster needs a full stop, it ignores the members
// that run an earlier binary. Only a leader among them stops it: otherwise its state may merely lack a committed finalization.
func (c *Controller) checkSenderBinary(header *wire.Header, envelope *controlpb.Envelope) bool {
	configuration := envelope.FindConfiguration()
	if !c.needsFinalization() || configuration == nil {
		return true
	}
	current := c.replica.GetState().Topology
	sender := current.FindNode(header.From.GetNode())
	if header.ClusterID != current.ClusterID || header.Generation != current.Generation || sender == nil || sender.State == topology.NodeRemoved {
		return true
	}
	supported := c.drift.GetSupportedVersions()
	isEarlier := configuration.MaxClusterVersion < uint32(supported.Max)
	switch {
	case isEarlier && envelope.Peer.GetLeader():
		c.environment.Stop(supported.MakeFullStopError(sender.Name, current.ClusterVersion))
	case isEarlier && !c.hasEarlierBinary[sender.ID]:
		c.options.Logger.Warn("ignoring a member", "error", supported.MakeFullStopError(sender.Name, current.ClusterVersion))
	}
	c.hasEarlierBinary[sender.ID] = isEarlier
	return !isEarlier
}

// finalizeAfterFullStop stops the leader instead if a member runs an earlier binary, because the finalization would stop all such members.
func (c *Controller) finalizeAfterFullStop() {
	current := c.replica.GetState().Topology
	for _, node := range current.Nodes {
		if c.hasEarlierBinary[node.ID] {
			c.environment.Stop(c.drift.GetSupportedVersions().MakeFullStopError(node.Name, current.ClusterVersion))
			return
		}
	}
	c.leader.FinalizeAfterFullStop()
}
