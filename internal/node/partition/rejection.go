package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// A leader sends an entry before its own disk has it, so a member in the other site can hold an entry of an earlier term
// that no later leader knows. A promotion keeps such an entry, even if a later leader has rejected its retry.

func (r *replica) isInOtherSite(member raft.Member) bool {
	return member.Site != r.partition.options.Self.Site
}

// markTermUnconfirmed must follow the start of a leadership. A member that is added later has no entry of an earlier leader.
func (r *replica) markTermUnconfirmed() {
	if slices.ContainsFunc(r.getMembers(), r.isInOtherSite) {
		r.leadership.unconfirmedIndex = r.group.GetLastID().Index
	}
}

// mayHaveRevivableEntries reports whether a member in the other site may hold entries that the leader's log lacks.
func (r *replica) mayHaveRevivableEntries() bool {
	l := r.leadership
	if !slices.ContainsFunc(r.getMembers(), func(member raft.Member) bool {
		progress, _ := r.group.GetProgress(member.ID)
		return r.isInOtherSite(member) && progress.Match < l.unconfirmedIndex
	}) {
		l.unconfirmedIndex = 0
	}
	return l.unconfirmedIndex != 0
}

// refuseEarlierGeneration answers a request whose command.Request.Generation has ended.
func (p *Partition) refuseEarlierGeneration(shard base.ShardID, w waiter) {
	p.runSerially(shard, func() {
		response := p.makeResponse(command.CodeNotServing)
		response.GenerationAge = max(p.now.Sub(p.generationStartedAt), 1)
		p.respond(&w, response)
	})
}
