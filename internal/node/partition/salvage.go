package partition

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// DamagedShard describes a damaged shard that this node leads.
type DamagedShard struct {
	Shard base.ShardID
	// Members have data, and start with the leader. They are valid unless Refusal says why no salvage is possible now.
	Members []SalvageMember
	Refusal error
}

// SalvageMember is a member of a DamagedShard.
type SalvageMember struct {
	ID base.ReplicaID
	// IsReplicating is set if the member receives the leader's new entries.
	IsReplicating bool
}

// ListDamagedShards returns the damaged shards that this node leads.
func (p *Partition) ListDamagedShards() (shards []DamagedShard) {
	for _, shard := range p.repair.damagedShards {
		r := p.findReplica(shard)
		if r == nil || r.leadership == nil || r.damage == nil {
			continue
		}
		members := []SalvageMember{{r.group.GetID(), true}}
		for _, member := range r.getMembers() {
			if progress, _ := r.group.GetProgress(member.ID); member.ID != r.group.GetID() && !r.group.IsMemberLogOnly(member) {
				members = append(members, SalvageMember{member.ID, progress.State == raft.ProgressReplicate})
			}
		}
		shards = append(shards, DamagedShard{shard, members, p.checkSalvage(shard)})
	}
	return shards
}

func (r *replica) getUnappliedEntries(through base.LogIndex) []raft.Entry {
	return r.group.GetEntries(r.group.GetAppliedMeta().Index+1, through, math.MaxInt)
}

// checkSalvage refuses a loss that a repair from another member may still avoid.
func (p *Partition) checkSalvage(shard base.ShardID) error {
	r := p.findReplica(shard)
	if r == nil || r.leadership == nil || r.damage == nil || !p.isServing {
		return fmt.Errorf("this node does not lead a damaged replica of shard=%d", shard)
	}
	if p.topology.ClusterVersion < version.V3 {
		return version.MakeFeatureError("a salvage", p.topology.ClusterVersion, version.V3)
	}
	for _, member := range r.getMembers() {
		progress, _ := r.group.GetProgress(member.ID)
		switch {
		case member.ID == r.group.GetID() || r.group.IsMemberLogOnly(member):
		case !r.IsReachable(member.ID):
			return fmt.Errorf("the node with ID %d is unreachable and may have an intact copy: start it, or remove it",
				member.ID.GetNode())
		case r.isRepairSource(member) && progress.State == raft.ProgressReplicate:
			return fmt.Errorf("the node with ID %d has a copy without known damage: wait for the repair", member.ID.GetNode())
		}
	}
	return nil
}

// ProposeSalvage appends a plan, which an operator has confirmed, to the log of shard. It returns the ID of that entry.
func (p *Partition) ProposeSalvage(shard base.ShardID, plan *kv.SalvagePlan) (raft.EntryID, error) {
	if err := p.checkSalvage(shard); err != nil {
		return raft.EntryID{}, err
	}
	r, data := p.findReplica(shard), plan.Encode()
	if r.group.GetConfig().FindMember(plan.Replica) == nil {
		return raft.EntryID{}, fmt.Errorf("the plan is for replica=%s, which is no member of shard=%d", plan.Replica, shard)
	}
	if len(data) > command.MaxRequestSize {
		return raft.EntryID{}, fmt.Errorf("shard=%d: plan size=%d exceeds %d", shard, len(data), command.MaxRequestSize)
	}
	r.markDirty()
	// A lagging voter waits for an image, which needs the plan to commit first.
	r.group.RevertBlockedJointConfig()
	r.group.DemoteLaggingPartner()
	if r.group.GetConfig().NeedsPartner() {
		for index := range r.leadership.writes { // Their entries are about to commit on this disk alone.
			p.respond(&r.leadership.writes[index].waiter, p.makeFailure(r, command.CodeLeadershipLost))
		}
	}
	err := r.group.ProposeSalvage(data, p.topology.ClusterVersion)
	return r.group.GetLastID(), err
}

// findSalvagePlan returns the last committed plan that the replica has not applied. Without one, its entry's ID is zero.
func (r *replica) findSalvagePlan() (kv.SalvagePlan, raft.EntryID) {
	for _, entry := range slices.Backward(r.getUnappliedEntries(r.group.GetCommitIndex())) {
		if plan, found := kv.FindSalvagePlan(&entry); found {
			return plan, entry.GetID()
		}
	}
	return kv.SalvagePlan{}, raft.EntryID{}
}

