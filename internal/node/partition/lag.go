package partition

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/node/agent"
	"github.com/puvela/twinkv/internal/node/shardstatus"
	"github.com/puvela/twinkv/internal/protocol/membership"
)

// getLagEntryCount returns the number of committed entries that no replica in the other site is known to
// hold. A replica that has not answered this leader counts as empty, and so does one whose disk was replaced.
// An unreachable replica may have lost its disk, so it counts only if the shard is reported as unconfirmed. The same
// applies to a damaged one, and to a log-only voter that represents its site.
func (r *replica) getLagEntryCount() uint64 {
	isUnconfirmed := r.leadership.status.Has(shardstatus.Unconfirmed)
	var remoteIndex base.LogIndex
	for _, member := range r.getMembers() {
		isCopy := !member.LogOnly || isUnconfirmed && r.group.CountsForSite(&member)
		if member.Site == r.partition.options.Self.Site || !isCopy || r.isReplaced(member.ID) {
			continue
		}
		if isUnconfirmed || r.IsReachable(member.ID) && !r.isDamaged(member.ID) {
			progress, _ := r.group.GetProgress(member.ID)
			remoteIndex = max(remoteIndex, progress.Match)
		}
	}
	commit := r.group.GetCommitIndex()
	return uint64(commit - min(commit, remoteIndex))
}

func (r *replica) isReplaced(id base.ReplicaID) bool {
	return r.partition.getHealth(id.GetStore()).Has(membership.Replaced)
}

func (r *replica) setLag(lag shardstatus.Lag) {
	if r.leadership.lag == lag {
		return
	}
	r.leadership.lag = lag
	p := r.partition
	if r.getStripe().output == nil { // It saves the allocation of a closure for each write of an outage.
		p.statuses.SetLag(r.shard, lag)
		return
	}
	p.runSerially(r.shard, func() { p.statuses.SetLag(r.shard, lag) })
}

// listLaggingShards returns the led shards that are furthest behind.
func (p *Partition) listLaggingShards() (sample []agent.LaggingShard) {
	for _, shard := range p.statuses.ListLaggingShards(agent.MaxLaggingCount) {
		sample = append(sample, agent.LaggingShard{
			Shard: shard, LagEntryCount: p.statuses.GetLag(shard).EntryCount, Reason: p.findReplicaIncludingRemoved(shard).explainLag(),
		})
	}
	return sample
}
