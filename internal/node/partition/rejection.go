package partition

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// A leader sends an entry before its own disk has it, so a member in the other site can hold an entry of an earlier term
// that no later leader knows. A promotion keeps such an entry, even if a later leader has rejected its retry.
// In a shard with only one site, a forced recovery does the same with the log of any member.

func (r *replica) isInOtherSite(member raft.Member) bool {
	return member.Site != r.partition.options.Self.Site
}

// markTermUnconfirmed must follow the start of a leadership. A member that was removed behind a cut link keeps its log, so
// only a shard that has no node in the other site since a promotion counts as having one site.
func (r *replica) markTermUnconfirmed() {
	p, layout := r.partition, r.getLayout()
	isRemote := func(id base.NodeID) bool {
		node := p.topology.FindNode(id)
		return node != nil && node.Site != p.options.Self.Site
	}
	r.leadership.unconfirmedIndex = r.group.GetLastID().Index
	if !slices.ContainsFunc(r.getMembers(), r.isInOtherSite) && !slices.ContainsFunc(layout[:], isRemote) {
		r.leadership.oneSiteConfig = r.group.GetConfig()
	}
}

// mayHaveRevivableEntries reports whether a replica in the other site, or in the only one, may hold entries that the
// leader's log lacks.
func (r *replica) mayHaveRevivableEntries() bool {
	l := r.leadership
	isUnconfirmed := func(member raft.Member) bool {
		progress, _ := r.group.GetProgress(member.ID)
		isRelevant := r.isInOtherSite(member)
		if l.oneSiteConfig != nil {
			isRelevant = member.ID != r.group.GetID() && l.oneSiteConfig.FindMember(member.ID) != nil
		}
		return isRelevant && progress.Match < l.unconfirmedIndex
	}
	members := r.getMembers()
	if (l.oneSiteConfig != nil || slices.ContainsFunc(members, r.isInOtherSite)) && !slices.ContainsFunc(members, isUnconfirmed) {
		l.unconfirmedIndex = 0
	}
	return l.unconfirmedIndex != 0
}

func (r *replica) observeRecovery() {
	term := r.group.GetTerm()
	if term.GetRecoveryNumber() > r.observedTerm.GetRecoveryNumber() {
		r.recoveredAt, r.isOpenedAfterRecovery = r.partition.now, r.observedTerm == 0
	}
	r.observedTerm = term
}

// isRecoveryBeyondWindow reports whether the first snapshot after the shard's last forced recovery is older than any call.
func (r *replica) isRecoveryBeyondWindow() bool {
	p := r.partition
	state, _ := p.store.GetShardState(r.shard)
	if state.Applied.Term.GetRecoveryNumber() != r.observedTerm.GetRecoveryNumber() {
		return false
	}
	catalog := p.GetSnapshotCatalog()
	first := catalog.FindAfterEpoch(state.RecoveredEpoch)
	return !first.IsZero() && catalog.ExceedsAge(first.Epoch, p.environment.GetWallTime(), kv.DefaultDeduplicationWindow)
}

// findRecoveryAge returns the time since a promotion or a forced recovery that may have dropped the rejection of a later call
// with the same request ID, or zero if request is known to be newer. r may be nil.
func (p *Partition) findRecoveryAge(r *replica, request *command.Request) time.Duration {
	if request.Generation != 0 && request.Generation < p.identity.Generation {
		return max(p.now.Sub(p.generationStartedAt), 1)
	}
	if r == nil || r.recoveredAt == 0 {
		return 0
	}
	switch age := max(p.now.Sub(r.recoveredAt), 1); {
	case request.IsFromEarlierRelease:
		// Its call began with a timeout of at most nine tenths of MaxWriteStall.
		if !r.isOpenedAfterRecovery && command.IsClientCommand(request.Command) && p.settings.MaxWriteStall*9/10-request.Timeout >= age {
			return age
		}
	case r.observedTerm.GetRecoveryNumber() == failover.ComputeFirstTerm(p.identity.Generation).GetRecoveryNumber():
	case request.Generation != 0 && request.RecoveryID != command.MakeRecoveryID(r.observedTerm) && age < kv.DefaultDeduplicationWindow:
		if !r.isOpenedAfterRecovery || !r.isRecoveryBeyondWindow() {
			return age
		}
	}
	return 0
}

// refuseEarlierCall answers a request with the result of findRecoveryAge.
func (p *Partition) refuseEarlierCall(r *replica, w waiter, request *command.Request, age time.Duration) {
	var recoveryID command.RecoveryID
	if request.Generation >= p.identity.Generation { // Otherwise age is that of the promotion.
		recoveryID = command.MakeRecoveryID(r.observedTerm)
	}
	p.runSerially(r.shard, func() {
		response := p.makeResponse(command.CodeNotServing)
		response.GenerationAge, response.RecoveryID = age, recoveryID
		p.respond(&w, response)
	})
}
