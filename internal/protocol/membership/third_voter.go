package membership

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// A shard that has only two working voters gets a temporary third one: a log-only member on another node of the
// primary site. It takes the vote of the member that is missing, which stays as a learner. A planned stop gets one
// before it begins.
//
//   - The vote of a primary member moves within its site, like any other; see chooseVoters.
//   - The secondary site's vote moves to the primary site, and back; see planVoteMove.

// voterCount is the number of voters of a complete layout.
const voterCount = topology.SlotLearner

// NeedsHost reports whether the shard should add a log-only member, for which PlanStep needs View.Host.
func NeedsHost(view *View) bool {
	if view.IsImportedAlone { // The member gives new writes a second disk, long before a copy of the data could.
		return view.countMembers(func(m *Member) bool { return m.ID != view.Leader && view.isAvailable(m) && (m.LogOnly || m.IsCurrent) }) == 0
	}
	// With one current replica, the entries before the new member's first would have no second copy.
	if view.countMembers(func(m *Member) bool { return m.Voter && m.IsCurrent && !m.LacksData }) < 2 {
		return false
	}
	// A site without a current replica cannot use the entries of a log-only member, and its promotion would discard them.
	if view.countMembers(func(m *Member) bool { return m.Site == view.getPrimarySite() && m.IsCurrent && !m.LacksData }) == 0 {
		return false
	}
	return view.needsThirdVoter() && view.countMembers(view.isAvailableThirdVoter) == 0
}

// awaitsSecondPrimaryVoter reports whether the only voter of an imported shard is about to get another in its site. If the
// secondary site got its vote first, a majority of the two would need the link.
func (v *View) awaitsSecondPrimaryVoter() bool {
	if !v.IsImportedAlone || v.IsTwoSite {
		return false
	}
	target := v.findMissingTarget(Health.isUsable)
	return v.Host != 0 || target != nil && target.Site == v.getPrimarySite() || v.countMembers(v.isAvailable) > 1
}

// HasThirdVoter reports whether a log-only member votes, or the primary site has all votes.
func HasThirdVoter(view *View) bool {
	return view.areAllVotesInPrimary() || view.countMembers(func(m *Member) bool { return m.Voter && m.LacksData }) > 0
}

// hasStoppingVoter reports whether a planned stop in the primary site waits for a third voter.
func (v *View) hasStoppingVoter() bool {
	return v.countMembers(func(m *Member) bool { return m.Voter && m.Site == v.getPrimarySite() && m.Health.Has(Stopping) }) > 0
}

func (v *View) countMembers(isCounted func(*Member) bool) (count int) {
	for i := range v.Members {
		if isCounted(&v.Members[i]) {
			count++
		}
	}
	return count
}

func (v *View) getPrimarySite() base.SiteID { return v.Targets[topology.SlotLeader].Site }

func (v *View) areAllVotesInPrimary() bool {
	return v.countMembers(func(m *Member) bool { return m.Voter && m.Site == v.getPrimarySite() }) >= voterCount
}

// isAvailable reports whether member is in the primary site, answers, and is not about to leave.
func (v *View) isAvailable(member *Member) bool {
	return member.Site == v.getPrimarySite() && member.Health.Has(Reachable) && !member.Health.Has(Stopping) && !v.isLeaving(member)
}

// isLeaving reports whether the member's node is being drained, and the layout no longer names it.
func (v *View) isLeaving(member *Member) bool {
	return member.IsDraining && v.findSlot(member.ID) == topology.SlotCount
}

// isAvailableThirdVoter reports whether member is a third voter, or will be one soon.
func (v *View) isAvailableThirdVoter(member *Member) bool {
	return member.LacksData && v.isAvailable(member)
}

// needsThirdVoter reports whether the primary site has fewer members with data that can vote than it needs.
func (v *View) needsThirdVoter() bool {
	isLeavingVoter := func(m *Member) bool { return m.Voter && v.isLeaving(m) }
	isDrained := HasThirdVoter(v) && v.countMembers(isLeavingVoter) > 0
	if !v.HasBareMajority && !isDrained && !v.hasStoppingVoter() || v.Targets[topology.SlotLeader].Store == 0 {
		return false
	}
	requiredCount := voterCount - 1
	if v.isSecondaryUnfit() {
		requiredCount = voterCount
	}
	canVote := func(m *Member) bool { return v.isAvailable(m) && !m.LacksData && (m.Voter || m.IsCurrent) }
	return v.countMembers(canVote) < requiredCount
}

// isSecondaryUnfit reports whether the secondary site's vote belongs in the primary site.
//
// It never does under the two-site rule, so a link that fails and returns within sync mode changes nothing. A
// recovery marker needs a secondary voter and starts that rule, so every shard has one when sync returns.
func (v *View) isSecondaryUnfit() bool {
	// In async mode nothing waits for the vote, so it returns only over a link that has lasted.
	needsStability := v.IsAsync && v.areAllVotesInPrimary() && !v.HasBareMajority
	isFit := func(m *Member) bool {
		if m.Site == v.getPrimarySite() || !m.IsCurrent || v.rankVoter(m) == rankIneligible {
			return false
		}
		return !needsStability || m.Health.Has(Stable)
	}
	return !v.IsTwoSite && v.countMembers(isFit) == 0
}

// planVoteMove moves the third vote between the sites. It is one step, because four voters would need three.
func (v *View) planVoteMove() Step {
	primary := v.getPrimarySite()
	switch isInPrimary := v.areAllVotesInPrimary(); {
	case isInPrimary && !v.isSecondaryUnfit():
		return v.planVoterSet(slices.Concat(v.chooseVoters(primary, voterCount-1), v.chooseVoters(primary.GetOther(), 1)))
	case !isInPrimary && v.HasBareMajority && v.isSecondaryUnfit():
		chosen := v.chooseVoters(primary, voterCount)
		if v.countMembers(func(m *Member) bool { return m.IsCurrent && slices.Contains(chosen, m.ID) }) == voterCount {
			step := v.planVoterSet(chosen)
			step.IsUrgent = false // Writes continue without it, and all shards take it together.
			return step
		}
	}
	return Step{}
}

// planThirdVoter adds a log-only learner.
func (v *View) planThirdVoter() Step {
	if v.Host == 0 || !NeedsHost(v) {
		return Step{}
	}
	config := v.addLearner(v.Host, v.getPrimarySite())
	config.Members[len(config.Members)-1].LogOnly = true
	return Step{Config: config}
}

// planDataRecognition records that a member which joined as log-only has copied the data since.
func (v *View) planDataRecognition() Step {
	for i := range v.Members {
		if member := &v.Members[i]; member.LogOnly && !member.LacksData {
			config := v.copyConfig(0)
			config.FindMember(member.ID).LogOnly = false
			return Step{Config: config}
		}
	}
	return Step{}
}

// planHandover ends the leadership of a log-only member. It serves nothing, so even a degraded successor is better.
func (v *View) planHandover() Step {
	successor := v.chooseSuccessor(func(*Member) bool { return true })
	for i := range v.Members {
		if member := &v.Members[i]; successor == 0 && member.Voter && member.IsCurrent && !member.LacksData {
			successor = member.ID
		}
	}
	return Step{TransferTo: successor, IsUrgent: successor != 0}
}
