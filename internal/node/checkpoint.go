package node

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

const (
	// A checkpoint visits the replicas in steps, checkpointStepInterval apart, so that a write waits for
	// one step at most. A step covers 1/checkpointStepCount of the shards, or archives archiveStepSize.
	checkpointStepInterval = 5 * time.Millisecond
	checkpointStepCount    = 128
	archiveStepSize        = 256 << 10
	// Steps grow as needed to end before the log has grown by 1/checkpointGrowthDivisor of Options.CheckpointSize.
	checkpointGrowthDivisor = 4
	// So a step archives archiveGrowthFactor more bytes for each byte by which the log has grown since the last step.
	// The pace follows bytes, not shards, because one shard may hold the whole log.
	archiveGrowthFactor = checkpointGrowthDivisor + 1
)

// A checkpoint makes all earlier log batches unnecessary:
//
//  1. It writes again what only the log holds: named records, hard states and unapplied entries.
//  2. It moves the applied entries that a lagging member still needs into the archive.
//  3. It flushes the applied state.
//  4. It records the flushed indexes, so that a lost applied state is detected at startup.
//  5. It releases the earlier batches.
type checkpointState struct {
	isRunning   bool
	triggerSize int
	firstNeeded base.LogSequence
	// isVisiting is set during steps 1 and 2, which are done for the shards below nextShard.
	isVisiting bool
	nextShard  int
	nextStepAt env.Instant
	// previousLogSize is the growth of the log from the start of the checkpoint to its last step.
	previousLogSize int
	visited         []visitedReplica
}

type visitedReplica struct {
	replica      *replica
	appliedIndex base.LogIndex
}

// flushState coalesces requests to flush the applied state.
type flushState struct {
	isRunning bool
	waiters   []func()
}

// scheduleCheckpoint randomizes the next trigger, so that the replicas of a shard do not flush together.
func (n *Node) scheduleCheckpoint() {
	size := n.options.CheckpointSize
	n.checkpoint = checkpointState{triggerSize: size*3/4 + n.environment.GetRandom().IntN(size/2)}
}

// advanceCheckpoint starts a checkpoint, or runs its next step, if that is due.
func (n *Node) advanceCheckpoint() {
	c := &n.checkpoint
	isStarting := !c.isRunning && n.log.sizeSinceCheckpoint >= c.triggerSize
	if !isStarting && (!c.isVisiting || n.now < c.nextStepAt) {
		return
	}
	waitingSize := n.log.sumWaitingSize()
	if isStarting {
		// Unapplied entries are written again, and every later batch has a higher sequence than firstNeeded.
		*c = checkpointState{isRunning: true, isVisiting: true, firstNeeded: n.log.durableSequence + 1}
		n.log.sizeSinceCheckpoint = -waitingSize
		n.rewriteNodeRecords()
	}
	n.visitNextReplicas()
	// The checkpoint's own records do not count towards the next one.
	n.log.sizeSinceCheckpoint -= n.log.sumWaitingSize() - waitingSize
	if c.nextStepAt, c.isVisiting = n.now.Add(checkpointStepInterval), c.nextShard < len(n.replicas); !c.isVisiting {
		n.finishCheckpoint()
	}
}

func (n *Node) visitNextReplicas() {
	c, shardCount := &n.checkpoint, len(n.replicas)
	overdueEnd := shardCount * n.log.sizeSinceCheckpoint * checkpointGrowthDivisor / n.options.CheckpointSize
	end := min(max(c.nextShard+1+shardCount/checkpointStepCount, overdueEnd), shardCount)
	logSize := max(n.log.sizeSinceCheckpoint, c.previousLogSize)
	freeSize := archiveStepSize + archiveGrowthFactor*(logSize-c.previousLogSize)
	c.previousLogSize = logSize
	for ; c.nextShard < end; c.nextShard++ {
		r := n.findReplica(base.ShardID(c.nextShard))
		if r == nil {
			continue
		}
		freeSize -= r.retainEntries(freeSize)
		applied := r.group.GetAppliedMeta().Index
		if r.group.GetFirstIndex() <= applied {
			return
		}
		r.rewriteRecords()
		c.visited = append(c.visited, visitedReplica{r, applied})
	}
}

// finishCheckpoint runs steps 3 to 5.
func (n *Node) finishCheckpoint() {
	visited, firstNeeded := n.checkpoint.visited, n.checkpoint.firstNeeded
	n.afterAllApplyQueues(func() {
		n.limitArchive()
		n.flushStore(func() {
			for _, v := range visited {
				if !v.replica.isRemoved {
					batch := n.log.getBatch()
					batch.payload = appendFlushedRecord(batch.payload, v.replica.shard, v.appliedIndex)
				}
			}
			n.afterSync(func() {
				n.submitStorageTask(env.QueueFlush, func() error { return n.log.file.Release(firstNeeded) }, n.scheduleCheckpoint)
			})
		})
	})
}

func (n *Node) rewriteNodeRecords() {
	batch := n.log.getBatch()
	for _, key := range slices.Sorted(maps.Keys(n.savedRecords)) {
		batch.payload = appendNamedRecord(batch.payload, key, n.savedRecords[key])
	}
	for _, shard := range slices.Sorted(maps.Keys(n.removedSerials)) {
		batch.payload = appendRemovedRecord(batch.payload, shard, n.removedSerials[shard])
	}
	for _, p := range n.peers {
		p.savedWitness = base.Witness{}
	}
}

func (r *replica) rewriteRecords() {
	r.SaveHardState(r.group.GetHardState())
	applied, last := r.group.GetAppliedMeta().EntryID, r.group.GetLastID()
	if last.Index > applied.Index {
		r.SaveEntries(applied, r.getEntries(applied.Index+1, last.Index))
	}
}

func (r *replica) getEntries(from, through base.LogIndex) []raft.Entry {
	return r.group.GetEntries(from, through, math.MaxInt)
}

// flushStore calls done once everything that is applied by now is durable.
func (n *Node) flushStore(done func()) {
	n.flush.waiters = append(n.flush.waiters, done)
	n.submitFlush()
}

func (n *Node) submitFlush() {
	if n.flush.isRunning || len(n.flush.waiters) == 0 {
		return
	}
	waiters := n.flush.waiters
	n.flush = flushState{isRunning: true}
	n.submitStorageTask(env.QueueFlush, n.store.Flush, func() {
		for _, done := range waiters {
			done()
		}
		n.flush.isRunning = false
		n.submitFlush()
	})
}
