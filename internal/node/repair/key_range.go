package repair

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// Unreadable key ranges keep the engine from merging and cleaning. The repair of a shard deletes its part of a range. What
// remains afterwards has no key or request ID of any replica, and is discarded. So is the part of a shard whose loss an
// operator has confirmed.

// NeedsIdleWorkers reports whether the node must start no apply task and no read task, because kv.Store.DiscardRange
// needs exclusive access.
func (m *Manager) NeedsIdleWorkers() bool { return m.isDiscardDue }

func (m *Manager) advanceRangeRepairs(ranges []engine.KeyRange) {
	if m.isDiscarding {
		return
	}
	unneeded := slices.DeleteFunc(ranges, m.requestCopies)
	m.isDiscardDue = len(unneeded) > 0
	if m.isDiscardDue && m.host.AreWorkersIdle() {
		m.discardRanges(unneeded)
	}
}

// requestCopies marks the replicas that need their records in keys as damaged, and reports whether there are any.
func (m *Manager) requestCopies(keys engine.KeyRange) (isNeeded bool) {
	for r := range m.host.IterateReplicas {
		d := r.GetDamage()
		if !kv.IsShardInRange(r.GetShard(), keys) || d != nil && (d.isLossConfirmed(keys) || d.isRangeAuxiliary(keys)) {
			continue
		}
		if _, hasState := m.store.GetShardState(r.GetShard()); hasState {
			m.MarkDamaged(r)
			isNeeded = true
		}
	}
	return isNeeded
}

// hasDamagedRange reports whether the discarding of a range may still remove records of the replica.
func (d *Damage) hasDamagedRange() bool {
	isInRange := func(keys engine.KeyRange) bool { return kv.IsShardInRange(d.shard, keys) }
	return d.manager.isDiscarding || slices.ContainsFunc(d.manager.damagedRanges, isInRange)
}

func (m *Manager) discardRanges(ranges []engine.KeyRange) {
	m.isDiscarding = true
	env.SubmitFallible(m.environment, env.QueueApply, func() (err error) {
		for i := 0; i < len(ranges) && err == nil; i++ {
			err = m.store.DiscardRange(ranges[i])
		}
		return err
	}, func() {
		m.logger.Warn("discarded unreadable key ranges", "range_count", len(ranges))
		m.isDiscarding, m.isDiscardDue = false, false
		for r := range m.host.IterateReplicas {
			if state, _ := m.store.GetShardState(r.GetShard()); state.Fault != kv.FaultNone {
				m.MarkDamaged(r)
			}
		}
	}, m.stop)
}
