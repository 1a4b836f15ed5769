package partition

import (
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/node/checkpoint"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// BeginCheckpoint logs the removals of replicas again, and returns the pass over the others. flushStore is like
// Dependencies.FlushStore.
func (p *Partition) BeginCheckpoint(flushStore func(done func())) *checkpoint.Pass {
	invariants.Assert(p.checkpoint == nil, "a checkpoint is already running")
	p.checkpoint = checkpoint.NewPass(checkpointHost{p, flushStore}, p.options.CheckpointSize)
	for _, shard := range slices.Sorted(maps.Keys(p.removedSerials)) {
		p.log.SaveRemoval(shard, p.removedSerials[shard])
	}
	return p.checkpoint
}

// EndCheckpoint is called once the earlier log batches are released.
func (p *Partition) EndCheckpoint() { p.checkpoint = nil }

// checkpointHost adapts a Partition to checkpoint.Host.
type checkpointHost struct {
	partition  *Partition
	flushStore func(done func())
}

func (h checkpointHost) GetShardLimit() int        { return len(h.partition.replicas) }
func (h checkpointHost) CallAfterSync(done func()) { h.partition.log.CallAfterSync(done) }

func (h checkpointHost) FindReplica(shard base.ShardID) checkpoint.Replica {
	if r := h.partition.findReplica(shard); r != nil {
		return checkpointReplica{r}
	}
	return nil
}

func (h checkpointHost) FlushState(done func()) {
	h.partition.callAfterApply(func() {
		h.partition.archive.limitSize()
		h.flushStore(done)
	})
}

// checkpointReplica adapts a replica to checkpoint.Replica.
type checkpointReplica struct{ *replica }

func (r checkpointReplica) GetGroup() *raft.Group          { return &r.group }
func (r checkpointReplica) ArchiveEntries(maxCost int) int { return r.retainEntries(maxCost) }

func (r checkpointReplica) RewriteRecords() {
	r.partition.log.SaveRewrite(func() {
		// The state is unchanged. SaveHardState would make the next snapshot round visit every replica.
		r.partition.log.SaveHardState(r.shard, r.group.GetID(), r.group.GetHardState())
		applied, last := r.group.GetAppliedMeta().EntryID, r.group.GetLastID()
		if last.Index > applied.Index {
			r.partition.log.SaveEntries(r.shard, applied, r.group.GetUnappliedEntries(last.Index))
		}
	})
}

func (r checkpointReplica) SaveFlushedIndex(index base.LogIndex) {
	if !r.isRemoved {
		r.partition.log.SaveFlushedIndex(r.shard, index)
	}
}
