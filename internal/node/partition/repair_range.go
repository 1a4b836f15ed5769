package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// rangeRepairState removes unreadable key ranges, which keep the engine from merging and cleaning.
//
// The repair of a shard deletes its part of a range. What remains afterwards has no key or request ID of any replica, and
// is discarded. So is the part of a shard whose loss an operator has confirmed.
type rangeRepairState struct {
	// isApplyPaused keeps new tasks from the apply and read workers, because kv.Store.DiscardRange needs exclusive access.
	isApplyPaused bool
	isDiscarding  bool
}

func (s *repairScheduler) advanceRangeRepairs(ranges []engine.KeyRange) {
	p := s.partition
	if s.isDiscarding {
		return
	}
	unneeded := slices.DeleteFunc(ranges, s.requestCopies)
	s.isApplyPaused = len(unneeded) > 0
	isApplying := slices.ContainsFunc(p.applyQueues, func(q *applyQueue) bool { return q.submittedAt != 0 })
	if s.isApplyPaused && !isApplying && p.reads.isIdle() {
		s.discardRanges(unneeded)
	}
}

// requestCopies marks the replicas that need their records in keys as damaged, and reports whether there are any.
func (s *repairScheduler) requestCopies(keys engine.KeyRange) (isNeeded bool) {
	p := s.partition
	for r := range p.iterateReplicas {
		if !kv.IsShardInRange(r.shard, keys) || r.isLossConfirmed(keys) || r.isRangeAuxiliary(keys) {
			continue
		}
		if _, hasState := p.store.GetShardState(r.shard); hasState {
			r.markDamaged()
			isNeeded = true
		}
	}
	return isNeeded
}

// hasDamagedRange reports whether the discarding of a range may still remove records of the replica.
func (r *replica) hasDamagedRange() bool {
	isInRange := func(keys engine.KeyRange) bool { return kv.IsShardInRange(r.shard, keys) }
	return r.partition.repair.isDiscarding || slices.ContainsFunc(r.partition.repair.damagedRanges, isInRange)
}

func (s *repairScheduler) discardRanges(ranges []engine.KeyRange) {
	p := s.partition
	s.isDiscarding = true
	p.submitStorageTask(env.QueueApply, func() (err error) {
		for i := 0; i < len(ranges) && err == nil; i++ {
			err = p.store.DiscardRange(ranges[i])
		}
		return err
	}, func() {
		p.logger.Warn("discarded unreadable key ranges", "range_count", len(ranges))
		s.isDiscarding, s.isApplyPaused = false, false
		for r := range p.iterateReplicas {
			if state, _ := p.store.GetShardState(r.shard); state.Fault != kv.FaultNone {
				r.markDamaged()
			}
		}
	})
}
