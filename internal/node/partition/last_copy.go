package partition

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/detachment"
)

// lastCopySurvey has the commit index of each led shard at the first answer to the survey that began at startedAt. The surveyed
// nodes are down, so no later entry has committed with them, and a member that replicates a busy shard reaches that index.
type lastCopySurvey struct {
	startedAt     env.Instant
	commitIndexes map[base.ShardID]base.LogIndex
}

// pinCommitIndex returns an upper bound of the entries that had committed when the survey of startedAt first reached leader.
func (s *lastCopySurvey) pinCommitIndex(leader *replica, startedAt env.Instant) base.LogIndex {
	if s.startedAt != startedAt {
		*s = lastCopySurvey{startedAt, map[base.ShardID]base.LogIndex{}}
	}
	if s.commitIndexes[leader.shard] == 0 && leader.group.HasCommittedInTerm() {
		s.commitIndexes[leader.shard] = leader.group.GetCommitIndex()
	}
	return cmp.Or(s.commitIndexes[leader.shard], leader.group.GetLastID().Index)
}

// appendLastCopyNodes extends nodes by the surveyed ones that may hold the last copy of a committed entry in their site (I11).
// A node with an empty directory waits only for a replica of its site that is catching up. Without one, only its admission
// can give the site a copy again.
func (r *replica) appendLastCopyNodes(nodes []uint32, startedAt env.Instant, isRemaining func(base.ReplicaID) bool) []uint32 {
	p := r.partition
	for _, id := range p.disk.SurveyedNodes {
		node := p.topology.FindNode(id)
		if node == nil || slices.Contains(nodes, uint32(id)) || !r.mayHaveCopyOn(node) {
			continue
		}
		copies := r.listCopies(isRemaining)
		mayWait := !slices.Contains(p.disk.ReplacementNodes, id) || detachment.HasCopyInSite(copies, node.Site, 1)
		if mayWait && !detachment.HasCopyInSite(copies, node.Site, p.lastCopySurvey.pinCommitIndex(r, startedAt)) {
			nodes = append(nodes, uint32(id))
		}
	}
	return nodes
}

// mayHaveCopyOn reports whether the store of node has a member with data, or may have a detached replica that its site needs.
// Package membership removes a member only after its site has another copy, so such a replica is one that a forced recovery has recorded.
func (r *replica) mayHaveCopyOn(node *topology.Node) bool {
	config := r.group.GetConfig()
	if slices.Contains(config.ListDetachedStores(), node.GetStore()) {
		return true
	}
	member := config.FindNode(node.ID)
	return member != nil && member.ID.GetStore() == node.GetStore() && !r.group.IsMemberLogOnly(*member)
}
