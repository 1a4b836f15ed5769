package repair

import (
	"errors"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// A replica whose keys and request IDs are all readable needs no other replica: it can drop its unreadable history or
// archive, and is then an intact source for the others. A copy is better, because it restores the history, so a local
// repair starts only after localRepairDelay without one. After a transient read error it finds nothing to drop, and the
// replica tries the entry again at which it has stopped.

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

// advanceLocalRepair runs at every tick of a damaged replica. isQueued is set if only MaxCopyCount delays its copy.
func (d *Damage) advanceLocalRepair(isQueued bool) {
	now, local := d.manager.host.GetInstant(), &d.local
	if isQueued || d.replica.IsReceivingImage() || !d.manager.host.IsServing() || d.patch != nil {
		local.waitingSince = now
		return
	}
	switch {
	case local.stage == localRepairWaiting && now.Sub(local.waitingSince) >= localRepairDelay+local.extraDelay:
		d.searchAuxiliaryDamage()
	case local.stage == localRepairPlanned && !d.hasDamagedRange():
		local.stage, d.isPullingImage = localRepairDiscarding, false
		// Entries that the store has refused must return to the log before the store accepts entries again.
		d.replica.SubmitOrdered(nil, d.discardAuxiliaryDamage)
	}
}

func (d *Damage) searchAuxiliaryDamage() {
	m, local := d.manager, &d.local
	if d.isEntryInapplicable() {
		local.postpone(m.host.GetInstant())
		return
	}
	local.stage = localRepairSearching
	var found kv.AuxiliaryDamage
	var refusal error
	env.SubmitFallible(m.environment, env.QueueHistory, func() error {
		found, refusal = m.store.FindAuxiliaryDamage(d.shard)
		return nil
	}, func() {
		if refusal != nil || !d.canFinishLocally(found) {
			local.postpone(m.host.GetInstant())
		} else {
			local.stage, local.found = localRepairPlanned, found
		}
	}, m.stop)
}

// isEntryInapplicable reports whether the replica cannot continue even if all its records are readable: it has stopped at
// a salvage plan, or lacks the history for its removal.
func (d *Damage) isEntryInapplicable() bool {
	isPlan := func(entry raft.Entry) bool { return entry.Kind == raft.EntrySalvage }
	return d.manager.store.LacksRemovalHistory(d.shard) ||
		d.hasApplyFailed && slices.ContainsFunc(d.group.GetUnappliedEntries(d.group.GetCommitIndex()), isPlan)
}

// canFinishLocally reports whether the replica may drop found, and then counts as intact.
func (d *Damage) canFinishLocally(found kv.AuxiliaryDamage) bool {
	state, _ := d.manager.store.GetShardState(d.shard)
	dropsNothing := found == kv.AuxiliaryDamage{} && state.Fault != kv.FaultDiscarded
	return !d.isEntryInapplicable() && (dropsNothing || d.canDropAuxiliaryRecords())
}

// canDropAuxiliaryRecords is false while a consistent promotion's removal needs the history, or the replica preserves
// entries that its leader lacks.
func (d *Damage) canDropAuxiliaryRecords() bool {
	status := d.replica.GetStatus()
	removals, _ := d.manager.store.GetRemovalState(d.shard)
	return !removals.IsRunning() && !status.HasQueuedRemoval && !status.HasConflict &&
		!slices.ContainsFunc(d.group.GetUnappliedEntries(d.group.GetLastID().Index), kv.NeedsHistory)
}

// isRangeAuxiliary reports whether a planned local repair drops all that the replica has in keys.
func (d *Damage) isRangeAuxiliary(keys engine.KeyRange) bool {
	return d.local.stage == localRepairPlanned && len(d.manager.store.ComputeRangeLoss(d.shard, keys)) == 0 && d.canDropAuxiliaryRecords()
}

// discardAuxiliaryDamage does nothing if an image has ended the damage meanwhile.
func (d *Damage) discardAuxiliaryDamage() {
	m := d.manager
	if d.hasEnded() {
		return
	}
	if d.replica.GetStatus().IsInstalling || d.hasDamagedRange() || !m.host.IsServing() || !d.canFinishLocally(d.local.found) {
		d.local.postpone(m.host.GetInstant())
		d.replica.MarkDirty()
		return
	}
	var refusal error
	found := d.local.found
	d.replica.SubmitOrdered(func() error {
		err := m.store.DiscardAuxiliaryDamage(d.shard, found)
		if errors.Is(err, kv.ErrCorrupt) {
			refusal, err = err, nil
		}
		return err
	}, func() {
		d.local.postpone(m.host.GetInstant())
		if d.hasEnded() {
			return
		}
		d.replica.MarkDirty()
		if refusal == nil {
			m.logger.Warn("repaired a replica whose keys are all readable", "shard", d.shard,
				"dropped_history", found.IncludesHistory, "dropped_archive", found.IncludesArchive)
			d.replica.SetDamage(nil)
			m.counts.RepairedReplicaCount++
			m.host.InvalidatePlans()
		}
	})
}
