package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// SubmitInTerm is SubmitRequests for a write whose entry must have at least minTerm, in any recovery number. Once
// that entry has committed, all later versions of the shard exceed those of minTerm.
//
// A leader with a lower term starts an election for minTerm and answers CodeNotLeader, so the caller retries.
// Skipping terms keeps a version a function of its entry ID alone, which promotion reports rely on.
func (p *Partition) SubmitInTerm(minTerm uint32, request command.Request) {
	if r := p.findReplica(request.Shard); p.isServing && r != nil && r.leadership != nil {
		current := r.group.GetTerm()
		if term := base.MakeRecoveryTerm(current.GetRecoveryNumber()) + base.Term(minTerm); term > current {
			r.group.StartElectionInTerm(term)
			r.postponeCampaign()
			r.updateLeadership()
		}
	}
	p.SubmitRequests(request)
}

// FindTermAtRisk reports whether the partition leads shard in term, and can commit without the other site's replicas. A
// promotion of those would drop a raised term, and continue with lower versions.
func (p *Partition) FindTermAtRisk(shard base.ShardID) (term base.Term, isAtRisk bool) {
	r := p.findReplica(shard)
	if r == nil || r.leadership == nil || p.isInSync() {
		return 0, false
	}
	return r.leadership.term, slices.ContainsFunc(r.group.GetConfig().Members, func(m raft.Member) bool { return m.Site != p.options.Self.Site })
}

// ReadExpiryClock returns the expiry clock after an entry that the leader of shard would stamp now, or zero elsewhere.
func (p *Partition) ReadExpiryClock(shard base.ShardID) int64 {
	r := p.findReplica(shard)
	if r == nil || r.leadership == nil {
		return 0
	}
	schedule, _ := p.store.PollExpiry(shard, r.leadership.term, p.getMonotonicReading())
	return schedule.Now
}
