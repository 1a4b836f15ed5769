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
	// A checkpoint visits the replicas in steps, so that a write waits for one step at most. A step covers
	// 1/checkpointStepCount of the shards, unless it has archived its size before.
	checkpointStepCount = 128
	// An overdue checkpoint takes steps that end it before the log has grown by another 1/checkpointGrowthDivisor of
	// Options.CheckpointSize.
	checkpointGrowthDivisor = 4
	// So a step archives archiveGrowthFactor more bytes for each byte by which the log has grown since the last step.
	// The pace follows bytes, not shards, because one shard may hold the whole log.
	archiveGrowthFactor = checkpointGrowthDivisor + 1
)

// Checkpoint is the partition's part of a checkpoint, after which its shards need no earlier log batch:
//
//  1. It writes again what only the log holds: removals, hard states and unapplied entries.
//  2. It moves the applied entries that a lagging member still needs into the archive.
//  3. It flushes the applied state.
//  4. It records the flushed indexes, so that a lost applied state is detected at startup.
type Checkpoint struct {
	partition *Partition
	// Steps 1 and 2 are done for the shards below nextShard. visited has their replicas.
	nextShard int
	visited   []visitedReplica
	// overdueSize is the highest argument of RunStep so far.
	overdueSize int
}

// visitedReplica has the index after which the checkpoint has logged the replica's entries again.
type visitedReplica struct {
	replica      *replica
	appliedIndex base.LogIndex
}

// BeginCheckpoint is followed by calls of RunStep, then FlushState, then ReleaseReplicas.
func (p *Partition) BeginCheckpoint() *Checkpoint {
	invariants.Assert(p.checkpoint == nil, "a checkpoint is already running")
	p.checkpoint = &Checkpoint{partition: p}
	for _, shard := range slices.Sorted(maps.Keys(p.removedSerials)) {
		p.log.SaveRemoval(shard, p.removedSerials[shard])
	}
	return p.checkpoint
}

// RunStep runs steps 1 and 2 for the next replicas, until it has archived stepSize bytes. overdueSize is the growth of
// the log since the checkpoint should have visited all replicas. It returns the size of the archived entries.
func (c *Checkpoint) RunStep(stepSize, overdueSize int) (archivedSize int) {
	p := c.partition
	shardCount := len(p.replicas)
	overdueEnd := shardCount * overdueSize * checkpointGrowthDivisor / p.options.CheckpointSize
	end := min(max(c.nextShard+1+shardCount/checkpointStepCount, overdueEnd), shardCount)
	stepSize += archiveGrowthFactor * max(overdueSize-c.overdueSize, 0)
	c.overdueSize = max(overdueSize, c.overdueSize)
	for ; c.nextShard < end; c.nextShard++ {
		r := p.findReplica(base.ShardID(c.nextShard))
		if r == nil {
			continue
		}
		archivedSize += r.retainEntries(stepSize - archivedSize)
		applied := r.group.GetAppliedMeta().Index
		if r.group.GetFirstIndex() <= applied {
			break
		}
		r.rewriteRecords()
		c.visited = append(c.visited, visitedReplica{r, applied})
	}
	return archivedSize
}

// HasVisitedAll reports whether RunStep has nothing left to do.
func (c *Checkpoint) HasVisitedAll() bool { return c.nextShard == len(c.partition.replicas) }

// FlushState runs steps 3 and 4, and calls done once their records are durable. flushStore is like Dependencies.FlushStore.
func (c *Checkpoint) FlushState(flushStore func(done func()), done func()) {
	invariants.Assert(c.HasVisitedAll(), "the checkpoint has not visited every replica")
	p := c.partition
	p.callAfterApply(func() {
		p.archive.limitSize()
		flushStore(func() {
			for _, v := range c.visited {
				if !v.replica.isRemoved {
					p.log.SaveFlushedIndex(v.replica.shard, v.appliedIndex)
				}
			}
			p.log.CallAfterSync(done)
		})
	})
}

// ReleaseReplicas ends the checkpoint. It is called once the earlier log batches are released.
func (c *Checkpoint) ReleaseReplicas() { c.partition.checkpoint = nil }

// rewindReplica keeps the checkpoint from recording the entries of r after appliedIndex as flushed, and from releasing
// their only copy in the log.
func (c *Checkpoint) rewindReplica(r *replica, appliedIndex base.LogIndex) {
	for i := range c.visited {
		if visited := &c.visited[i]; visited.replica == r {
			visited.appliedIndex = min(visited.appliedIndex, appliedIndex)
			r.rewriteRecords()
		}
	}
}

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
