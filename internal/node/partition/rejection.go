package partition

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// A leader sends an entry before its own disk has it, so a member in the other site can hold an entry of an earlier term
// that no later leader knows. A promotion keeps such an entry, even if a later leader has rejected its retry.
// That includes a rejection in both sites, because the promotion may lack the members that hold it.
// In a shard with only one site, a forced recovery does the same with the log of any member.

// unconfirmedRemovalDuration is how long after its removal the log of a member can have the first attempt of a retry. A promotion
// that lacks the current members uses that log, and its nodes need not know of the removal.
const unconfirmedRemovalDuration = kv.DefaultDeduplicationWindow + recoverytoken.MaxCallAge

// confirmationTimeout is how long after the start of a term its reachable members usually hold its first entry.
const confirmationTimeout = time.Second

// maxRemovalDelay is how long after the start of a term the removal of a reachable member waits for its confirmation.
const maxRemovalDelay = 10 * time.Second

func (r *replica) isInOtherSite(member raft.Member) bool {
	return member.Site != r.partition.options.Self.Site
}

// isOnRemovedNode reports whether `node remove` has retired the disk of member. An import omits its unproven entries.
func (r *replica) isOnRemovedNode(member raft.Member) bool {
	if r.partition.topology == nil {
		return false
	}
	node := r.partition.topology.FindNode(member.ID.GetNode())
	return node != nil && node.State == topology.NodeRemoved
}

// markTermUnconfirmed must follow the start of a leadership. A member that was removed behind a cut link keeps its log, so
// only a shard that has no node in the other site since a promotion counts as having one site.
func (r *replica) markTermUnconfirmed() {
	p, layout := r.partition, r.getLayout()
	isRemote := func(id base.NodeID) bool {
		node := p.topology.FindNode(id)
		return node != nil && node.Site != p.options.Self.Site
	}
	r.leadership.unconfirmedIndex, r.leadership.firstAddedSerial = r.group.GetLastID().Index, r.group.GetConfig().NextSerial
	if !slices.ContainsFunc(r.getMembers(), r.isInOtherSite) && !slices.ContainsFunc(layout[:], isRemote) {
		r.leadership.oneSiteConfig = r.group.GetConfig()
	}
	if r.group.GetConfig().HasUnconfirmedRemoval {
		r.leadership.removalExpiresAt = p.now.Add(unconfirmedRemovalDuration)
	}
}

// proposeConfig proposes target, which tells later leaders if it removes a member in the other site that has not confirmed
// the term. The group refuses it while an earlier change is pending.
func (r *replica) proposeConfig(target *raft.Config) {
	p, expiresAt := r.partition, r.leadership.removalExpiresAt
	r.updateConfirmation() // A member that target adds has acknowledged nothing.
	if slices.ContainsFunc(r.getMembers(), func(member raft.Member) bool { return r.isUnconfirmedRemoval(target, member) }) {
		expiresAt = p.now.Add(unconfirmedRemovalDuration)
	}
	target = target.Clone()
	target.HasUnconfirmedRemoval = p.now < expiresAt && p.topology.ClusterVersion >= version.V6
	if r.group.ProposeConfig(target) == nil {
		r.leadership.removalExpiresAt = expiresAt
	}
	r.markDirty()
}

// isUnconfirmedRemoval reports whether target omits member, which may hold entries of an earlier term in the other site.
func (r *replica) isUnconfirmedRemoval(target *raft.Config, member raft.Member) bool {
	return target.FindMember(member.ID) == nil && r.isInOtherSite(member) && !r.hasConfirmedTerm(member) &&
		member.ID.GetSerial() < r.leadership.firstAddedSerial
}

// shouldDeferRemoval reports whether target removes a member that is likely to confirm the term soon.
func (r *replica) shouldDeferRemoval(target *raft.Config) bool {
	return r.partition.now.Sub(r.leadership.startedAt) < maxRemovalDelay && slices.ContainsFunc(r.getMembers(), func(member raft.Member) bool {
		return r.isUnconfirmedRemoval(target, member) && r.IsReachable(member.ID)
	})
}

// hasExpiredRemoval reports whether proposeConfig would clear raft.Config.HasUnconfirmedRemoval.
func (r *replica) hasExpiredRemoval() bool {
	return r.group.GetConfig().HasUnconfirmedRemoval && r.partition.now >= r.leadership.removalExpiresAt
}

func (r *replica) hasConfirmedTerm(member raft.Member) bool {
	progress, _ := r.group.GetProgress(member.ID)
	return progress.Match >= r.leadership.unconfirmedIndex
}

// mayHaveRevivableEntries reports whether a replica in the other site, or in the only one, may hold entries that the
// leader's log lacks.
func (r *replica) mayHaveRevivableEntries() bool {
	r.updateConfirmation()
	return r.leadership.unconfirmedIndex != 0 || r.partition.now < r.leadership.removalExpiresAt
}

// updateConfirmation clears unconfirmedIndex if every member that must confirm the term has done so.
func (r *replica) updateConfirmation() {
	l := r.leadership
	isUnconfirmed := func(member raft.Member) bool {
		isRelevant := r.isInOtherSite(member)
		if l.oneSiteConfig != nil {
			isRelevant = member.ID != r.group.GetID() && l.oneSiteConfig.FindMember(member.ID) != nil && !r.isOnRemovedNode(member)
		}
		return isRelevant && !r.hasConfirmedTerm(member)
	}
	members := r.getMembers()
	if (l.oneSiteConfig != nil || slices.ContainsFunc(members, r.isInOtherSite)) && !slices.ContainsFunc(members, isUnconfirmed) {
		l.unconfirmedIndex = 0
	}
}

// expectsConfirmation reports whether mayHaveRevivableEntries of term is about to become false, or is for another leader to decide.
func (r *replica) expectsConfirmation(term base.Term) bool {
	l, now := r.leadership, r.partition.now
	if l == nil || l.term != term {
		return true
	}
	return now.Sub(l.startedAt) < confirmationTimeout && now >= l.removalExpiresAt &&
		!slices.ContainsFunc(r.getMembers(), func(member raft.Member) bool {
			return r.isInOtherSite(member) && !r.hasConfirmedTerm(member) && !r.IsReachable(member.ID)
		})
}
