package repair

import (
	"cmp"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/protocol/liveness"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// Unreadable key ranges keep the engine from merging and cleaning. The repair of a shard deletes its part of a range. What
// remains afterwards has no key or request ID of any replica, and is discarded. So is the part of a shard whose loss an
// operator has confirmed.

// NeedsIdleWorkers reports whether the node must start no apply task and no read task, because kv.Store.DiscardRange
// needs exclusive access.
func (m *Manager) NeedsIdleWorkers() bool { return m.suspendedAt != 0 }

// GetSuspensionDuration returns for how long NeedsIdleWorkers has held.
func (m *Manager) GetSuspensionDuration(now env.Instant) time.Duration {
	return now.Sub(cmp.Or(m.suspendedAt, now))
}

// DiscountPause excludes pause from GetSuspensionDuration.
func (m *Manager) DiscountPause(pause liveness.Pause) {
	m.suspendedAt = pause.ShiftInstant(m.suspendedAt)
}

const (
	// recheckInterval separates two reads of the unreadable ranges, because a device may fail only for a time.
	recheckInterval = 2 * time.Second
	// maxRecheckAge is the longest time from the end of such a read to the discard of its range.
	maxRecheckAge = time.Second
)

func (m *Manager) updateDamagedRanges(damage kv.Damage) {
	now := m.host.GetInstant()
	if len(engine.RangeSet(damage.Ranges).SubtractRanges(m.damagedRanges)) > 0 {
		m.rangesGrownAt = now
	}
	m.damagedRanges = slices.Clone(damage.Ranges)
	for _, keys := range damage.RecoveredRanges {
		for _, shard := range m.damagedShards {
			if d := m.findDamage(shard); d != nil && (kv.IsShardInRange(shard, keys) || m.store.IsArchiveInRange(shard, keys)) {
				d.cancelPlannedLoss()
			}
		}
	}
}

// submitRecheck runs beside the workers, because a bad sector can take a minute to fail.
func (m *Manager) submitRecheck(unneeded engine.RangeSet) {
	m.recheckAt = env.Never
	env.SubmitFallible(m.environment, env.QueueHistory, func() error {
		m.store.RecheckDamagedRanges()
		return nil
	}, func() {
		m.recheckedRanges, m.recheckedAt = unneeded, m.environment.GetInstant()
		m.recheckAt = m.recheckedAt.Add(recheckInterval)
	}, m.stop)
}

// cancelPlannedLoss follows the recovery of a range, whose records a salvage or a local repair may be about to drop.
func (d *Damage) cancelPlannedLoss() {
	if d.patch != nil && len(d.patch.Loss) > 0 && !d.isSalvaging {
		d.manager.logger.Warn("canceled a salvage, because unreadable records have become readable", "shard", d.shard)
		d.patch = nil
		d.replica.MarkDirty()
	}
	if d.local.stage == localRepairWaiting || d.local.stage == localRepairPlanned {
		d.local = localRepair{waitingSince: d.local.waitingSince}
	}
}

func (m *Manager) advanceRangeRepairs(ranges []engine.KeyRange) {
	if m.isDiscarding {
		return
	}
	now, isRechecking := m.host.GetInstant(), m.recheckAt == env.Never
	unneeded := engine.RangeSet(slices.DeleteFunc(ranges, m.requestCopies))
	if len(unneeded) == 0 {
		m.suspendedAt = 0
	}
	// A recheck removes the readable ranges from kv.Damage, so this intersection has failed again.
	discardable := unneeded.SubtractRanges(unneeded.SubtractRanges(m.recheckedRanges))
	if len(discardable) > 0 && !isRechecking && now.Sub(m.recheckedAt) <= maxRecheckAge {
		m.suspendedAt = cmp.Or(m.suspendedAt, now)
		if m.host.AreWorkersIdle() {
			m.discardRanges(discardable)
		}
	} else if !isRechecking && (len(unneeded) > 0 || len(m.damagedRanges) > 0 && now >= m.recheckAt) {
		m.submitRecheck(unneeded)
	}
}

// requestCopies marks the replicas that need their records in keys as damaged, and reports whether there are any. An
// archive is needed only until keys has been unreadable for localRepairDelay, because no copy would restore it.
func (m *Manager) requestCopies(keys engine.KeyRange) (isNeeded bool) {
	isRecent := m.host.GetInstant().Sub(m.rangesGrownAt) < localRepairDelay
	for r := range m.host.IterateReplicas {
		d := r.GetDamage()
		isNeeded = isNeeded || isRecent && m.store.IsArchiveInRange(r.GetShard(), keys)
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

func (m *Manager) discardRanges(ranges engine.RangeSet) {
	m.isDiscarding = true
	env.SubmitFallible(m.environment, env.QueueApply, func() (err error) {
		for i := 0; i < len(ranges) && err == nil; i++ {
			err = m.store.DiscardRange(ranges[i])
		}
		return err
	}, func() {
		m.logger.Warn("discarded unreadable key ranges", "range_count", len(ranges))
		m.isDiscarding, m.suspendedAt, m.recheckedRanges = false, 0, nil
		for r := range m.host.IterateReplicas {
			if state, _ := m.store.GetShardState(r.GetShard()); state.Fault != kv.FaultNone {
				m.MarkDamaged(r)
			}
		}
	}, m.stop)
}
