package raft

// RevertBlockedJointConfig makes a leader return to the outgoing voters, if the uncommitted joint configuration cannot
// reach a majority of the incoming voters before they catch up. It does nothing unless the change is safe.
//
// Every quorum of the joint configuration contains a majority of the outgoing voters, so the change is unsafe only if
// some log holds the configuration of the incoming voters alone. A leader appends that one only after a majority of
// them holds the joint configuration, and no later leader truncates it from their logs.
func (g *Group) RevertBlockedJointConfig() {
	if g.checkProposal() != nil || !g.HasPendingConfig() || !g.GetConfig().FindMember(g.id).OutgoingVoter {
		return
	}
	previous, joint := g.configs[len(g.configs)-2], g.configs[len(g.configs)-1]
	// No earlier leader can have left a joint configuration of this term.
	isFromCurrentTerm := joint.index >= g.leadership.firstIndex
	var voterCount, blockedCount int
	for i := range g.leadership.peers {
		member := &g.leadership.peers[i]
		if !member.Voter {
			continue
		}
		voterCount++
		lacksJoint := member.missingIndex != 0 && member.missingIndex <= joint.index
		if member.State == ProgressCatchUp && (isFromCurrentTerm || lacksJoint) {
			blockedCount++
		}
	}
	if 2*blockedCount < voterCount {
		return
	}
	reverted := joint.config.Clone()
	for i := range reverted.Members {
		member := &reverted.Members[i]
		member.Voter, member.OutgoingVoter = member.OutgoingVoter, false
		member.NeedsPartner = member.Voter && previous.config.NeedsPartner()
	}
	g.appendConfig(reverted)
}
