package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// A leader sends an entry before its own disk has it, so a member in the other site can hold an entry of an earlier term
// that no later leader knows. A promotion keeps such an entry, even if a later leader has rejected its retry.
// In a shard with only one site, a forced recovery does the same with the log of any member.

func (r *replica) isInOtherSite(member raft.Member) bool {
	return member.Site != r.partition.options.Self.Site
}

// isOnRemovedNode reports whether `node remove` has retired the disk of member. An import omits its unproven entries.
func (r *replica) isOnRemovedNode(member raft.Member) bool {
	if r.partition.topology == nil {
		return false
	}
	node := r.partition.topology.FindNode(member.ID.GetNode())
	return node != nil && node.State == topology.NodeRemoved
}

// markTermUnconfirmed must follow the start of a leadership. A member that was removed behind a cut link keeps its log, so
// only a shard that has no node in the other site since a promotion counts as having one site.
func (r *replica) markTermUnconfirmed() {
	p, layout := r.partition, r.getLayout()
	isRemote := func(id base.NodeID) bool {
		node := p.topology.FindNode(id)
		return node != nil && node.Site != p.options.Self.Site
	}
	r.leadership.unconfirmedIndex = r.group.GetLastID().Index
	if !slices.ContainsFunc(r.getMembers(), r.isInOtherSite) && !slices.ContainsFunc(layout[:], isRemote) {
		r.leadership.oneSiteConfig = r.group.GetConfig()
	}
}

// mayHaveRevivableEntries reports whether a replica in the other site, or in the only one, may hold entries that the
// leader's log lacks.
func (r *replica) mayHaveRevivableEntries() bool {
	l := r.leadership
	isUnconfirmed := func(member raft.Member) bool {
		progress, _ := r.group.GetProgress(member.ID)
		isRelevant := r.isInOtherSite(member)
		if l.oneSiteConfig != nil {
			isRelevant = member.ID != r.group.GetID() && l.oneSiteConfig.FindMember(member.ID) != nil && !r.isOnRemovedNode(member)
		}
		return isRelevant && progress.Match < l.unconfirmedIndex
	}
	members := r.getMembers()
	if (l.oneSiteConfig != nil || slices.ContainsFunc(members, r.isInOtherSite)) && !slices.ContainsFunc(members, isUnconfirmed) {
		l.unconfirmedIndex = 0
	}
	return l.unconfirmedIndex != 0
}
