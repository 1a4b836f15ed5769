package switchover

import (
	"github.com/puvela/twinkv/internal/controller/statequery"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
)

// A site can be promoted while most of its nodes store a node set. The fence of the other site requires a confirmation
// only if its nodes know of that set. So they learn of it before it is stored, and of its end afterwards.

// MayPublishSet reports whether the nodes of site may store its current node set.
func (d *Driver) MayPublishSet(site base.SiteID) bool {
	current, roles, set := d.State.Topology, d.State.Stored.Roles, d.State.Mode.Sets[site]
	// The change of the primary site has waited for areBothSitesPrepared.
	hasChangedPrimary := roles.SwitchoverSite != nil && *roles.SwitchoverSite == roles.PrimarySite
	if site != current.PrimarySite || len(set.Nodes) == 0 || hasChangedPrimary || current.ClusterVersion < version.V5 {
		return true
	}
	return d.State.Mode.Sets[site.GetOther()].IntersectsEveryMajority(func(id base.NodeID) bool {
		return d.Sessions.Get(id).Report.OtherSetVersion >= set.Version
	})
}

// MayAnnounceSet reports whether the nodes of the other site may learn of the current node set of site.
func (d *Driver) MayAnnounceSet(site base.SiteID) bool {
	set := d.State.Mode.Sets[site]
	return len(set.Nodes) > 0 || statequery.ListMembers(d.State.Topology, site, topology.RoleStorage).IntersectsEveryMajority(func(id base.NodeID) bool {
		return d.Sessions.Get(id).Report.SetVersion >= set.Version
	})
}
