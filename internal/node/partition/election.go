package partition

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

const (
	// maxCampaignBackoff bounds the doubling of the interval between campaigns, as a power of two.
	maxCampaignBackoff = 3
)

// visitFollower campaigns while the shard has no reachable leader, and reports whether it continues to.
func (r *replica) visitFollower() bool {
	p := r.partition
	if r.hasReachableLeader() || !r.group.CanCampaign() {
		if r.attemptCount > 0 {
			r.timerAt, r.attemptCount = 0, 0
		}
		return false
	}
	reachableCount, rank := r.rankAmongVoters()
	if reachableCount == 0 && !r.group.HasReachableQuorum() {
		r.timerAt, r.attemptCount = 0, 0
		return false // A peer that becomes reachable puts the replica on the watch list again.
	}
	if r.attemptCount == 0 {
		r.attemptCount = 1
		r.timerAt = p.now.Add(time.Duration(rank) * timing.CampaignStagger)
	}
	if p.now >= r.timerAt && !r.isInstalling && p.canLead() {
		// The first retries are quick, because the voters suspect a failed leader at different ticks.
		interval := timing.TickInterval << min(r.attemptCount/2, maxCampaignBackoff+1)
		r.timerAt = p.now.Add(interval + time.Duration(p.environment.GetRandom().Int64N(int64(interval))))
		r.attemptCount = min(r.attemptCount+1, 2*maxCampaignBackoff+2)
		r.group.Campaign()
		if r.comparison != nil {
			r.comparison.QueryLearners()
		}
		r.markDirty()
	}
	return true
}

// rankAmongVoters counts the other reachable voters, and those of them that precede this one in the layout.
func (r *replica) rankAmongVoters() (reachableCount, rank int) {
	layout := r.getLayout()
	findSlot := func(id base.ReplicaID) uint { return uint(slices.Index(layout[:], id.GetNode())) } // Absent sorts last.
	self := r.group.GetID()
	for _, member := range r.getMembers() {
		if !member.IsLearner() && member.ID != self && r.IsReachable(member.ID) {
			reachableCount++
			if findSlot(member.ID) < findSlot(self) || r.partition.isStopping {
				rank++
			}
		}
	}
	return reachableCount, rank
}

// postponeCampaign gives the election of a new term time to finish; it includes two disk syncs.
func (r *replica) postponeCampaign() {
	r.attemptCount = max(r.attemptCount, 1)
	r.timerAt = max(r.timerAt, r.partition.now.Add(2*timing.CampaignStagger+4*r.partition.log.GetSyncLatency()))
	r.addToWatchList()
}

// observePreVote corrects what a follower believes about the leader. An idle shard has no heartbeats that would do so.
func (r *replica) observePreVote(from base.ReplicaID) {
	if leader := r.group.GetLeader(); r.leadership == nil && (leader == from || r.partition.isAlmostSuspected(leader.GetNode())) {
		r.group.ForgetLeader()
	}
}

// preemptCampaign campaigns at once if the first voter to campaign cannot win, because its log is shorter.
// That is common after a leader's failure, since the leader's own site receives entries lazily.
func (r *replica) preemptCampaign(request *raft.Message) {
	last := r.group.GetLastID()
	isFirstElection := last.Term == r.group.GetTerm() && request.Term == last.Term
	isAhead := request.GetEntryID().IsBehind(last)
	if isFirstElection && isAhead && !r.hasReachableLeader() && r.partition.canLead() {
		r.group.Campaign()
	}
}

func (p *Partition) canLead() bool { return !p.isStallAnnounced && !p.IsDiskStalled() }
