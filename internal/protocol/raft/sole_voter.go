package raft

import "slices"

// DemoteLaggingPartner makes a leader the only voter, if the only other one cannot receive entries. A joint
// configuration would need that voter's acknowledgment. It does nothing unless the change is safe.
//
// With two voters, every quorum contains the leader, as does every quorum of the new configuration. So no other replica
// can be elected or commit under either. The change is unsafe only if a third configuration may be in use.
func (g *Group) DemoteLaggingPartner() {
	if g.checkProposal() != nil || !g.isOnlyUsableConfig() {
		return
	}
	config := *g.GetConfig()
	config.Members = slices.Clone(config.Members)
	demotedCount := 0
	for index := range config.Members {
		member := &config.Members[index]
		progress, _ := g.GetProgress(member.ID)
		switch {
		case member.OutgoingVoter || member.ID == g.id && !member.Voter:
			return
		case member.ID == g.id || !member.Voter:
		case progress.State == ProgressReplicate:
			return
		default:
			member.Voter = false
			demotedCount++
		}
	}
	if demotedCount == 1 {
		config.RequirePartner()
		g.appendConfig(&config)
	}
}

// RequirePartner makes NeedsPartner true until the next change of voters, if c has exactly one voter.
func (c *Config) RequirePartner() {
	isVoter := func(member Member) bool { return member.Voter }
	if index := slices.IndexFunc(c.Members, isVoter); index >= 0 && !slices.ContainsFunc(c.Members[index+1:], isVoter) {
		c.Members[index].NeedsPartner = true
	}
}

// NeedsPartner reports whether c has one voter although a second one is expected. An entry then commits on one disk, so
// the host must acknowledge no write.
func (c *Config) NeedsPartner() bool {
	return slices.ContainsFunc(c.Members, func(member Member) bool { return member.NeedsPartner })
}

// isOnlyUsableConfig reports whether no configuration but the leader's latest can elect a leader or commit.
func (g *Group) isOnlyUsableConfig() bool {
	if !g.HasPendingConfig() {
		// A third member may hold a change of an earlier leader, until an entry of this term supersedes it.
		return g.HasCommittedInTerm() || len(g.GetConfig().Members) == 2
	}
	// Only ForceConfig starts a recovery number, and its caller guarantees that no earlier configuration commits again.
	index := g.configs[len(g.configs)-1].index
	return g.log.getID(index).Term.GetRecoveryNumber() > g.log.getID(index-1).Term.GetRecoveryNumber()
}
