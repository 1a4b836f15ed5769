package raft

import "github.com/puvela/twinkv/internal/core/base"

// These methods let a Host protect a group from a replica whose disk may have lost synced data.

// SkipToTerm makes the replica a follower of term, unless its own term is as high.
func (g *Group) SkipToTerm(term base.Term) { g.observeTerm(term) }

// MergeRecentConfigs returns the latest configuration. If that is an uncommitted removal, the result still has the
// removed member as a learner, because a leader that lacks the removal may have promoted it.
func (g *Group) MergeRecentConfigs() *Config {
	if !g.HasPendingConfig() {
		return g.GetConfig()
	}
	merged := g.GetConfig().Clone()
	for _, member := range g.configs[len(g.configs)-2].config.Members {
		if merged.FindMember(member.ID) == nil && len(merged.Members) < MaxMemberCount {
			merged.Members = append(merged.Members, Member{ID: member.ID, Site: member.Site, LogOnly: member.LogOnly})
		}
	}
	return merged
}

// HasQuorumAmong reports whether the members that satisfy isIncluded are a quorum of the latest configuration.
func (g *Group) HasQuorumAmong(isIncluded func(base.ReplicaID) bool) bool {
	return g.hasQuorum(isIncluded)
}

// CanCommitAmong is HasQuorumAmong together with the two-site rule, while that is active.
func (g *Group) CanCommitAmong(isIncluded func(base.ReplicaID) bool) bool {
	var matches memberValues
	for i, member := range g.GetConfig().Members {
		if isIncluded(member.ID) {
			matches[i] = 1
		}
	}
	return g.GetConfig().computeCommitIndex(&matches, g.getCommitRule()) > 0
}

// FindCommittedConflict returns an index at which the sender of message, a current leader, has another entry
// than the one that this replica committed, or zero. Raft excludes that unless a disk has lost synced data.
func (g *Group) FindCommittedConflict(message *Message) base.LogIndex {
	if message.Type != MessageAppend || message.Term < g.state.Term || message.Index > g.state.Commit {
		return 0
	}
	// A log that ends in the leader's term is a prefix of the leader's. A forced recovery reports its own losses.
	lastTerm := g.log.getLastID().Term
	if lastTerm == message.Term || lastTerm.GetRecoveryNumber() != message.Term.GetRecoveryNumber() {
		return 0
	}
	isConflicting := func(id EntryID) bool {
		if id.Index < g.log.previous.Index {
			return id.Term > g.log.previous.Term // The entry is compacted, but terms never decrease along a log.
		}
		return id.Index <= g.state.Commit && !g.log.hasEntry(id)
	}
	if isConflicting(message.GetEntryID()) {
		return message.Index
	}
	for i := range message.Entries {
		if id := message.Entries[i].GetID(); isConflicting(id) {
			return id.Index
		}
	}
	return 0
}

// omitUninformedVoters clears the match index of each learner that the pending configuration promotes, until it holds
// that entry. Before then RejectPreVote omits its uncommitted entries, so a restarted voter could not find them there.
func (g *Group) omitUninformedVoters(matches *memberValues) {
	latest := g.configs[len(g.configs)-1]
	for i, member := range latest.config.Members {
		if matches[i] < uint64(latest.index) && !g.GetCommittedConfig().hasVoter(member.ID) {
			matches[i] = 0
		}
	}
}

// representsSite returns Message.RepresentsSite. Under the two-site rule, this replica must acknowledge the end of
// a suspension, or a new member, before either can vote for the site.
func (g *Group) representsSite() bool {
	for _, record := range g.configs {
		self := record.config.FindMember(g.id)
		if self == nil || self.IsLearner() {
			return false
		}
		for _, member := range record.config.Members {
			if member.Site == self.Site && member.ID != g.id && !member.Suspended {
				return false
			}
		}
	}
	return true
}
