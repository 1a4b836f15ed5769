package partition

import (
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
)

const (
	alarmReplicaDamaged alarm.Kind = "replica-damaged"
	// maxRepairCount bounds the replicas that hold back their entries for a repair at one time.
	maxRepairCount = 16
	// maxNamedShardCount bounds the shards that the alarm lists.
	maxNamedShardCount = 20
)

// repairScheduler tracks the replicas whose applied state has unreadable records.
//
// Such a replica keeps its identity. Its log and its votes are intact, so it still votes, acknowledges and can be
// elected: the shard keeps its majority, and entries that only this replica holds still reach the others. As a
// leader it answers what it can read, and hands over as soon as an intact voter is current. As a follower it stops
// applying, and pulls an image that is at least as new as its applied index. Its old state is deleted only when
// that image is complete.
type repairScheduler struct {
	partition *Partition
	// damagedShards is sorted. Each has a replica whose damage is not nil, or that was removed since the last tick.
	damagedShards []base.ShardID
	// damagedRanges are those of the last kv.Damage. Tasks share the slice, so it is never changed in place.
	damagedRanges []engine.KeyRange
	// repairedCount and damagedFileCount cover the life of the process.
	repairedCount    uint64
	damagedFileCount int
	rangeRepairState
}

// replicaDamage is the state of a damaged replica.
type replicaDamage struct {
	// isRepairing is set while the replica is a follower that pulls an image.
	isRepairing bool
	// hasApplyFailed is set once the store has refused the entry after the applied index.
	hasApplyFailed bool
	// patch is set from StageSalvage until the salvage has ended, and isSalvaging while the store applies it.
	patch       *kv.SalvagePatch
	isSalvaging bool
	local       localRepair
}

// canApply reports whether the replica may hand committed entries to the store.
func (r *replica) canApply() bool {
	return !r.isPullingState() && (r.damage == nil || !r.damage.hasApplyFailed && !r.damage.isChangingState())
}

// isChangingState reports whether a salvage or a local repair needs exclusive access to the applied state.
func (d *replicaDamage) isChangingState() bool {
	return d.patch != nil || d.local.stage == localRepairDiscarding
}

// isPullingState reports whether the replica pulls an image however current its log is.
func (r *replica) isPullingState() bool {
	return r.damage != nil && r.damage.isRepairing || r.isCopying()
}

// describeRepair returns the RepairIndex and RepairSources of a catchup.ReplicaView.
func (r *replica) describeRepair() (index base.LogIndex, sources []base.NodeID) {
	if !r.isPullingState() {
		return 0, nil
	}
	for _, member := range r.getMembers() {
		if r.isRepairSource(member) {
			sources = append(sources, member.ID.GetNode())
		}
	}
	return max(r.group.GetAppliedMeta().Index, 1), sources
}

// advanceRepairs runs at every tick.
func (s *repairScheduler) advanceRepairs() {
	p := s.partition
	damage := p.store.TakeDamage()
	s.damagedFileCount = damage.FileCount
	for _, shard := range damage.Shards {
		if r := p.findReplica(shard); r != nil {
			r.markDamaged()
		}
	}
	s.damagedRanges = slices.Clone(damage.Ranges)
	s.advanceRangeRepairs(damage.Ranges)
	s.damagedShards = slices.DeleteFunc(s.damagedShards, func(shard base.ShardID) bool {
		r := p.findReplica(shard)
		return r == nil || r.damage == nil
	})
	shards := s.damagedShards
	if len(shards) == 0 {
		p.alarms.Clear(alarmReplicaDamaged)
		return
	}
	p.alarms.Raise(alarmReplicaDamaged,
		fmt.Sprintf("%d replicas have unreadable data and wait for a copy from an intact replica: shards %v",
			len(shards), shards[:min(len(shards), maxNamedShardCount)]))
	s.scheduleRepairs()
}

func (r *replica) markDamaged() {
	if r.damage != nil {
		return
	}
	p := r.partition
	r.damage = &replicaDamage{local: localRepair{waitingSince: p.now}}
	if index, isListed := slices.BinarySearch(p.repair.damagedShards, r.shard); !isListed {
		p.repair.damagedShards = slices.Insert(p.repair.damagedShards, index, r.shard)
	}
	p.logger.Error("found a damaged replica", "shard", r.shard)
	p.invalidatePlans()
}

// scheduleRepairs lets a replica without a source apply again, so that its log stays bounded while it waits.
func (s *repairScheduler) scheduleRepairs() {
	p := s.partition
	repairCount := 0
	for _, shard := range s.damagedShards {
		if p.findReplica(shard).damage.isRepairing {
			repairCount++
		}
	}
	for _, shard := range s.damagedShards {
		r := p.findReplica(shard)
		isPossible := r.canCopy() && !r.damage.isChangingState()
		switch {
		case r.damage.isRepairing && !isPossible:
			r.damage.isRepairing = false
			r.markDirty()
		case !r.damage.isRepairing && isPossible && repairCount < maxRepairCount:
			r.damage.isRepairing = true
			repairCount++
		}
		if r.damage.isRepairing {
			p.catchUp.Start(shard)
		}
		r.maybeStartSalvage()
		r.advanceLocalRepair(isPossible && !r.damage.isRepairing)
	}
}

// canCopy reports whether the replica can replace its applied state by that of another member.
func (r *replica) canCopy() bool {
	return r.partition.isServing && r.leadership == nil && !r.hasConflict && slices.ContainsFunc(r.getMembers(), r.isRepairSource)
}

func (r *replica) isRepairSource(member raft.Member) bool {
	return !r.group.IsMemberLogOnly(member) && r.IsReachable(member.ID) && !r.partition.isDamagedOn(member.ID.GetNode(), r.shard)
}

// finishRepair follows the installation of any image.
func (r *replica) finishRepair() {
	p := r.partition
	if state, _ := p.store.GetShardState(r.shard); state.Fault != kv.FaultNone {
		r.markDamaged() // A part of the image was staged in a range that has been discarded.
	} else if r.damage != nil {
		r.damage = nil
		p.repair.repairedCount++
		p.logger.Warn("repaired a replica", "shard", r.shard, "index", state.Applied.Index)
	}
}
