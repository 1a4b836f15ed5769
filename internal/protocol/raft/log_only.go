package raft

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
)

// A log-only member stores the entries from the index at which it joined, and none of the data that they produce.
// It therefore joins without a copy. It votes and acknowledges like any voter, with three differences:
//
//   - It counts for its site in the two-site rule only after SetRepresentative, because a site cannot continue from a log alone.
//   - Log-only voters are never a majority, so every committed entry is on a voter with data.
//   - It can free entries without waiting for the other site's learners, which may be absent for weeks.
//
// It can be elected, because its log may be the longest that is left. The Host then serves nothing, and transfers
// the leadership once a voter with data holds that log. By installing an image with data it becomes an ordinary
// replica, without a pause in its votes.

// IsLogOnly reports whether the replica's applied state has no data. An empty replica learns that from its leader.
func (g *Group) IsLogOnly() bool { return g.applied.IsLogOnly }

// IsMemberLogOnly reports whether a member of the latest configuration is not known to have data. Unlike
// Member.LogOnly, it reflects this replica's own state, and the acknowledgments that a leader has received.
func (g *Group) IsMemberLogOnly(member Member) bool {
	if member.ID == g.id {
		return g.IsLogOnly()
	}
	if !member.LogOnly {
		return false
	}
	follower := g.findPeer(member.ID)
	return follower == nil || !follower.hasReportedData
}

// SetRepresentative makes a leader count the log-only voter id for its site, or none if id is zero. That voter keeps the
// entries which the other voters lack, so the site holds them as long as one of its disks with data exists.
func (g *Group) SetRepresentative(id base.ReplicaID) {
	if g.role == RoleLeader {
		g.leadership.representative = id
		g.RefreshCommit()
	}
}

// GetRepresentative returns the argument of this leadership's last SetRepresentative, or zero.
func (g *Group) GetRepresentative() base.ReplicaID {
	if g.role != RoleLeader {
		return 0
	}
	return g.leadership.representative
}

// CountsForSite reports whether member is a voter of the new configuration that satisfies the two-site rule for its site.
func (g *Group) CountsForSite(member *Member) bool {
	return member.Voter && commitRule{representative: g.GetRepresentative()}.countsForSite(member)
}

// GetDiscardIndex returns the index through which the replica need not keep applied entries for other members.
func (g *Group) GetDiscardIndex() base.LogIndex {
	if g.IsLogOnly() && !g.KeepsOutageEntries() {
		return max(g.retain, g.logOnlyRetain)
	}
	return g.retain
}

// KeepsOutageEntries reports whether a log-only replica keeps the entries that the other site may lack while that site has
// only learners. If all voters with data are lost, a forced recovery extends the log of such a learner with them.
func (g *Group) KeepsOutageEntries() bool {
	return !g.hasReleasedOutageEntries && g.isLogOnlyInOutage()
}

// LacksOutageEntries reports whether the log of such a replica may begin after the end of those learners' logs.
func (g *Group) LacksOutageEntries() bool {
	return g.isMissingOutageEntries && g.isLogOnlyInOutage()
}

// IsMissingOutageEntries reports whether MarkOutageEntriesMissing was called.
func (g *Group) IsMissingOutageEntries() bool { return g.isMissingOutageEntries }

// MarkOutageEntriesMissing records that some member may lack an entry that precedes the log. The Host repeats it after a restart.
func (g *Group) MarkOutageEntriesMissing() { g.isMissingOutageEntries = true }

// isLogOnlyInOutage reports whether the replica is log-only, and the other site has learners but no voter.
func (g *Group) isLogOnlyInOutage() (hasLearner bool) {
	self := g.GetConfig().FindMember(g.id)
	if !g.IsLogOnly() || self == nil {
		return false
	}
	for _, member := range g.GetConfig().Members {
		if member.Site != self.Site && member.Voter {
			return false
		}
		hasLearner = hasLearner || member.Site != self.Site
	}
	return hasLearner
}

// ReleaseOutageEntries makes KeepsOutageEntries false until the replica restarts. It must follow MarkOutageEntriesMissing.
func (g *Group) ReleaseOutageEntries() { g.hasReleasedOutageEntries = true }

// GetLogOnlyStartIndex returns the lowest useful index of the first image of a new log-only member. It is below the
// applied index only if some member lacks the entries in between, and these change neither the marker nor the
// configuration, apart from adding the new member. That addition need not have committed yet.
func (g *Group) GetLogOnlyStartIndex() base.LogIndex {
	configIndex, members, previous := g.configs[0].index, g.configs[0].config.Members, g.supersededConfig
	if last := len(members) - 1; previous.config != nil && members[last].LogOnly && slices.Equal(members[:last], previous.config.Members) {
		configIndex = previous.index
	}
	return min(max(configIndex, g.markerIndex, g.retain), g.applied.Index)
}

// SetLogOnlyTrimming makes a leader let its log-only members free the entries that only learners lack, in either site.
func (g *Group) SetLogOnlyTrimming(isEnabled bool) {
	if g.role == RoleLeader {
		g.leadership.trimsLogOnlyMembers = isEnabled
	}
}

// getRetainFor returns the retain index that a leader sends to member.
func (g *Group) getRetainFor(member *peer) base.LogIndex {
	if !member.LogOnly {
		return g.retain
	}
	lowest := g.state.Commit
	for i := range g.leadership.peers {
		if other := &g.leadership.peers[i]; !other.IsLearner() || other.Site == member.Site && !g.leadership.trimsLogOnlyMembers {
			lowest = min(lowest, other.Match)
		}
	}
	return lowest
}

// observeRetain takes the retain index, and the kind of an empty replica, from a leader's message.
func (g *Group) observeRetain(message *Message) {
	if !message.IsLogOnly {
		g.retain = max(g.retain, message.Retain)
		return
	}
	g.logOnlyRetain = max(g.logOnlyRetain, message.Retain)
	if g.applied.Index == 0 {
		g.applied.IsLogOnly = true
	}
}

// hasLogOnlyMajority reports whether the log-only members are a majority of the voters.
func (c *Config) hasLogOnlyMajority() bool {
	margin := 0
	for _, member := range c.Members {
		if member.Voter && member.LogOnly {
			margin++
		} else if member.Voter {
			margin--
		}
	}
	return margin > 0
}
