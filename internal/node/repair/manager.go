package repair

import (
	"fmt"
	"log/slog"
	"slices"

	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
)

const (
	alarmReplicaDamaged alarm.Kind = "replica-damaged"
	// MaxCopyCount bounds the replicas that hold back their entries for an image at one time.
	MaxCopyCount = 16
)

// Dependencies are all that a Manager shares with its node.
type Dependencies struct {
	Self        base.NodeID
	Host        Host
	Environment env.Environment
	Store       *kv.Store
	Alarms      *alarm.Set
	Logger      *slog.Logger
	// Stop receives every storage error that is not confined to one replica, and must stop the node.
	Stop func(error)
}

// Manager tracks and repairs the damaged replicas of a node. Its methods run on the node's thread.
type Manager struct {
	self        base.NodeID
	host        Host
	environment env.Environment
	store       *kv.Store
	alarms      *alarm.Set
	logger      *slog.Logger
	stop        func(error)

	// damagedShards is sorted. Each has a replica with a Damage, or has had one since the last tick.
	damagedShards []base.ShardID
	// damagedRanges are those of the last kv.Damage. Tasks share the slice, so it is never changed in place.
	damagedRanges []engine.KeyRange
	// rangesGrownAt is when damagedRanges last got a new key.
	rangesGrownAt env.Instant
	// recheckAt is when damagedRanges are read again, or env.Never while that task runs.
	recheckAt env.Instant
	// recheckedRanges were unneeded at the start of the last recheck, which ended at recheckedAt.
	recheckedRanges engine.RangeSet
	recheckedAt     env.Instant
	counts          Counts
	// suspendedAt is when the workers were suspended for a discard, or zero. isDiscarding is set while that task runs.
	suspendedAt  env.Instant
	isDiscarding bool
}

// Counts cover the life of the process.
type Counts struct {
	DamagedFileCount     int
	RepairedReplicaCount uint64
}

// New returns a Manager that knows of no damage.
func New(d Dependencies) *Manager {
	return &Manager{
		self: d.Self, host: d.Host, environment: d.Environment, store: d.Store, alarms: d.Alarms, logger: d.Logger, stop: d.Stop,
	}
}

// GetDamagedShards returns the sorted shards that wait for a repair. The slice is valid until the node's next input.
func (m *Manager) GetDamagedShards() []base.ShardID { return m.damagedShards }

// GetCounts returns the statistics of the Manager.
func (m *Manager) GetCounts() Counts { return m.counts }

// IsDamagedOn reports whether node, which may be this one, is known to have a damaged replica of shard.
func (m *Manager) IsDamagedOn(node base.NodeID, shard base.ShardID) bool {
	shards := m.damagedShards
	if node != m.self {
		shards = m.host.GetDamagedShards(node)
	}
	_, isDamaged := slices.BinarySearch(shards, shard)
	return isDamaged
}

// findDamage returns nil unless the node has a damaged replica of shard.
func (m *Manager) findDamage(shard base.ShardID) *Damage {
	if r := m.host.FindReplica(shard); r != nil {
		return r.GetDamage()
	}
	return nil
}

// AdvanceRepairs must be called at every tick.
func (m *Manager) AdvanceRepairs() {
	damage := m.store.TakeDamage()
	m.counts.DamagedFileCount = damage.FileCount
	for _, shard := range damage.Shards {
		if r := m.host.FindReplica(shard); r != nil {
			m.MarkDamaged(r)
		}
	}
	m.updateDamagedRanges(damage)
	m.advanceRangeRepairs(damage.Ranges)
	m.damagedShards = slices.DeleteFunc(m.damagedShards, func(shard base.ShardID) bool { return m.findDamage(shard) == nil })
	shards := m.damagedShards
	if len(shards) == 0 {
		m.alarms.Clear(alarmReplicaDamaged)
		return
	}
	m.alarms.Raise(alarmReplicaDamaged,
		fmt.Sprintf("%d replicas have unreadable data and wait for a copy from an intact replica: shards %v",
			len(shards), shards[:min(len(shards), alarm.MaxNamedShardCount)]))
	m.scheduleRepairs()
}

// MarkDamaged returns the Damage of r, which it creates if r has been intact.
func (m *Manager) MarkDamaged(r Replica) *Damage {
	if d := r.GetDamage(); d != nil {
		return d
	}
	d := &Damage{manager: m, replica: r, shard: r.GetShard(), group: r.GetGroup()}
	d.local.waitingSince = m.host.GetInstant()
	r.SetDamage(d)
	if index, isListed := slices.BinarySearch(m.damagedShards, d.shard); !isListed {
		m.damagedShards = slices.Insert(m.damagedShards, index, d.shard)
	}
	m.logger.Error("found a damaged replica", "shard", d.shard)
	m.host.InvalidatePlans()
	return d
}

// scheduleRepairs lets a replica without a source apply again, so that its log stays bounded while it waits.
func (m *Manager) scheduleRepairs() {
	copyCount := 0
	for _, shard := range m.damagedShards {
		if m.findDamage(shard).isPullingImage {
			copyCount++
		}
	}
	for _, shard := range m.damagedShards {
		d := m.findDamage(shard)
		isPossible := m.CanCopy(d.replica) && !d.isChangingState()
		switch {
		case d.isPullingImage && !isPossible:
			d.isPullingImage = false
			d.replica.MarkDirty()
		case !d.isPullingImage && isPossible && copyCount < MaxCopyCount:
			d.isPullingImage = true
			copyCount++
		}
		if d.isPullingImage {
			d.replica.StartCatchUp()
		}
		d.maybeStartSalvage()
		d.advanceLocalRepair(isPossible && !d.isPullingImage)
	}
}

// CanCopy reports whether r can replace its applied state by that of another member.
//
// A configuration without the leader is outdated, and its members may have deleted their replicas. The ordinary
// catch-up then comes first, because it also accepts sources that are no members.
func (m *Manager) CanCopy(r Replica) bool {
	status, config, leader := r.GetStatus(), r.GetGroup().GetConfig(), r.GetGroup().GetLeader()
	isConfigOutdated := leader != 0 && config.FindMember(leader) == nil
	return m.host.IsServing() && !status.IsLeader && !status.HasConflict && !isConfigOutdated &&
		slices.ContainsFunc(config.Members, func(member raft.Member) bool { return m.IsSource(r, member) })
}

// IsSource reports whether r can pull an image from member.
func (m *Manager) IsSource(r Replica, member raft.Member) bool {
	return !r.GetGroup().IsMemberLogOnly(member) && r.IsReachable(member.ID) && !m.IsDamagedOn(member.ID.GetNode(), r.GetShard())
}

// FinishRepair must follow the installation of any image.
func (m *Manager) FinishRepair(r Replica) {
	if state, _ := m.store.GetShardState(r.GetShard()); state.Fault != kv.FaultNone {
		m.MarkDamaged(r) // A part of the image was staged in a range that has been discarded.
	} else if r.GetDamage() != nil && m.store.LacksRemovalHistory(r.GetShard()) {
		r.SetDamage(nil) // The source lacks it too. If this replica counted as intact, the two would copy each other forever.
		m.MarkDamaged(r)
	} else if r.GetDamage() != nil {
		r.SetDamage(nil)
		m.counts.RepairedReplicaCount++
		m.logger.Warn("repaired a replica", "shard", r.GetShard(), "index", state.Applied.Index)
	}
}
