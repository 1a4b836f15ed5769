package raft

import (
	"math"

	"github.com/puvela/twinkv/internal/core/base"
)

// GetID returns the replica's own ID.
func (g *Group) GetID() base.ReplicaID { return g.id }

// GetRole returns the replica's role.
func (g *Group) GetRole() Role { return g.role }

// GetLeader returns the leader of the current term, or zero if it is unknown.
func (g *Group) GetLeader() base.ReplicaID { return g.leader }

// GetHardState returns the term, the vote and the current commit index.
func (g *Group) GetHardState() HardState { return g.state }

// GetTerm returns the current term.
func (g *Group) GetTerm() base.Term { return g.state.Term }

// GetCommitIndex returns the highest index known to be committed.
func (g *Group) GetCommitIndex() base.LogIndex { return g.state.Commit }

// GetAppliedMeta returns the state after the last entry that TakeCommitted returned.
func (g *Group) GetAppliedMeta() ImageMeta { return g.applied }

// GetFirstIndex returns the index of the first entry in memory, or the last index plus one if there is none.
func (g *Group) GetFirstIndex() base.LogIndex { return g.log.previous.Index + 1 }

// GetLastID returns the ID of the last entry.
func (g *Group) GetLastID() EntryID { return g.log.getLastID() }

// GetEntryTerm returns the term at index, if index is from GetFirstIndex()-1 to the last index.
func (g *Group) GetEntryTerm(index base.LogIndex) (base.Term, bool) {
	if !g.log.hasIndex(index) {
		return 0, false
	}
	return g.log.getID(index).Term, true
}

// GetEntries returns the entries in [from, through] within about maxBytes, but at least one. It returns
// none if from is not in memory. Committed entries stay valid; others only until the next input.
func (g *Group) GetEntries(from, through base.LogIndex, maxBytes int) []Entry {
	through = min(through, g.log.getLastIndex())
	if from < g.GetFirstIndex() || from > through {
		return nil
	}
	entries, _ := limitSize(g.log.getRange(from-1, through), maxBytes)
	return entries
}

// GetUnappliedEntries is GetEntries from the entry after the applied index, without a size limit.
func (g *Group) GetUnappliedEntries(through base.LogIndex) []Entry {
	return g.GetEntries(g.GetAppliedMeta().Index+1, through, math.MaxInt)
}

// GetLogSize returns the number of Data bytes in memory.
func (g *Group) GetLogSize() int { return g.log.dataSize }

// GetConfig returns the latest configuration, committed or not. An empty replica's has no members.
func (g *Group) GetConfig() *Config { return g.latestConfig }

// GetCommittedConfig returns the configuration at the commit index.
func (g *Group) GetCommittedConfig() *Config { return g.configs[0].config }

// GetCommittedConfigIndex returns a committed index at or after the entry of GetCommittedConfig.
func (g *Group) GetCommittedConfigIndex() base.LogIndex { return g.configs[0].index }

// HasPendingConfig reports whether the latest configuration is uncommitted.
func (g *Group) HasPendingConfig() bool { return len(g.configs) > 1 }

// GetMarker returns the last recovery marker, committed or not. If the marker has been applied, index may
// be any index from the marker's to the applied index.
func (g *Group) GetMarker() (id base.StateID, index base.LogIndex) { return g.marker, g.markerIndex }

// GetRetainIndex returns a committed index through which all members were known to hold the log. It never
// decreases, and it restarts from zero with NewGroup.
func (g *Group) GetRetainIndex() base.LogIndex { return g.retain }

// GetCatchUpTarget returns the leader's commit index in the last MessageCatchUp.
func (g *Group) GetCatchUpTarget() base.LogIndex { return g.catchUpTarget }

// GetMajorityIndex returns the highest index that a majority holds. It is zero unless the replica leads.
func (g *Group) GetMajorityIndex() base.LogIndex {
	matches := g.collectMatches()
	return base.LogIndex(g.GetConfig().computeMajority(&matches))
}

// GetTwoSiteIndex returns the highest index that a voter with data holds in each site. It is zero unless the replica
// leads.
func (g *Group) GetTwoSiteIndex() base.LogIndex {
	matches := g.collectMatches()
	return base.LogIndex(g.GetConfig().computeTwoSiteIndex(&matches, commitRule{}))
}

// GetSiteIndex returns the highest index that a member with data holds in site. It is zero unless the replica leads.
func (g *Group) GetSiteIndex(site base.SiteID) (index base.LogIndex) {
	matches := g.collectMatches()
	for i, member := range g.GetConfig().Members {
		if member.Site == site && !member.LogOnly {
			index = max(index, base.LogIndex(matches[i]))
		}
	}
	return index
}

// CanCommitWithout reports whether the committed or the latest configuration has a majority with no data in site.
func (g *Group) CanCommitWithout(site base.SiteID) bool {
	return g.GetCommittedConfig().hasMajorityWithout(site) || g.GetConfig().hasMajorityWithout(site)
}

func (c *Config) hasMajorityWithout(site base.SiteID) bool {
	var votes memberValues
	for i, member := range c.Members {
		if member.Site != site || member.LogOnly {
			votes[i] = 1
		}
	}
	return c.hasMajority(&votes, 1)
}

// IsTwoSiteRuleActive reports whether a commit needs a voter in each site.
func (g *Group) IsTwoSiteRuleActive() bool { return isTwoSiteRule(g.host.GetStateID(), g.marker) }

func (g *Group) getCommitRule() commitRule {
	return commitRule{g.IsTwoSiteRuleActive(), g.GetRepresentative()}
}

// HasCommittedInTerm reports whether the replica leads and an entry of its term has committed.
func (g *Group) HasCommittedInTerm() bool {
	return g.role == RoleLeader && g.state.Commit >= g.leadership.firstIndex
}

// HasReachableQuorum reports whether the replica and the reachable voters are a quorum.
func (g *Group) HasReachableQuorum() bool {
	return g.hasQuorum(func(id base.ReplicaID) bool { return id == g.id || g.host.IsReachable(id) })
}

// HasQuorumWithoutSelf reports whether the other reachable voters are a quorum.
func (g *Group) HasQuorumWithoutSelf() bool {
	return g.hasQuorum(func(id base.ReplicaID) bool { return id != g.id && g.host.IsReachable(id) })
}

// GetProgress returns the leader's view of a member, including itself.
func (g *Group) GetProgress(id base.ReplicaID) (Progress, bool) {
	if member := g.findPeer(id); member != nil {
		return member.Progress, true
	}
	return Progress{}, false
}

// HoldsLatestConfig reports whether a leader knows that member id holds the log through the latest configuration.
func (g *Group) HoldsLatestConfig(id base.ReplicaID) bool {
	member := g.findPeer(id)
	return member != nil && member.Match >= g.configs[len(g.configs)-1].index
}

// LacksTerm reports whether member id holds no entry of term or a later one, which must not exceed the leader's term.
// isKnown is false unless the replica leads, and the member has rejected an append or acknowledged an entry of the leader's term.
func (g *Group) LacksTerm(id base.ReplicaID, term base.Term) (isLacking, isKnown bool) {
	switch member := g.findPeer(id); {
	case member == nil:
		return false, false
	case member.Match >= g.leadership.firstIndex:
		return false, true
	default:
		return member.hasRejected && member.rejectedTerm < term, member.hasRejected
	}
}

// GetTransferTarget returns the target of the leadership transfer in progress, or zero.
func (g *Group) GetTransferTarget() base.ReplicaID {
	if g.role != RoleLeader {
		return 0
	}
	return g.leadership.transferTarget
}
