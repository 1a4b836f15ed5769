package partition

import (
	"math"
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

// TermHeadroom says how far the lower 32 bits of a leader's term can rise, so that a promotion which drops that rise
// still continues with higher versions.
type TermHeadroom struct {
	Term uint32
	// MaxTerm always applies. MaxReplicatedTerm applies once an entry of Term is in both sites.
	MaxTerm, MaxReplicatedTerm uint32
}

// ComputeTermHeadroom returns the zero value unless the partition leads shard.
func (p *Partition) ComputeTermHeadroom(shard base.ShardID) TermHeadroom {
	r := p.findReplica(shard)
	if r == nil || r.leadership == nil {
		return TermHeadroom{}
	}
	term := uint32(r.leadership.term)
	if !slices.ContainsFunc(r.group.GetConfig().Members, func(m raft.Member) bool { return m.Site != p.options.Self.Site }) {
		return TermHeadroom{term, math.MaxUint32, math.MaxUint32}
	}
	// A promotion skips the unused recovery numbers of the generation. Half of them remain for forced recoveries.
	unusedCount := base.RecoveriesPerGeneration - r.leadership.term.GetRecoveryNumber()%base.RecoveriesPerGeneration
	step := uint32(base.ComputeVersion(base.MakeRecoveryTerm(unusedCount), 0) / 2 / base.VersionsPerTerm)
	return TermHeadroom{term, term, term + min(step, math.MaxUint32-term)}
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
