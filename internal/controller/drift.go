package controller

import (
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
