// Package checkpoint visits the replicas of a node for a checkpoint, after which they need no earlier log batch.
package checkpoint

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

const (
	// A Pass visits the replicas in steps, so that a write waits for one step at most. A step covers 1/stepCount of the
	// shards, unless it has archived its size before.
	stepCount = 128
	// An overdue Pass takes steps that end it before the log has grown by another 1/growthDivisor of its size between
	// two checkpoints.
	growthDivisor = 4
	// So a step archives archiveGrowthFactor more bytes for each byte by which the log has grown since the last step.
	// The pace follows bytes, not shards, because one shard may hold the whole log.
	archiveGrowthFactor = growthDivisor + 1
)

// Host is the node, as a Pass sees it.
type Host interface {
	// GetShardLimit returns a number above the shard of each replica. It may grow between steps.
	GetShardLimit() int
	// FindReplica returns nil if the node has no replica of shard.
	FindReplica(shard base.ShardID) Replica
	// FlushState calls done once all storage operations that the replicas have queued are durable.
	FlushState(done func())
	// CallAfterSync calls done once the log records that the replicas have saved are durable.
	CallAfterSync(done func())
}

// Replica is one replica of the Host. Two values for the same replica are equal.
type Replica interface {
	GetGroup() *raft.Group
	// ArchiveEntries moves the applied entries that some member lacks from memory to the archive. It stops once that has
	// cost maxCost, and returns the cost, which is at most their size.
	ArchiveEntries(maxCost int) (cost int)
	// RewriteRecords logs the hard state and the unapplied entries again.
	RewriteRecords()
	// SaveFlushedIndex logs that the applied state is durable through index, unless the replica has been removed.
	SaveFlushedIndex(index base.LogIndex)
}

// Pass is the replicas' part of one checkpoint:
//
//  1. It writes again what only the log holds: hard states and unapplied entries.
//  2. It moves the applied entries that a lagging member still needs into the archive.
//  3. It flushes the applied state.
//  4. It records the flushed indexes, so that a lost applied state is detected at startup.
type Pass struct {
	host           Host
	checkpointSize int
	// Steps 1 and 2 are done for the shards below nextShard. visited has their replicas.
	nextShard int
	visited   []visitedReplica
	// overdueSize is the highest argument of RunStep so far.
	overdueSize int
}

// visitedReplica has the index after which the Pass has logged the replica's entries again.
type visitedReplica struct {
	replica      Replica
	appliedIndex base.LogIndex
}

// NewPass is followed by calls of RunStep, and then by FlushState. checkpointSize is the average growth of the log
// between two checkpoints.
func NewPass(host Host, checkpointSize int) *Pass {
	return &Pass{host: host, checkpointSize: checkpointSize}
}

// RunStep runs steps 1 and 2 for the next replicas, until archiving has cost stepSize. overdueSize is the growth of
// the log since the Pass should have visited all replicas. It returns that cost.
func (p *Pass) RunStep(stepSize, overdueSize int) (archivedSize int) {
	shardCount := p.host.GetShardLimit()
	overdueEnd := shardCount * overdueSize * growthDivisor / p.checkpointSize
	end := min(max(p.nextShard+1+shardCount/stepCount, overdueEnd), shardCount)
	stepSize += archiveGrowthFactor * max(overdueSize-p.overdueSize, 0)
	p.overdueSize = max(overdueSize, p.overdueSize)
	for ; p.nextShard < end; p.nextShard++ {
		r := p.host.FindReplica(base.ShardID(p.nextShard))
		if r == nil {
			continue
		}
		archivedSize += r.ArchiveEntries(stepSize - archivedSize)
		applied := r.GetGroup().GetAppliedMeta().Index
		if r.GetGroup().GetFirstIndex() <= applied {
			break
		}
		r.RewriteRecords()
		p.visited = append(p.visited, visitedReplica{r, applied})
	}
	return archivedSize
}

// HasVisitedAll reports whether RunStep has nothing left to do.
func (p *Pass) HasVisitedAll() bool { return p.nextShard == p.host.GetShardLimit() }

// FlushState runs steps 3 and 4, and calls done once their records are durable.
func (p *Pass) FlushState(done func()) {
	invariants.Assert(p.HasVisitedAll(), "the checkpoint has not visited every replica")
	p.host.FlushState(func() {
		for _, visited := range p.visited {
			visited.replica.SaveFlushedIndex(visited.appliedIndex)
		}
		p.host.CallAfterSync(done)
	})
}

// RewindReplica keeps the Pass from recording the entries of r after appliedIndex as flushed, and the checkpoint from
// releasing their only copy in the log.
func (p *Pass) RewindReplica(r Replica, appliedIndex base.LogIndex) {
	for i := range p.visited {
		if visited := &p.visited[i]; visited.replica == r {
			visited.appliedIndex = min(visited.appliedIndex, appliedIndex)
			r.RewriteRecords()
		}
	}
}
