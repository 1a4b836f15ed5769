package partition

import (
	"maps"
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

const (
	// A checkpoint visits the replicas in steps, so that a write waits for
	// one step at most. A step covers 1/checkpointStepCount of the shards, or archives archiveStepSize.
	checkpointStepCount = 128
	archiveStepSize     = 256 << 10
	// Steps grow as needed to end before the log has grown by 1/checkpointGrowthDivisor of Options.CheckpointSize.
	checkpointGrowthDivisor = 4
	// So a step archives archiveGrowthFactor more bytes for each byte by which the log has grown since the last step.
	// The pace follows bytes, not shards, because one shard may hold the whole log.
	archiveGrowthFactor = checkpointGrowthDivisor + 1
)

// checkpointState is the partition's part of a checkpoint, after which its shards need no earlier log batch:
//
//  1. It writes again what only the log holds: removals, hard states and unapplied entries.
//  2. It moves the applied entries that a lagging member still needs into the archive.
//  3. It flushes the applied state.
//  4. It records the flushed indexes, so that a lost applied state is detected at startup.
type checkpointState struct {
	// isRunning is set from BeginCheckpoint until EndCheckpoint.
	isRunning bool
	// Steps 1 and 2 are done for the shards below nextShard. visited has their replicas.
	nextShard int
	visited   []visitedReplica
	// previousLogSize is the growth of the log from the start of the checkpoint to its last step.
	previousLogSize int
}

// visitedReplica has the index after which the checkpoint has logged the replica's entries again.
type visitedReplica struct {
	replica      *replica
	appliedIndex base.LogIndex
}

// BeginCheckpoint is followed by calls of RunCheckpointStep, then FlushCheckpoint, then EndCheckpoint.
func (p *Partition) BeginCheckpoint() {
	invariants.Assert(!p.checkpoint.isRunning, "a checkpoint is already running")
	p.checkpoint = checkpointState{isRunning: true}
	for _, shard := range slices.Sorted(maps.Keys(p.removedSerials)) {
		p.log.SaveRemoval(shard, p.removedSerials[shard])
	}
}

// RunCheckpointStep runs steps 1 and 2 for the next replicas, and reports whether any are left. logGrowth is the
// size of the other records that the log has written since BeginCheckpoint.
func (p *Partition) RunCheckpointStep(logGrowth int) (hasMore bool) {
	c, shardCount := &p.checkpoint, len(p.replicas)
	overdueEnd := shardCount * logGrowth * checkpointGrowthDivisor / p.options.CheckpointSize
	end := min(max(c.nextShard+1+shardCount/checkpointStepCount, overdueEnd), shardCount)
	logSize := max(logGrowth, c.previousLogSize)
	freeSize := archiveGrowthFactor * (logSize - c.previousLogSize)
	if !p.store.IsBufferFull() { // Otherwise these bytes would make every write wait for the running flush.
		freeSize += archiveStepSize
	}
	c.previousLogSize = logSize
	for ; c.nextShard < end; c.nextShard++ {
		r := p.findReplica(base.ShardID(c.nextShard))
		if r == nil {
			continue
		}
		freeSize -= r.retainEntries(freeSize)
		applied := r.group.GetAppliedMeta().Index
		if r.group.GetFirstIndex() <= applied {
			return true
		}
		r.rewriteRecords()
		c.visited = append(c.visited, visitedReplica{r, applied})
	}
	return c.nextShard < shardCount
}

// FlushCheckpoint runs steps 3 and 4, and calls done once their records are durable.
func (p *Partition) FlushCheckpoint(done func()) {
	invariants.Assert(p.checkpoint.nextShard == len(p.replicas), "the checkpoint has not visited every replica")
	visited := p.checkpoint.visited
	p.callAfterApply(func() {
		p.limitArchive()
		p.flushStore(func() {
			for _, v := range visited {
				if !v.replica.isRemoved {
					p.log.SaveFlushedIndex(v.replica.shard, v.appliedIndex)
				}
			}
			p.log.CallAfterSync(done)
		})
	})
}

// EndCheckpoint is called once the earlier log batches are released.
func (p *Partition) EndCheckpoint() { p.checkpoint = checkpointState{} }

func (r *replica) rewriteRecords() {
	r.SaveHardState(r.group.GetHardState())
	applied, last := r.group.GetAppliedMeta().EntryID, r.group.GetLastID()
	if last.Index > applied.Index {
		r.getStripe().records.SaveEntries(r.shard, applied, r.getEntries(applied.Index+1, last.Index))
	}
}

func (r *replica) getEntries(from, through base.LogIndex) []raft.Entry {
	return r.group.GetEntries(from, through, math.MaxInt)
}
