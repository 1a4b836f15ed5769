package partition

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/node/repair"
	"github.com/puvela/twinkv/internal/protocol/membership"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

// GetRepairManager returns the owner of the damaged replicas.
func (p *Partition) GetRepairManager() *repair.Manager { return p.repair }

// ListShardsWithoutIntactReplica returns those that are damaged here and on every other member of this site that has their committed entries.
func (p *Partition) ListShardsWithoutIntactReplica() (shards []base.ShardID) {
	for _, shard := range p.repair.GetDamagedShards() {
		if r := p.findReplica(shard); r != nil && len(r.getMembers()) > 0 && !r.hasIntactMember(p.options.Self.Site, r.mayHaveCommittedEntries) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// mayHaveCommittedEntries is false if r leads, and id is stalled in a catch-up that includes entries from before the promotion,
// as when it needs an image that a damaged r cannot supply. It asks a stalled member whose log is unknown.
func (r *replica) mayHaveCommittedEntries(id base.ReplicaID) bool {
	if progress, _ := r.group.GetProgress(id); progress.State != raft.ProgressCatchUp || !progress.IsStalled() {
		return true
	}
	isLacking, isKnown := r.group.LacksTerm(id, lineage.ComputeFirstTerm(r.partition.identity.Generation))
	if !isKnown {
		r.group.RequestLastTerm(id)
		r.scheduleFlush()
	}
	return !isLacking
}

func (r *replica) markDamaged() *repair.Damage {
	return r.partition.repair.MarkDamaged(repairReplica{r})
}

// canApply reports whether the replica may hand committed entries to the store.
func (r *replica) canApply() bool { return !r.damage.BlocksApply() && !r.isCopying() }

// canCopy reports whether the log-only replica can replace its applied state by that of another member. Before it has applied the
// last forced configuration, no member may have an image for it, and the first commit may need the entries that it does not pull meanwhile.
func (r *replica) canCopy() bool {
	return r.group.GetAppliedMeta().Term >= r.computeMinImageTerm() && r.partition.repair.CanCopy(repairReplica{r})
}

// computeMinImageTerm applies to a replica without data. An image from before the promotion can have removed writes, and no record
// of their undo. A replica that an import has detached can have records that its salvage dropped.
func (r *replica) computeMinImageTerm() base.Term {
	return max(lineage.ComputeFirstTerm(r.partition.identity.Generation), base.MakeRecoveryTerm(r.group.GetTerm().GetRecoveryNumber()))
}

// describeRepair returns the RepairIndex and RepairSources of a catchup.ReplicaView.
func (r *replica) describeRepair() (index base.LogIndex, sources []base.NodeID) {
	if !r.damage.IsPullingImage() && !r.isCopying() {
		return 0, nil
	}
	for _, member := range r.getMembers() {
		if r.partition.repair.IsSource(repairReplica{r}, member) {
			sources = append(sources, member.ID.GetNode())
		}
	}
	return max(r.group.GetAppliedMeta().Index, 1), sources
}

// getMemberHealth makes a damaged replica give up its leadership, and its vote if a learner can take it.
func (r *replica) getMemberHealth(id base.ReplicaID) membership.Health {
	health := r.partition.getHealth(id.GetStore())
	if health.Has(membership.Reachable) && r.partition.repair.IsDamagedOn(id.GetNode(), r.shard) {
		return health&^(membership.Stable|membership.Slow) | membership.Degraded
	}
	return health
}

// repairHost adapts a Partition to repair.Host.
type repairHost struct{ *Partition }

func (h repairHost) GetInstant() env.Instant            { return h.now }
func (h repairHost) IsServing() bool                    { return h.isServing }
func (h repairHost) GetClusterVersion() version.Version { return h.topology.ClusterVersion }
func (h repairHost) AreWorkersIdle() bool               { return h.applyQueues.isIdle() && h.reads.isIdle() }
func (h repairHost) InvalidatePlans()                   { h.invalidatePlans() }

func (h repairHost) FindReplica(shard base.ShardID) repair.Replica {
	if r := h.findReplica(shard); r != nil {
		return repairReplica{r}
	}
	return nil
}

func (h repairHost) IterateReplicas(yield func(repair.Replica) bool) {
	h.iterateReplicas(func(r *replica) bool { return yield(repairReplica{r}) })
}

func (h repairHost) GetDamagedShards(id base.NodeID) []base.ShardID {
	if remote := h.findPeer(id); remote != nil {
		return remote.Storage.DamagedShards
	}
	return nil
}

// repairReplica adapts a replica to repair.Replica.
type repairReplica struct{ *replica }

func (r repairReplica) GetShard() base.ShardID          { return r.shard }
func (r repairReplica) GetGroup() *raft.Group           { return &r.group }
func (r repairReplica) GetDamage() *repair.Damage       { return r.damage }
func (r repairReplica) SetDamage(damage *repair.Damage) { r.damage = damage }
func (r repairReplica) MarkDirty()                      { r.markDirty() }
func (r repairReplica) StartCatchUp()                   { r.RequestCatchUp() }
func (r repairReplica) IsReceivingImage() bool          { return r.partition.catchUp.IsReceivingImage(r.shard) }

func (r repairReplica) GetStatus() repair.ReplicaStatus {
	_, appliedIndex := r.partition.store.GetRemovalState(r.shard)
	return repair.ReplicaStatus{
		IsRemoved: r.isRemoved, IsLeader: r.leadership != nil, IsInstalling: r.isInstalling, IsCopying: r.isCopying(),
		HasConflict: r.hasConflict, HasQueuedRemoval: r.lastRemovalIndex > appliedIndex,
	}
}

func (r repairReplica) SubmitOrdered(run func() error, finish func()) {
	r.getApplyQueue().addBarrier(run, finish)
}

func (r repairReplica) FailWrites() {
	p := r.partition
	for index := range r.leadership.writes {
		r.leadership.writes[index].SendResponse(p.makeFailure(r.replica, command.CodeLeadershipLost))
	}
}

func (r repairReplica) DropWrites(through base.LogIndex) {
	if l := r.leadership; l != nil && l.transactions != nil { // Only a new term reloads the records, and recovers the attempts.
		r.group.StepDown()
		r.updateLeadership()
	}
	for l := r.leadership; l != nil && len(l.writes) > 0 && l.writes[0].index <= through; {
		r.failWrite(&l.writes[0], command.CodeLeadershipLost)
		l.writes = dropFront(l.writes, 1)
	}
}
