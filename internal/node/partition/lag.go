package partition

import (
	"slices"
	"sort"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/node/agent"
	"github.com/puvela/twinkv/internal/protocol/membership"
)

// shardLag copies the lag of a led shard as of its last tick. Reading it from every Raft group would
// delay writes by milliseconds in each report.
type shardLag struct {
	entryCount uint64
	isLagging  bool
	// backlogSize is the result of measureLinkBacklog.
	backlogSize int
}

// getLagEntryCount returns the number of committed entries that no replica in the other site is known to
// hold. A replica that has not answered this leader counts as empty, and so does one whose disk was replaced.
// An unreachable replica may have lost its disk, so it counts only if the shard is reported as unconfirmed. The same
// applies to a damaged one, and to a log-only voter that represents its site.
func (r *replica) getLagEntryCount() uint64 {
	isUnconfirmed := r.leadership.status.has(statusUnconfirmed)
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

func (r *replica) setLag(lag shardLag) {
	if r.leadership.lag == lag {
		return
	}
	r.leadership.lag = lag
	p := r.partition
	p.runSerially(r.shard, func() {
		p.lags = append(p.lags, make([]shardLag, max(int(r.shard)+1-len(p.lags), 0))...)
		p.statistics.lagEntryCount += lag.entryCount - p.lags[r.shard].entryCount
		p.linkBacklog.size += lag.backlogSize - p.lags[r.shard].backlogSize
		p.lags[r.shard] = lag
	})
}

// measureLag returns the shards that are furthest behind, and the lag of all led shards together.
func (p *Partition) measureLag() (sample []agent.LaggingShard, totalCount uint64) {
	if p.statusCounts[statusLagging] == 0 {
		return nil, p.statistics.lagEntryCount
	}
	for shard, lag := range p.lags {
		if !lag.isLagging || len(sample) == agent.MaxLaggingCount && sample[len(sample)-1].LagEntryCount >= lag.entryCount {
			continue
		}
		index := sort.Search(len(sample), func(i int) bool { return sample[i].LagEntryCount < lag.entryCount })
		sample = sample[:min(len(sample), agent.MaxLaggingCount-1)]
		sample = slices.Insert(sample, index, agent.LaggingShard{Shard: base.ShardID(shard), LagEntryCount: lag.entryCount})
	}
	for i := range sample {
		sample[i].Reason = p.findReplicaIncludingRemoved(sample[i].Shard).explainLag()
	}
	return sample, p.statistics.lagEntryCount
}
