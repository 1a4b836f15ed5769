package raft

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
)

// The end of a suspension commits with the voter of the learner's site, so that a promotion from that voter's log asks for
// the learner. If that voter's store is retired, the two-site rule can never commit it. But a promotion that knows of the
// retirement misses that voter, so it proves nothing about the shard, with or without the learner. A majority then suffices.

// SetRetiredStores gives a leader each node's last store of whose retirement every promotion knows. It keeps stores.
func (g *Group) SetRetiredStores(stores []base.StoreID) {
	if g.role == RoleLeader {
		g.leadership.retiredStores = stores
	}
}

// MayPromote reports whether a leader may give id a vote without a further commit, once the latest configuration allows it.
func (g *Group) MayPromote(id base.ReplicaID) bool {
	return g.GetCommittedConfig().IsPromotable(id) || g.mayReplaceRetiredVoter(id)
}

// mayReplaceRetiredVoter reports whether id is a committed member whose site has a retired voter in every configuration
// from the commit index on. An earlier leader may have committed any of those.
func (g *Group) mayReplaceRetiredVoter(id base.ReplicaID) bool {
	learner := g.GetCommittedConfig().FindMember(id)
	if learner == nil || g.role != RoleLeader {
		return false
	}
	return slices.ContainsFunc(g.GetConfig().Members, func(voter Member) bool {
		isRetired := func(last base.StoreID) bool {
			return last.GetNode() == voter.ID.GetNode() && last.GetStoreSerial() >= voter.ID.GetStore().GetStoreSerial()
		}
		return voter.Site == learner.Site && slices.ContainsFunc(g.leadership.retiredStores, isRetired) &&
			!slices.ContainsFunc(g.configs, func(record configRecord) bool { return !record.config.hasVoter(voter.ID) })
	})
}

// isResumptionForSwap reports whether next only ends the suspension of a learner that may replace a retired voter.
func (g *Group) isResumptionForSwap(current, next *Config) bool {
	for index, member := range current.Members {
		if member.Suspended && g.mayReplaceRetiredVoter(member.ID) {
			resumed := slices.Clone(current.Members)
			resumed[index].Suspended = false
			if slices.Equal(resumed, next.Members) {
				return true
			}
		}
	}
	return false
}
