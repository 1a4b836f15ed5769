package membership

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// voterRank orders the members of one site by their fitness to vote; lower is better.
type voterRank int

const (
	rankIntendedVoter voterRank = iota
	rankUsableVoter
	rankReadyLearner
	rankDegradedVoter
	rankDegradedLearner
	rankUnreachableVoter
	rankIneligible
)

func (v *View) rankVoter(member *Member) voterRank {
	isIntended := v.findSlot(member.ID) < topology.SlotLearner && !member.LacksData
	// An uncommitted learner must not outrank one that can be swapped in: its configuration may need that swap to commit.
	isReady := member.IsCurrent && member.Health.Has(Reachable|Steady) && !member.Suspended && !member.IsUncommitted &&
		!member.MayBeRetired
	switch usable := member.Health.isUsable() && !v.isLeaving(member); {
	case member.LacksData && member.Site != v.getPrimarySite(): // After a switchover. It cannot represent its site.
		return rankIneligible
	case usable && isIntended && (member.Voter || isReady && member.Health.Has(Stable)):
		return rankIntendedVoter
	case usable && member.Voter:
		return rankUsableVoter
	case usable && isReady:
		return rankReadyLearner
	case member.Voter && member.Health.Has(Reachable):
		return rankDegradedVoter
	case isReady && v.isSlowReplacement(member):
		return rankDegradedVoter // computeTieBreak prefers it to the leaving voter, which has no slot.
	case isReady:
		return rankDegradedLearner
	case member.Voter:
		return rankUnreachableVoter
	default:
		return rankIneligible
	}
}

// isSlowReplacement reports whether learner is a slow member of the layout whose site has a leaving voter. The drain
// of that voter's node must not wait for the learner's latency to recover.
func (v *View) isSlowReplacement(learner *Member) bool {
	if !learner.Health.Has(Slow) || learner.LacksData || v.findSlot(learner.ID) == topology.SlotCount {
		return false
	}
	return v.countMembers(func(m *Member) bool { return m.Voter && m.Site == learner.Site && v.isLeaving(m) }) > 0
}

// computeQuota returns the number of voters that site should have while no vote moves between the sites.
func (v *View) computeQuota(site base.SiteID) (quota int) {
	if v.areAllVotesInPrimary() || v.hasVacantVote() {
		if site == v.getPrimarySite() {
			return voterCount
		}
		return 0
	}
	for _, target := range v.Targets[:topology.SlotLearner] {
		if target.Store != 0 && target.Site == site {
			quota++
		}
	}
	return quota
}

// hasVacantVote reports whether the secondary site neither has nor can take a vote. The removal of a replaced voter
// then leaves two. Its successor must join them: if it displaced one, the loss of either disk would end the majority.
// Only a pair of voters with data gives up one that is drained.
func (v *View) hasVacantVote() bool {
	if v.countMembers(func(m *Member) bool { return m.Voter && m.Site != v.getPrimarySite() }) > 0 {
		return false
	}
	hasLogOnlyVoter := v.countMembers(func(m *Member) bool { return m.Voter && m.LacksData }) > 0
	hasLeavingVoter := v.countMembers(func(m *Member) bool { return m.Voter && v.isLeaving(m) }) > 0
	return v.isSecondaryUnfit() && (hasLogOnlyVoter || !hasLeavingVoter)
}

// chooseVoters returns the best members of site, at most quota. At most one of them is log-only.
func (v *View) chooseVoters(site base.SiteID, quota int) []base.ReplicaID {
	var candidates []*Member
	for i := range v.Members {
		if member := &v.Members[i]; member.Site == site && v.rankVoter(member) != rankIneligible {
			candidates = append(candidates, member)
		}
	}
	slices.SortStableFunc(candidates, func(a, b *Member) int {
		if order := int(v.rankVoter(a) - v.rankVoter(b)); order != 0 {
			return order
		}
		return v.computeTieBreak(a) - v.computeTieBreak(b)
	})
	var chosen []base.ReplicaID
	hasLogOnly := false
	for _, member := range candidates {
		if len(chosen) == quota || hasLogOnly && member.LogOnly {
			continue
		}
		chosen = append(chosen, member.ID)
		hasLogOnly = hasLogOnly || member.LogOnly
	}
	return chosen
}

// computeTieBreak orders members of equal rank: by slot, and those without data last.
func (v *View) computeTieBreak(member *Member) int {
	if member.LacksData {
		return topology.SlotCount + 1
	}
	return v.findSlot(member.ID)
}

// planVoters changes the voters of site to the result of chooseVoters.
func (v *View) planVoters(site base.SiteID) Step {
	voters := v.chooseVoters(site, v.computeQuota(site))
	for i := range v.Members {
		if member := &v.Members[i]; member.Voter && member.Site != site {
			voters = append(voters, member.ID)
		}
	}
	return v.planVoterSet(voters)
}

// planSwapDuringJoint returns the only change that must not wait for a joint configuration to commit: the swap of the
// other site's failed voter, without which the two-site rule commits nothing.
func (v *View) planSwapDuringJoint() Step {
	if step := v.planVoters(v.findMember(v.Leader).Site.GetOther()); v.IsTwoSite && step.IsUrgent {
		return step
	}
	if step := v.planResumption(); step.IsUrgent { // It precedes that swap.
		return step
	}
	return Step{}
}

