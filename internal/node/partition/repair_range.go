package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// rangeRepairState removes unreadable key ranges, which block compactions even after their shards are replaced.
//
// Discarding a range also removes its readable keys, and an image that is staged in it. So each of its shards is
// repaired first, which proves that another replica has a complete and readable copy. That proof may be old when
// the last shard is repaired, so each must also still have a source. Then the range is discarded, and the shards that
// have lost keys by that are repaired again.
type rangeRepairState struct {
	// copiedShards have been repaired since a range was found. It is nil while no range is known.
	copiedShards map[base.ShardID]bool
	// isApplyPaused keeps new tasks from the apply and read workers, because kv.Store.DiscardRange needs exclusive access.
	isApplyPaused bool
	isDiscarding  bool
}

func (s *rangeRepairState) recordCopy(shard base.ShardID) {
	if s.copiedShards != nil {
		s.copiedShards[shard] = true
	}
}

func (p *Partition) advanceRangeRepairs(ranges []engine.KeyRange) {
	s := &p.repair.rangeRepairState
	switch {
	case s.isDiscarding:
		return
	case len(ranges) == 0:
		*s = rangeRepairState{}
		return
	case s.copiedShards == nil:
		s.copiedShards = map[base.ShardID]bool{}
	}
	copiedRanges := slices.DeleteFunc(ranges, p.requestMissingCopies)
	s.isApplyPaused = len(copiedRanges) > 0
	isApplying := slices.ContainsFunc(p.applyQueues, func(q *applyQueue) bool { return q.submittedAt != 0 })
	if s.isApplyPaused && !isApplying && p.reads.isIdle() {
		p.discardRanges(copiedRanges)
	}
}

// requestMissingCopies marks the replicas in keys that have not been copied yet, and reports whether there are any,
// or any without a source for the next copy.
func (p *Partition) requestMissingCopies(keys engine.KeyRange) (isAnyMissing bool) {
	for r := range p.iterateReplicas {
		if !kv.IsShardInRange(r.shard, keys) || r.isLossConfirmed(keys) || r.isRangeAuxiliary(keys) {
			continue
		}
		if p.repair.copiedShards[r.shard] {
			isOtherSource := func(member raft.Member) bool { return member.ID != r.group.GetID() && r.isRepairSource(member) }
			isAnyMissing = isAnyMissing || !slices.ContainsFunc(r.getMembers(), isOtherSource)
			continue
		}
		if _, hasState := p.store.GetShardState(r.shard); hasState {
			r.markDamaged()
			isAnyMissing = true
		}
	}
	return isAnyMissing
}

// hasDamagedRange reports whether the discarding of a range may still remove records of the replica.
func (r *replica) hasDamagedRange() bool {
	isInRange := func(keys engine.KeyRange) bool { return kv.IsShardInRange(r.shard, keys) }
	return r.partition.repair.isDiscarding || slices.ContainsFunc(r.partition.repair.damagedRanges, isInRange)
}

func (p *Partition) discardRanges(ranges []engine.KeyRange) {
	p.repair.isDiscarding = true
	p.submitStorageTask(env.QueueApply, func() (err error) {
		for i := 0; i < len(ranges) && err == nil; i++ {
			err = p.store.DiscardRange(ranges[i])
		}
		return err
	}, func() {
		p.logger.Warn("discarded unreadable key ranges", "range_count", len(ranges))
		p.repair.isDiscarding, p.repair.isApplyPaused = false, false
		for r := range p.iterateReplicas {
			if state, _ := p.store.GetShardState(r.shard); state.Fault != kv.FaultNone {
				r.markDamaged()
			}
		}
	})
}
