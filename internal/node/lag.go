package node

import (
	"slices"
	"sort"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/node/agent"
)

// shardLag copies the lag of a led shard as of its last tick. Reading it from every Raft group would
// delay writes by milliseconds in each report.
type shardLag struct {
	entryCount uint64
	isLagging  bool
}

// getLagEntryCount returns the number of committed entries that no voter of the other site holds.
func (r *replica) getLagEntryCount() uint64 {
	commit := r.group.GetCommitIndex()
	return uint64(commit - min(commit, r.group.GetTwoSiteIndex()))
}

func (r *replica) setLag(lag shardLag) {
	n := r.node
	n.lags = append(n.lags, make([]shardLag, max(int(r.shard)+1-len(n.lags), 0))...)
	n.lags[r.shard] = lag
}

// measureLag returns the shards that are furthest behind, and the lag of all led shards together.
func (n *Node) measureLag() (sample []agent.LaggingShard, totalCount uint64) {
	if n.statusCounts[statusLagging] == 0 && n.identity.StateID.GetMode() == base.ModeSync {
		return nil, 0
	}
	for shard, lag := range n.lags {
		totalCount += lag.entryCount
		if !lag.isLagging || len(sample) == agent.MaxLaggingCount && sample[len(sample)-1].LagEntryCount >= lag.entryCount {
			continue
		}
		index := sort.Search(len(sample), func(i int) bool { return sample[i].LagEntryCount < lag.entryCount })
		sample = sample[:min(len(sample), agent.MaxLaggingCount-1)]
		sample = slices.Insert(sample, index, agent.LaggingShard{Shard: base.ShardID(shard), LagEntryCount: lag.entryCount})
	}
	for i := range sample {
		sample[i].Reason = n.getReplicaSlot(sample[i].Shard).explainLag()
	}
	return sample, totalCount
}
