package catchup

import (
	"cmp"
	"slices"
)

// shouldDelayCrossing reports whether an empty replica, whose best source is in the other site, may be about to find
// one in its own. A leader can create it before its node has received the layout, or a heartbeat of the site's voter.
func (p *puller) shouldDelayCrossing(t *transfer, view *ReplicaView) bool {
	if view.Commit > 0 {
		return false
	}
	current, now := p.host.GetTopology(), p.environment.GetInstant()
	isLayoutKnown := slices.Contains(current.Layouts[t.shard][:], p.self.ID)
	voter := current.FindNode(p.findInSiteSource(t.shard, view))
	if isLayoutKnown && (voter == nil || p.host.IsReachable(voter.GetStore())) {
		return false
	}
	t.stalledAt = cmp.Or(t.stalledAt, now)
	return now.Sub(t.stalledAt) < inSiteSourceTimeout
}
