package repair

import (
	"errors"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/replicamerge"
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
func (m *Manager) ListDamagedShards() (shards []DamagedShard) {
	for _, shard := range m.damagedShards {
		d := m.findDamage(shard)
		if d == nil || !d.replica.GetStatus().IsLeader {
			continue
		}
		members := []SalvageMember{{d.group.GetID(), true}}
		for _, member := range d.group.GetConfig().Members {
			if progress, _ := d.group.GetProgress(member.ID); member.ID != d.group.GetID() && !d.group.IsMemberLogOnly(member) {
				members = append(members, SalvageMember{member.ID, progress.State == raft.ProgressReplicate})
			}
		}
		shards = append(shards, DamagedShard{shard, members, m.checkSalvage(shard)})
	}
	return shards
}

// checkSalvage refuses a loss that a repair from another member may still avoid.
func (m *Manager) checkSalvage(shard base.ShardID) error {
	d := m.findDamage(shard)
	if d == nil || !d.replica.GetStatus().IsLeader || !m.host.IsServing() {
		return fmt.Errorf("this node does not lead a damaged replica of shard=%d", shard)
	}
	if clusterVersion := m.host.GetClusterVersion(); clusterVersion < version.Latest {
		return version.MakeFeatureError("a salvage", clusterVersion, version.Latest)
	}
	for _, member := range d.group.GetConfig().Members {
		progress, _ := d.group.GetProgress(member.ID)
		switch {
		case member.ID == d.group.GetID() || d.group.IsMemberLogOnly(member):
		case !d.replica.IsReachable(member.ID):
			return fmt.Errorf("the node with ID %d is unreachable and may have an intact copy: start it, or remove it",
				member.ID.GetNode())
		case m.IsSource(d.replica, member) && progress.State == raft.ProgressReplicate:
			return fmt.Errorf("the node with ID %d has a copy without known damage: wait for the repair", member.ID.GetNode())
		}
	}
	return nil
}

// ProposeSalvage appends a plan, which an operator has confirmed, to the log of shard. It returns the ID of that entry.
func (m *Manager) ProposeSalvage(shard base.ShardID, plan *replicamerge.Plan) (raft.EntryID, error) {
	if err := m.checkSalvage(shard); err != nil {
		return raft.EntryID{}, err
	}
	d, data := m.findDamage(shard), plan.Encode()
	if d.group.GetConfig().FindMember(plan.Replica) == nil {
		return raft.EntryID{}, fmt.Errorf("the plan is for replica=%s, which is no member of shard=%d", plan.Replica, shard)
	}
	if len(data) > command.MaxRequestSize {
		return raft.EntryID{}, fmt.Errorf("shard=%d: plan size=%d exceeds %d", shard, len(data), command.MaxRequestSize)
	}
	d.replica.MarkDirty()
	// A lagging voter waits for an image, which needs the plan to commit first.
	d.group.RevertBlockedJointConfig()
	d.group.DemoteLaggingPartner()
	if d.group.GetConfig().NeedsPartner() {
		d.replica.FailWrites() // Their entries are about to commit on this disk alone.
	}
	err := d.group.ProposeSalvage(data)
	return d.group.GetLastID(), err
}

// findSalvagePlan returns the last committed plan that the replica has not applied. Without one, its entry's ID is zero.
func (d *Damage) findSalvagePlan() (replicamerge.Plan, raft.EntryID) {
	for _, entry := range slices.Backward(d.group.GetUnappliedEntries(d.group.GetCommitIndex())) {
		if plan, found := replicamerge.FindPlan(&entry); found {
			return plan, entry.GetID()
		}
	}
	return replicamerge.Plan{}, raft.EntryID{}
}

// StageSalvage makes the replica of shard execute its committed plan with patch. A restart forgets the patch.
func (m *Manager) StageSalvage(shard base.ShardID, patch *kv.SalvagePatch) error {
	d := m.findDamage(shard)
	if d == nil || d.isSalvaging {
		return fmt.Errorf("this node has no damaged replica of shard=%d that waits for a patch", shard)
	}
	switch plan, id := d.findSalvagePlan(); {
	case id != patch.GetPlanID() || plan.Replica != d.group.GetID():
		return fmt.Errorf("entry=%v is not the last committed salvage plan of replica=%s", patch.GetPlanID(), d.group.GetID())
	case patch.Base != d.group.GetAppliedMeta().EntryID:
		return fmt.Errorf("%w: replica=%s", replicamerge.ErrSurveyOutdated, d.group.GetID())
	case !plan.Loss.Covers(patch.Loss):
		return fmt.Errorf("the loss of shard=%d has grown since it was confirmed", shard)
	}
	d.patch = patch
	return nil
}

// isLossConfirmed reports whether the replica may lose its records in keys without a complete copy elsewhere.
//
// That includes a replica whose shard is salvaged on another node, if a patch here waits for the range: two nodes could
// otherwise wait for each other's result. Until then the range stays, because discarding it makes the history unusable.
func (d *Damage) isLossConfirmed(keys engine.KeyRange) bool {
	m := d.manager
	if !slices.ContainsFunc(m.damagedShards, func(shard base.ShardID) bool {
		other := m.findDamage(shard)
		return other != nil && other.patch != nil && kv.IsShardInRange(shard, keys)
	}) {
		return false
	}
	plan, id := d.findSalvagePlan()
	isPatchMissing := plan.Replica == d.group.GetID() && d.patch == nil
	return id.Index != 0 && !isPatchMissing && plan.Discardable.Covers(m.store.ComputeRangeLoss(d.shard, keys))
}

// maybeStartSalvage applies a staged patch once the unreadable ranges of the shard have been discarded.
func (d *Damage) maybeStartSalvage() {
	patch, status := d.patch, d.replica.GetStatus()
	if patch == nil || d.isSalvaging {
		return
	}
	if _, id := d.findSalvagePlan(); id != patch.GetPlanID() { // The operator has confirmed another plan.
		d.patch = nil
		d.replica.MarkDirty()
		return
	}
	if d.hasDamagedRange() || status.IsInstalling || status.IsCopying || d.isPullingImage || d.local.stage == localRepairDiscarding {
		return
	}
	d.isSalvaging = true
	var refusal error
	d.replica.SubmitOrdered(func() error {
		err := d.manager.store.SalvageShard(d.shard, patch)
		if errors.Is(err, kv.ErrSalvageRefused) {
			refusal, err = err, nil
		}
		return err
	}, func() { d.finishSalvage(patch.GetPlanID().Index, refusal) })
}

func (d *Damage) finishSalvage(last base.LogIndex, refusal error) {
	m := d.manager
	d.patch, d.isSalvaging = nil, false
	if d.replica.GetStatus().IsRemoved {
		return
	}
	d.replica.MarkDirty()
	if refusal != nil {
		m.logger.Error("refused a salvage", "shard", d.shard, "error", refusal)
		return
	}
	d.replica.DropWrites(last)
	applied := d.group.GetAppliedMeta().Index
	invariants.Assert(applied < last, "the applied state was replaced during a salvage")
	d.group.TakeCommitted(int(last - applied))
	m.logger.Warn("salvaged a replica, as an operator has confirmed", "shard", d.shard, "index", last)
	m.FinishRepair(d.replica)
}
