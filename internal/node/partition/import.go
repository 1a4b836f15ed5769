package partition

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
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
