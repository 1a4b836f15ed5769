package partition

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
)

// A shard whose primary voters with data have all failed still has a majority: its third voter and the secondary voter. If
// the two-site rule blocked it, the controllers would take every shard to async just while the primary site is failing (I19).
// Instead the third voter represents the primary site until a voter with data is current again.
//
// The shard is reported as unconfirmed or lagging meanwhile, and cannot finish a sync-recover. The secondary site never has a
// representative, because a promotion cannot continue from a log alone.

// updateRepresentative precedes updateStatus, so that a shard which it unblocks is never reported as blocked.
func (r *replica) updateRepresentative() {
	if chosen := r.chooseRepresentative(); chosen != r.group.GetRepresentative() {
		r.group.SetRepresentative(chosen)
		r.markDirty()
	}
}

// chooseRepresentative returns the log-only voter that must count for the primary site, or zero.
func (r *replica) chooseRepresentative() (chosen base.ReplicaID) {
	p, l, members := r.partition, r.leadership, r.getMembers()
	for _, member := range members {
		if member.LogOnly && !member.IsLearner() && member.Site == p.topology.PrimarySite && r.isCurrent(member.ID) {
			chosen = member.ID
		}
	}
	if chosen == 0 || !r.group.IsTwoSiteRuleActive() {
		return 0
	}
	var requiredIndex base.LogIndex
	if r.group.GetRepresentative() != 0 {
		requiredIndex = l.commitSampler.earlierIndex
	}
	if p.now.Sub(l.waitingSince) >= timing.BlockedAfter {
		requiredIndex = max(requiredIndex, l.waitingIndex)
	}
	for _, member := range members {
		progress, _ := r.group.GetProgress(member.ID)
		if !member.LogOnly && !member.IsLearner() && member.Site == p.topology.PrimarySite && r.isCurrent(member.ID) && progress.Match >= requiredIndex {
			return 0
		}
	}
	return chosen
}
