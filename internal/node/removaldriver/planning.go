package removaldriver

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// minStepSize counts the time of opening a planner, and so bounds the shards of a task.
const minStepSize = 8 << 10

// stepPlan is the part of a Shard that a task uses.
type stepPlan struct {
	// planner is nil before the first step, after the last one, and after a failure.
	planner *kv.RemovalPlanner
	// data is the encoded step that is not proposed yet, or nil.
	data []byte
	// failure says why the replica has not planned the step.
	failure error
}

// planSteps plans a step for each of the first plannedCount shards, until their total size reaches stepSize.
func planSteps(store *kv.Store, shards []*Shard, stepSize int) (plannedCount int, _ error) {
	for totalSize := 0; plannedCount < len(shards) && totalSize < stepSize; plannedCount++ {
		size, err := shards[plannedCount].plan.planStep(store, shards[plannedCount].id, stepSize)
		if err != nil {
			return plannedCount, err
		}
		totalSize += max(size, minStepSize)
	}
	return plannedCount, nil
}

// planStep sets data or failure. An error is a failure of the whole store.
func (p *stepPlan) planStep(store *kv.Store, shard base.ShardID, stepSize int) (size int, err error) {
	var step *command.RemovalStep
	if p.planner == nil {
		p.planner, p.failure = store.OpenRemovalPlanner(shard)
	}
	if p.planner != nil {
		step, size, p.failure = p.planner.PlanStep(stepSize)
	}
	if p.failure == nil {
		p.data = command.AppendRemovalStep(nil, step)
	} else if !kv.IsPlanningFailure(p.failure) {
		return size, p.failure
	}
	if p.planner != nil && (p.failure != nil || step.Phase == command.RemovalDone) {
		p.planner, err = nil, p.planner.Close()
	}
	return size, err
}
