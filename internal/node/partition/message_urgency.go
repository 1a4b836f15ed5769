package partition

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/membership"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// A leader and one other voter are a majority. Only the messages for that prompt voter are urgent, and the other members
// get theirs in larger batches. A wrong choice costs a few times lazyDelay, and is never unsafe.

func (r *replica) getUrgency(message *raft.Message) urgency {
	switch message.Type {
	case raft.MessageCommit:
		return urgencyLazy
	case raft.MessageCatchUp:
		// A new leader may have no earlier entries in memory, so its first commit can need a voter to pull them.
		return makeUrgency(r.group.HasCommittedInTerm())
	case raft.MessageAppend:
		return r.getAppendUrgency(message)
	case raft.MessageAppendResponse:
		if r.getStripe().isLazyInput {
			return urgencyLazy
		}
		return urgencyNowWithoutSync
	case raft.MessageRead:
		if !r.isPromptForRead(message.To) {
			return urgencyLazy
		}
		return urgencyNowWithoutSync
	case raft.MessageReadResponse:
		return urgencyNowWithoutSync
	default:
		return urgencyNow
	}
}

func (r *replica) getAppendUrgency(message *raft.Message) urgency {
	switch member := r.group.GetConfig().FindMember(message.To); {
	case member == nil || member.IsLearner():
		return urgencyLazy
	case member.ID == r.group.GetTransferTarget(), len(message.Entries) == 0 && member.Site == r.partition.options.Self.Site:
		return urgencyNow // A transfer refuses writes, and an empty append is a hedge.
	case r.isPromptForAppend(member):
		return urgencyRound
	default:
		return urgencyLazy
	}
}

func (r *replica) isPromptForAppend(member *raft.Member) bool {
	if r.group.IsTwoSiteRuleActive() {
		site := r.partition.options.Self.Site
		return (!member.LogOnly || r.group.CountsForSite(member)) && (member.Site != site || !r.hasReachableVoter(r.group.GetConfig(), site.GetOther()))
	}
	chosen := r.chooseLocalVoter()
	return chosen == 0 || chosen == member.ID
}

func (r *replica) isPromptForRead(id base.ReplicaID) bool {
	if chosen := r.chooseLocalVoter(); chosen != 0 {
		return chosen == id
	}
	// A voter confirms a term even if it lacks entries.
	member := r.group.GetConfig().FindMember(id)
	return member.Site == r.partition.options.Self.Site || !slices.ContainsFunc(r.getMembers(), r.isResponsiveLocalVoter)
}

// chooseLocalVoter returns a voter of this site that forms a majority with the leader and acknowledges without a
// wait, or zero.
func (r *replica) chooseLocalVoter() (chosen base.ReplicaID) {
	p, voterCount := r.partition, 0
	for _, member := range r.getMembers() {
		if member.Voter {
			voterCount++
		}
		if member.OutgoingVoter || voterCount > 3 {
			return 0
		}
		// A restarted node that still pulls the backlog of other shards is slow to acknowledge.
		if r.isResponsiveLocalVoter(member) && r.isKnownCurrent(member.ID) && !p.isCatchingUpLocally(member.ID.GetNode()) &&
			(chosen == 0 || p.isPreferredVoter(member.ID.GetNode(), chosen.GetNode())) {
			chosen = member.ID
		}
	}
	return chosen
}

// isResponsiveLocalVoter reports whether member is another voter of this site that is reachable and not degraded.
func (r *replica) isResponsiveLocalVoter(member raft.Member) bool {
	p := r.partition
	return member.Voter && member.Site == p.options.Self.Site && member.ID.GetStore() != p.identity.Store &&
		r.IsReachable(member.ID) && !p.findPeer(member.ID.GetNode()).Health.Has(membership.Degraded)
}

// isPreferredVoter reports whether a is a better prompt voter than b. Unless one is much slower, that is the peer that votes
// in more of the node's shards, so that a round is one frame.
func (p *Partition) isPreferredVoter(a, b base.NodeID) bool {
	first, second, self := p.findPeer(a), p.findPeer(b), p.options.Self.ID
	if first.isMuchSlowerThan(second) || second.isMuchSlowerThan(first) {
		return second.isMuchSlowerThan(first)
	}
	// The subtractions wrap around, so a tie goes to the next node in a ring of IDs.
	return cmp.Or(second.voterCount-first.voterCount, cmp.Compare(a-self, b-self)) < 0
}

func (remote *peer) isMuchSlowerThan(other *peer) bool {
	return remote.RoundTrip+remote.SyncLatency > (other.RoundTrip+other.SyncLatency)*3/2+minHedgeDelay
}
