package membership

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// A learner swap commits without the voter that it replaces. After the loss of the primary site, that voter
// therefore cannot rule out that a silent learner took its role and holds sync writes alone. Suspending an absent
// learner puts the missing fact into the voter's log; see raft.Member.Suspended.

// planSuspension suspends an absent learner of the secondary site. It needs a current voter there, so a link
// outage changes no configuration.
func (v *View) planSuspension() Step {
	for i := range v.Members {
		member := &v.Members[i]
		isSecondary := member.Site != v.Targets[topology.SlotLeader].Site
		if !isSecondary || member.Voter || member.Suspended || !member.Health.Has(Absent) {
			continue
		}
		if slices.ContainsFunc(v.Members, func(other Member) bool {
			return other.Voter && other.Site == member.Site && other.IsCurrent && other.Health.Has(Steady)
		}) {
			return Step{Config: v.setSuspended(member.ID, true)}
		}
	}
	return Step{}
}

// planResumption ends a suspension as soon as the learner answers, so that it can vote once it has caught up. That is
// urgent if the two-site rule waits for a replaced voter of its site.
func (v *View) planResumption() Step {
	for i := range v.Members {
		if member := &v.Members[i]; member.Suspended && member.Health.Has(Reachable) {
			isReplacedVoter := func(m *Member) bool { return m.Voter && m.Site == member.Site && m.Health.Has(Replaced) }
			return Step{Config: v.setSuspended(member.ID, false), IsUrgent: v.IsTwoSite && v.countMembers(isReplacedVoter) > 0}
		}
	}
	return Step{}
}

func (v *View) setSuspended(id base.ReplicaID, isSuspended bool) *raft.Config {
	config := v.copyConfig(0)
	config.FindMember(id).Suspended = isSuspended
	return config
}
