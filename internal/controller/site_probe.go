package controller

import (
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
)

// A promotion uses connections that nothing else does: those between the secondary site's storage nodes and its own
// controllers. Each such controller therefore probes its site's nodes, and tells the leader whether a majority answers.

// siteProber holds a controller's probes of its own site's storage nodes.
type siteProber struct {
	nextProbeAt env.Instant
	// heardAt has the last frame of each storage node.
	heardAt map[base.NodeID]env.Instant
}

// probeNodes sends an empty envelope, which a storage node answers with another. The probes also connect a controller
// that has new addresses to nodes that cannot learn them, because the primary site is lost or no cluster exists yet.
// A bootstrap needs answers from the other site, so a controller without a state probes both sites.
func (c *Controller) probeNodes() {
	nodes, primarySite, state := c.options.Nodes, c.options.Self.Site.GetOther(), c.replica.GetState()
	if state != nil {
		nodes, primarySite = state.Topology.Nodes, state.Topology.PrimarySite
	}
	if primarySite == c.options.Self.Site || c.now < c.siteProber.nextProbeAt {
		return
	}
	c.siteProber.nextProbeAt = c.now.Add(timing.SiteProbeInterval)
	for _, node := range nodes {
		isProbedSite := state == nil || node.Site == c.options.Self.Site
		if node.Role == topology.RoleStorage && isProbedSite && node.State != topology.NodeRemoved {
			c.replica.SendEnvelope(node.ID, &controlpb.Envelope{})
		}
	}
}

// reachesOwnSite reports whether this controller could receive a promotion and form a group within its site.
func (c *Controller) reachesOwnSite() bool {
	self, state := c.options.Self, c.replica.GetState()
	if state == nil {
		return false
	}
	isNodeLive := func(id base.NodeID) bool {
		heardAt, found := c.siteProber.heardAt[id]
		return found && c.now.Sub(heardAt) < timing.SiteProbeTimeout
	}
	isControllerLive := func(id base.NodeID) bool { return id == self.ID || c.replica.IsPeerLive(id) }
	return state.Mode.Sets[self.Site].HasMajority(isNodeLive) &&
		state.ListControllers(self.Site).HasMajority(isControllerLive)
}