// planVoterSet makes voters the only voters.
func (v *View) planVoterSet(voters []base.ReplicaID) Step {
	isVoter := func(m raft.Member) bool { return slices.Contains(voters, m.ID) }
	var oldCount, newCount int
	var isChanged, isUrgent, promotesOutdatedNode bool
	for i := range v.Members {
		member := &v.Members[i]
		if member.Voter {
			oldCount++
		}
		if isVoter(member.Member) {
			newCount++
		}
		isChanged = isChanged || member.Voter != isVoter(member.Member)
		isUrgent = isUrgent || member.Voter && !isVoter(member.Member) && !member.Health.isUsable()
		promotesOutdatedNode = promotesOutdatedNode || !member.Voter && isVoter(member.Member) && member.HasOlderTopology
	}
	// With a fourth voter, the failure of either site ends the majority. The new one must announce the layout that asks
	// for it, which shows that its node has not failed before that layout.
	if newCount > max(oldCount, voterCount) && promotesOutdatedNode {
		return Step{}
	}
	// A site gives up a voter only after the other site has gained one.
	if !isChanged || newCount < min(oldCount, v.countTargets(topology.SlotLearner)) {
		return Step{}
	}
	if !isVoter(v.findMember(v.Leader).Member) {
		return v.planLayoutTransfer(func(m *Member) bool { return isVoter(m.Member) })
	}
	return Step{Config: v.reassignVoters(isVoter), IsUrgent: isUrgent}
}

// chooseSuccessor returns the accepted voter with the lowest slot that can lead at once, or zero.
func (v *View) chooseSuccessor(isAccepted func(*Member) bool) (successor base.ReplicaID) {
	for i := range v.Members {
		member := &v.Members[i]
		isFit := member.ID != v.Leader && member.Voter && member.IsCurrent && member.Health.Has(Steady) &&
			(member.Health.isUsable() || v.sharesBacklog(member))
		if isFit && !member.LacksData && isAccepted(member) && (successor == 0 || v.findSlot(member.ID) < v.findSlot(successor)) {
			successor = member.ID
		}
	}
	return successor
}

// sharesBacklog reports whether member takes its own leadership back although it is slow. If it became slow before the leader, it
// has left all the shards that the two share to a node that cannot serve them either.
func (v *View) sharesBacklog(member *Member) bool {
	return v.HasBacklog && member.Health.Has(Slow) && v.findSlot(member.ID) == topology.SlotLeader &&
		v.findSlot(v.Leader) == topology.SlotPrimaryVoter
}

// planTransfer moves leadership away from a leader that is degraded or alone in having lost the other
// site, and otherwise towards the first slot of the layout.
func (v *View) planTransfer() Step {
	leader := v.findMember(v.Leader)
	if leader.LacksData {
		return v.planHandover()
	}
	keepsContact := func(m *Member) bool { return m.ReachesOtherSite || !leader.ReachesOtherSite }
	isNeeded := func(m *Member) bool {
		isBetter := leader.Health.Has(Degraded) && !leader.Health.Has(Slow)
		// In async mode no write waits for the link, and every node sees it return at another moment.
		regainsContact := !v.IsAsync && !leader.ReachesOtherSite && m.ReachesOtherSite
		return isBetter && keepsContact(m) || regainsContact
	}
	if successor := v.chooseSuccessor(isNeeded); successor != 0 {
		return Step{TransferTo: successor, IsUrgent: true}
	}
	if v.Host != 0 {
		return Step{} // The remaining transfers can wait for a backlog of any size, and planThirdVoter must not.
	}
	// A slow leader still commits, so its handover is paced, and spares a node that has just started. A leader in the
	// other site would wait for the slow store too, if that is the only current voter of its site.
	isFaster := func(m *Member) bool {
		return leader.Health.Has(Slow) && m.Site == leader.Site && m.Health.Has(Stable) && keepsContact(m)
	}
	if step := v.planVoluntaryTransfer(isFaster); !step.IsEmpty() {
		return step
	}
	return v.planLayoutTransfer(func(m *Member) bool {
		isBetterSite := m.Site != leader.Site && m.Site == v.Targets[topology.SlotLeader].Site
		return keepsContact(m) && v.findSlot(m.ID) < v.findSlot(v.Leader) && (isBetterSite || m.Health.Has(Stable) || v.sharesBacklog(m)) &&
			v.findSlot(m.ID) < topology.SlotSecondaryVoter
	})
}

// planLayoutTransfer plans a transfer that the layout asks for. A successor with an older layout could transfer the
// leadership back, and revert the leader's configuration changes before that. The topology version never decreases
// along these transfers, so nodes with different versions form no cycle.
func (v *View) planLayoutTransfer(isAccepted func(*Member) bool) Step {
	return v.planVoluntaryTransfer(func(m *Member) bool { return !m.HasOlderTopology && isAccepted(m) })
}

// planVoluntaryTransfer plans a transfer that is not urgent. It waits while the two-site rule blocks commits, because
// the current leader can serve reads, whereas its successor must first commit an entry of its own term.
func (v *View) planVoluntaryTransfer(isAccepted func(*Member) bool) Step {
	leaderSite := v.findMember(v.Leader).Site
	isCurrentRemoteVoter := func(m *Member) bool { return m.Site != leaderSite && m.Voter && !m.LogOnly && m.IsCurrent }
	if v.IsTwoSite && v.countMembers(isCurrentRemoteVoter) == 0 {
		return Step{}
	}
	return Step{TransferTo: v.chooseSuccessor(isAccepted)}
}
