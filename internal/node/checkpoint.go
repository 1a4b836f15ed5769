package node

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/node/checkpoint"
	"github.com/puvela/twinkv/internal/node/maintenance"
	"github.com/puvela/twinkv/internal/node/partition"
)

const (
	// A step of a checkpoint archives up to checkpointStepSize bytes, ahead of the writes that are applied next. Without
	// any, it costs minCheckpointStepCost.
	checkpointStepSize    = 128 << 10
	minCheckpointStepCost = 32 << 10
)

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
	pacer       *maintenance.Pacer
	engine      *maintenance.EngineRunner
	// averageSize is Options.CheckpointSize.
	averageSize int
	// handOverSegments passes the released segments to the storage engine, whose values they hold.
	handOverSegments func()

	phase checkpointPhase
	// idleSince is about when the last checkpoint ended.
	idleSince env.Instant
	// running is nil in checkpointIdle.
	running *checkpoint.Pass
	// triggerSize is the growth of the log that starts the next checkpoint.
	triggerSize int
	// baseSize is the submitted size of the log from which its growth counts.
	baseSize int
	// firstNeeded is the first batch that the running checkpoint keeps.
	firstNeeded base.LogSequence
	// overdueSize is the result of getOverdueSize after the last step.
	overdueSize int
}

// scheduleNext randomizes the next trigger, so that the replicas of a shard do not flush together.
func (c *checkpointer) scheduleNext() {
	c.phase, c.triggerSize = checkpointIdle, c.averageSize*3/4+c.environment.GetRandom().IntN(c.averageSize/2)
}

func (c *checkpointer) getLogGrowth() int { return c.log.GetSubmittedSize() - c.baseSize }

// getOverdueSize returns the growth of the log beyond half of averageSize. At maintenance.BacklogDebt, a checkpoint has
// archived the entries of a whole interval by then.
func (c *checkpointer) getOverdueSize() int { return max(c.getLogGrowth()-c.averageSize/2, 0) }

// advanceCheckpoint starts a checkpoint, or runs its next step, if that is due. It returns when to call it again.
func (c *checkpointer) advanceCheckpoint(now env.Instant) env.Instant {
	c.rotateIdleLog(now)
	isStarting := c.phase == checkpointIdle && c.getLogGrowth() >= c.triggerSize
	isStepDue := c.phase == checkpointVisiting && (c.pacer.GetStartAt() <= now || c.getOverdueSize() > c.overdueSize)
	if isStarting || isStepDue {
		c.runStep(now)
	}
	if c.phase != checkpointVisiting {
		return env.Never
	}
	return max(c.pacer.GetStartAt(), now.Add(time.Millisecond))
}

func (c *checkpointer) runStep(now env.Instant) {
	backlogSize := c.log.GetBacklogSize()
	if c.phase == checkpointIdle {
		// Every record that is written from here on is in firstNeeded or a later batch.
		c.phase, c.firstNeeded = checkpointVisiting, c.log.GetDurableSequence()+1
		c.baseSize = c.log.GetSubmittedSize() + backlogSize
		c.log.RewriteRecords()
		c.peers.markWitnessesUnsaved()
		c.running, c.pacer.Debt = c.partition.BeginCheckpoint(c.engine.FlushState), maintenance.BacklogDebt
	}
	archivedSize := c.running.RunStep(checkpointStepSize, c.getOverdueSize())
	c.pacer.ChargeCost(now, min(max(archivedSize, minCheckpointStepCost), checkpointStepSize))
	// The checkpoint's own records do not count towards the next one.
	c.baseSize += c.log.GetBacklogSize() - backlogSize
	c.overdueSize = c.getOverdueSize()
	if c.running.HasVisitedAll() {
		c.phase = checkpointFlushing
		c.running.FlushState(c.releaseBatches)
	}
}

func (c *checkpointer) releaseBatches() {
	invariants.Assert(c.firstNeeded <= c.log.GetDurableSequence(), "the records of the checkpoint are not durable")
	c.log.ReleaseSegments(c.firstNeeded, func() {
		c.handOverSegments()
		c.partition.EndCheckpoint()
		c.running = nil
		c.scheduleNext()
	})
}
