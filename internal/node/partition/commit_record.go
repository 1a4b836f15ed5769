package partition

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// commitRecordInterval bounds the age of the commit indexes on the disk. Raft does not need them. But an export without a
// majority of a shard's disks can put back only the entries that one of its disks knows to have committed.
const commitRecordInterval = 2 * timing.TickInterval

// commitRecorder collects the shards whose commit index has advanced since savedAt.
type commitRecorder struct {
	savedAt env.Instant
	// shards has length zero if it is empty.
	shards shardSet
}

type replicaState struct {
	shard     base.ShardID
	id        base.ReplicaID
	hardState raft.HardState
}

func (p *Partition) saveDueCommitIndexes() {
	if p.now.Sub(p.commits.savedAt) >= commitRecordInterval {
		p.saveCommitIndexes()
	}
}

func (p *Partition) saveCommitIndexes() {
	c := &p.commits
	if len(c.shards) == 0 {
		return
	}
	states := make([]replicaState, 0, prefetchCount)
	saveStates := func() {
		for _, state := range states {
			p.log.SaveHardState(state.shard, state.id, state.hardState)
		}
		states = states[:0]
	}
	for shard := range c.shards.iterateShards { // The loads of one group of states overlap their cache misses.
		if r := p.findReplica(shard); r != nil {
			states = append(states, replicaState{shard, r.group.GetID(), r.group.GetHardState()})
		}
		if len(states) == prefetchCount {
			saveStates()
		}
	}
	saveStates()
	p.log.CallAfterSync(func() {})
	c.savedAt, c.shards = p.now, c.shards[:0]
}

// saveCommittedMembers logs the commit index of a secondary replica if a configuration or a recovery marker has committed
// since previous. A verdict needs every member from the commit index on, so a restart must not return to earlier ones.
// Nothing waits for the record: the node's next lease makes it durable.
func (r *replica) saveCommittedMembers(previous *raft.ImageMeta) {
	applied := r.group.GetAppliedMeta()
	if (applied.Config != previous.Config || applied.Marker != previous.Marker) && r.partition.isInSecondarySite() {
		r.SaveHardState(r.group.GetHardState())
	}
}
