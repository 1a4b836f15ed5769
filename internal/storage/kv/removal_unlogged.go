package kv

import (
	"errors"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// CompleteRunningRemoval performs the remaining steps of the removal of shard, if any, without their entries. The result
// differs from other replicas at the same applied index, so it suits only a copy in memory.
func (s *Store) CompleteRunningRemoval(shard base.ShardID) error {
	batch := s.NewBatch()
	handle, err := batch.findHandle(shard)
	if err != nil || !handle.removals.IsRunning() {
		return err
	}
	return errors.Join(batch.visitRemainingSteps(handle, batch.applyRemovalStep), batch.Commit())
}

// completeRemovalBeforeSalvage spares a salvage from abandoning a removal that this replica can perform. No entry follows
// on any replica until the result of one has replaced all others, so the steps need no log.
func (b *Batch) completeRemovalBeforeSalvage(handle *shardHandle) error {
	if !handle.removals.IsRunning() {
		return nil
	}
	err := b.visitRemainingSteps(handle, func(*shardHandle, *command.RemovalStep) error { return nil })
	if err == nil {
		err = b.visitRemainingSteps(handle, b.applyRemovalStep)
	}
	if IsPlanningFailure(err) {
		return nil
	}
	return err
}

// visitRemainingSteps plans the steps of the running removal. It commits the Batch first, and after each call of visit.
func (b *Batch) visitRemainingSteps(handle *shardHandle, visit func(*shardHandle, *command.RemovalStep) error) (err error) {
	commitChanges := func() error {
		defer b.markChanged(handle)
		return b.Commit()
	}
	b.beforeWait.Call()
	if err := commitChanges(); err != nil {
		return err
	}
	planner, err := b.store.OpenRemovalPlanner(handle.Shard)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, planner.Close()) }()
	for isLast := false; !isLast; {
		step, _, err := planner.PlanStep(DefaultRemovalStepSize)
		if err != nil {
			return err
		}
		isLast = step.Phase == command.RemovalDone
		if err := errors.Join(visit(handle, step), commitChanges()); err != nil {
			return err
		}
	}
	return nil
}
