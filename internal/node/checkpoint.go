package node

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/node/partition"
)

// checkpointStepInterval separates the steps of a checkpoint, so that a write waits for one step at most.
const checkpointStepInterval = 5 * time.Millisecond

type checkpointPhase uint8

const (
	checkpointIdle checkpointPhase = iota
	// checkpointRotating precedes a checkpoint that is due by time.
	checkpointRotating
	// checkpointVisiting lasts while the partition logs its replicas again, in steps.
	checkpointVisiting
	// checkpointFlushing lasts until the applied state is durable and the earlier batches are released.
	checkpointFlushing
)

// checkpointer bounds the log. It has everything that only the log holds written again, and then releases the
// earlier batches.
type checkpointer struct {
	environment env.Environment
	log         *partition.Log
	partition   *partition.Partition
	peers       *peerTable
	// averageSize is Options.CheckpointSize.
	averageSize int
	// handOverSegments passes the released segments to the storage engine, whose values they hold.
	handOverSegments func()

	phase checkpointPhase
	// idleSince is about when the last checkpoint ended.
	idleSince env.Instant
	// triggerSize is the growth of the log that starts the next checkpoint.
	triggerSize int
	// baseSize is the submitted size of the log from which its growth counts.
	baseSize int
	// firstNeeded is the first batch that the running checkpoint keeps.
	firstNeeded base.LogSequence
	nextStepAt  env.Instant
}

// scheduleNext randomizes the next trigger, so that the replicas of a shard do not flush together.
func (c *checkpointer) scheduleNext() {
	c.phase, c.triggerSize = checkpointIdle, c.averageSize*3/4+c.environment.GetRandom().IntN(c.averageSize/2)
}

func (c *checkpointer) getLogGrowth() int { return c.log.GetSubmittedSize() - c.baseSize }

// advanceCheckpoint starts a checkpoint, or runs its next step, if that is due.
func (c *checkpointer) advanceCheckpoint(now env.Instant) {
	c.rotateIdleLog(now)
	isStarting := c.phase == checkpointIdle && c.getLogGrowth() >= c.triggerSize
	isStepDue := c.phase == checkpointVisiting && now >= c.nextStepAt
	if !isStarting && !isStepDue {
		return
	}
	backlogSize := c.log.GetBacklogSize()
	if isStarting {
		// Every record that is written from here on is in firstNeeded or a later batch.
		c.phase, c.firstNeeded = checkpointVisiting, c.log.GetDurableSequence()+1
		c.baseSize = c.log.GetSubmittedSize() + backlogSize
		c.log.RewriteRecords()
		c.peers.markWitnessesUnsaved()
		c.partition.BeginCheckpoint()
	}
	hasMore := c.partition.RunCheckpointStep(c.getLogGrowth())
	// The checkpoint's own records do not count towards the next one.
	c.baseSize += c.log.GetBacklogSize() - backlogSize
	c.nextStepAt = now.Add(checkpointStepInterval)
	if !hasMore {
		c.phase = checkpointFlushing
		c.partition.FlushCheckpoint(c.releaseBatches)
	}
}

func (c *checkpointer) releaseBatches() {
	invariants.Assert(c.firstNeeded <= c.log.GetDurableSequence(), "the records of the checkpoint are not durable")
	c.log.ReleaseSegments(c.firstNeeded, func() {
		c.handOverSegments()
		c.partition.EndCheckpoint()
		c.scheduleNext()
	})
}