// StageSalvage makes the replica of shard execute its committed plan with patch. A restart forgets the patch.
func (p *Partition) StageSalvage(shard base.ShardID, patch *kv.SalvagePatch) error {
	r := p.findReplica(shard)
	if r == nil || r.damage == nil || r.damage.isSalvaging {
		return fmt.Errorf("this node has no damaged replica of shard=%d that waits for a patch", shard)
	}
	switch plan, id := r.findSalvagePlan(); {
	case id != patch.GetPlanID() || plan.Replica != r.group.GetID():
		return fmt.Errorf("entry=%v is not the last committed salvage plan of replica=%s", patch.GetPlanID(), r.group.GetID())
	case patch.Base != r.group.GetAppliedMeta().EntryID:
		return fmt.Errorf("%w: replica=%s", kv.ErrSurveyOutdated, r.group.GetID())
	case !plan.Loss.Covers(patch.Loss):
		return fmt.Errorf("the loss of shard=%d has grown since it was confirmed", shard)
	}
	r.damage.patch = patch
	return nil
}

// isLossConfirmed reports whether the replica may lose its records in keys without a complete copy elsewhere.
//
// That includes a replica whose shard is salvaged on another node, if a patch here waits for the range: two nodes could
// otherwise wait for each other's result. Until then the range stays, because discarding it makes the history unusable.
func (r *replica) isLossConfirmed(keys engine.KeyRange) bool {
	p := r.partition
	if r.damage == nil || !slices.ContainsFunc(p.repair.damagedShards, func(shard base.ShardID) bool {
		other := p.findReplica(shard)
		return other != nil && other.damage != nil && other.damage.patch != nil && kv.IsShardInRange(shard, keys)
	}) {
		return false
	}
	plan, id := r.findSalvagePlan()
	isPatchMissing := plan.Replica == r.group.GetID() && r.damage.patch == nil
	return id.Index != 0 && !isPatchMissing && plan.Discardable.Covers(p.store.ComputeRangeLoss(r.shard, keys))
}

// maybeStartSalvage applies a staged patch once the unreadable ranges of the shard have been discarded.
func (r *replica) maybeStartSalvage() {
	p, damage, patch := r.partition, r.damage, r.damage.patch
	if patch == nil || damage.isSalvaging {
		return
	}
	if _, id := r.findSalvagePlan(); id != patch.GetPlanID() { // The operator has confirmed another plan.
		damage.patch = nil
		r.markDirty()
		return
	}
	if r.hasDamagedRange() || r.isInstalling || r.isPullingState() || damage.local.stage == localRepairDiscarding {
		return
	}
	damage.isSalvaging = true
	var refusal error
	r.getApplyQueue().addBarrier(func() error {
		err := p.store.SalvageShard(r.shard, patch)
		if errors.Is(err, kv.ErrSalvageRefused) {
			refusal, err = err, nil
		}
		return err
	}, func() { r.finishSalvage(patch.GetPlanID().Index, refusal) })
}

func (r *replica) finishSalvage(last base.LogIndex, refusal error) {
	p := r.partition
	r.damage.patch, r.damage.isSalvaging = nil, false
	if r.isRemoved {
		return
	}
	r.markDirty()
	if refusal != nil {
		p.logger.Error("refused a salvage", "shard", r.shard, "error", refusal)
		return
	}
	// The store has produced no results, so the outcome of these writes is unknown.
	for l := r.leadership; l != nil && len(l.writes) > 0 && l.writes[0].index <= last; {
		p.respond(&l.writes[0].waiter, p.makeFailure(r, command.CodeLeadershipLost))
		p.load.ReleaseRequest(l.writes[0].size)
		l.writes = dropFront(l.writes, 1)
	}
	applied := r.group.GetAppliedMeta().Index
	invariants.Assert(applied < last, "the applied state was replaced during a salvage")
	r.group.TakeCommitted(int(last - applied))
	p.logger.Warn("salvaged a replica, as an operator has confirmed", "shard", r.shard, "index", last)
	r.finishRepair()
}
