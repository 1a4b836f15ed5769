package partition

import (
	"errors"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// A replica whose keys and request IDs are all readable needs no other replica: it can drop its unreadable history or
// archive, and is then an intact source for the others. A copy is better, because it restores the history, so a local
// repair starts only after localRepairDelay without one.

const (
	localRepairDelay = 15 * time.Second
	// maxLocalRepairDelay bounds the doubling of the delay after each search that finds an unreadable key. A search
	// reads the whole shard.
	maxLocalRepairDelay = 10 * time.Minute
)

type localRepairStage uint8

const (
	// localRepairWaiting gives a copy from another replica the time to start.
	localRepairWaiting localRepairStage = iota
	localRepairSearching
	// localRepairPlanned waits until the shard's unreadable ranges have been discarded.
	localRepairPlanned
	// localRepairDiscarding neither applies entries nor pulls an image.
	localRepairDiscarding
)

// localRepair is the state of one damaged replica's local repair.
type localRepair struct {
	stage localRepairStage
	// The next search starts localRepairDelay plus extraDelay after waitingSince.
	waitingSince env.Instant
	extraDelay   time.Duration
	// found is valid from localRepairPlanned on.
	found kv.AuxiliaryDamage
}

func (l *localRepair) postpone(now env.Instant) {
	*l = localRepair{waitingSince: now, extraDelay: min(2*l.extraDelay+localRepairDelay, maxLocalRepairDelay)}
}

// advanceLocalRepair runs at every tick of a damaged replica. isQueued is set if only maxRepairCount delays its copy.
func (r *replica) advanceLocalRepair(isQueued bool) {
	p, local := r.partition, &r.damage.local
	if isQueued || p.catchUp.IsReceivingImage(r.shard) || !p.isServing || r.damage.patch != nil {
		local.waitingSince = p.now
		return
	}
	switch {
	case local.stage == localRepairWaiting && p.now.Sub(local.waitingSince) >= localRepairDelay+local.extraDelay:
		r.searchAuxiliaryDamage()
	case local.stage == localRepairPlanned && !r.hasDamagedRange():
		damage := r.damage
		local.stage, damage.isRepairing = localRepairDiscarding, false
		// Entries that the store has refused must return to the log before the store accepts entries again.
		r.getApplyQueue().addBarrier(nil, func() { r.discardAuxiliaryDamage(damage) })
	}
}

func (r *replica) searchAuxiliaryDamage() {
	p, local := r.partition, &r.damage.local
	if state, _ := p.store.GetShardState(r.shard); state.Fault == kv.FaultApply || !r.canDropAuxiliaryRecords() {
		local.postpone(p.now)
		return
	}
	local.stage = localRepairSearching
	damagedRanges := p.repair.damagedRanges
	var found kv.AuxiliaryDamage
	var refusal error
	p.submitStorageTask(env.QueueHistory, func() error {
		found, refusal = p.store.FindAuxiliaryDamage(r.shard, damagedRanges)
		return nil
	}, func() {
		if refusal != nil {
			local.postpone(p.now)
		} else {
			local.stage, local.found = localRepairPlanned, found
		}
	})
}

// canDropAuxiliaryRecords is false while a consistent promotion's undo needs the history, or the replica preserves
// entries that its leader lacks.
func (r *replica) canDropAuxiliaryRecords() bool {
	state, _ := r.partition.store.GetShardState(r.shard)
	return state.PartialUndoTarget == 0 &&
		!r.hasConflict && !slices.ContainsFunc(r.getUnappliedEntries(r.group.GetLastID().Index), kv.NeedsHistory)
}

// isRangeAuxiliary reports whether a planned local repair drops all that the replica has in keys.
func (r *replica) isRangeAuxiliary(keys engine.KeyRange) bool {
	return r.damage != nil && r.damage.local.stage == localRepairPlanned &&
		len(r.partition.store.ComputeRangeLoss(r.shard, keys)) == 0 && r.canDropAuxiliaryRecords()
}

// discardAuxiliaryDamage does nothing if an image has ended damage meanwhile.
func (r *replica) discardAuxiliaryDamage(damage *replicaDamage) {
	p := r.partition
	if r.isRemoved || r.damage != damage {
		return
	}
	if r.isInstalling || r.hasDamagedRange() || !p.isServing || !r.canDropAuxiliaryRecords() {
		damage.local.postpone(p.now)
		r.markDirty()
		return
	}
	var refusal error
	found := damage.local.found
	r.getApplyQueue().addBarrier(func() error {
		err := p.store.DiscardAuxiliaryDamage(r.shard, found)
		if errors.Is(err, kv.ErrCorrupt) {
			refusal, err = err, nil
		}
		return err
	}, func() {
		damage.local.postpone(p.now)
		if r.isRemoved || r.damage != damage {
			return
		}
		r.markDirty()
		if refusal == nil {
			p.logger.Warn("dropped unreadable records that no key depends on", "shard", r.shard,
				"history", found.IncludesHistory, "archive", found.IncludesArchive)
			r.damage = nil
			p.repair.repairedCount++
			p.invalidatePlans()
		}
	})
}
