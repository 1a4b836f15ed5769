package partition

import (
	"errors"
	"fmt"
	"math"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// ShardLoss describes a damaged shard that this node leads.
type ShardLoss struct {
	Shard base.ShardID
	// Plan is valid unless Refusal says why the shard cannot be salvaged now.
	Plan    kv.SalvagePlan
	Refusal error
}

// FindLosses reads the damaged shards that this node leads, and passes what a salvage would lose to done.
func (p *Partition) FindLosses(done func([]ShardLoss)) {
	var losses []ShardLoss
	for _, shard := range p.repair.damagedShards {
		if r := p.findReplica(shard); r != nil && r.leadership != nil && r.damage != nil {
			losses = append(losses, ShardLoss{shard, kv.SalvagePlan{Replica: r.group.GetID()}, p.checkSalvage(shard)})
		}
	}
	damagedRanges := p.repair.damagedRanges
	p.submitStorageTask(env.QueueHistory, func() error {
		for index := range losses {
			if loss := &losses[index]; loss.Refusal == nil {
				loss.Plan.Loss, loss.Refusal = p.store.FindUnreadableRecords(loss.Shard, damagedRanges)
			}
		}
		return nil
	}, func() {
		for index := range losses {
			if loss := &losses[index]; loss.Refusal == nil {
				loss.Plan.Loss, loss.Refusal = p.addDependentKeys(loss.Shard, loss.Plan.Loss)
			}
		}
		done(losses)
	})
}

func (p *Partition) addDependentKeys(shard base.ShardID, unreadable kv.Loss) (kv.Loss, error) {
	if err := p.checkSalvage(shard); err != nil {
		return nil, err
	}
	r := p.findReplica(shard)
	return p.store.AddDependentKeys(shard, unreadable, r.getUnappliedEntries(r.group.GetLastID().Index))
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

// ProposeSalvage appends a plan of FindLosses, which an operator has confirmed, to the log of shard.
func (p *Partition) ProposeSalvage(shard base.ShardID, plan *kv.SalvagePlan) error {
	if err := p.checkSalvage(shard); err != nil {
		return err
	}
	r, data := p.findReplica(shard), plan.Encode()
	if plan.Replica != r.group.GetID() {
		return fmt.Errorf("the plan is for replica=%s, but replica=%s leads shard=%d", plan.Replica, r.group.GetID(), shard)
	}
	if len(data) > command.MaxRequestSize {
		return fmt.Errorf("shard=%d: plan size=%d exceeds %d", shard, len(data), command.MaxRequestSize)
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
	return r.group.ProposeSalvage(data, p.topology.ClusterVersion)
}

// findSalvagePlan returns the last committed plan for a damaged replica that is neither applied nor attempted, and the
// unapplied entries through it. It returns no entries if there is none.
func (r *replica) findSalvagePlan() (kv.SalvagePlan, []raft.Entry) {
	// The store refuses the plan's entry, if not an earlier one.
	if r.damage == nil || !r.damage.hasApplyFailed {
		return kv.SalvagePlan{}, nil
	}
	entries := r.getUnappliedEntries(r.group.GetCommitIndex())
	for index := len(entries) - 1; index >= 0 && entries[index].Index > r.damage.salvageIndex; index-- {
		if plan, found := kv.FindSalvagePlan(&entries[index]); found && plan.Replica == r.group.GetID() {
			return plan, entries[:index+1]
		}
	}
	return kv.SalvagePlan{}, nil
}

// isLossConfirmed reports whether the replica may lose its records in keys without another copy.
func (r *replica) isLossConfirmed(keys engine.KeyRange) bool {
	plan, entries := r.findSalvagePlan()
	return len(entries) > 0 && plan.Loss.Covers(r.partition.store.ComputeRangeLoss(r.shard, keys))
}

// maybeStartSalvage executes a committed plan once the unreadable ranges of the shard have been discarded.
func (r *replica) maybeStartSalvage() {
	p := r.partition
	if r.hasDamagedRange() {
		return
	}
	_, entries := r.findSalvagePlan()
	if len(entries) == 0 || r.isInstalling || r.isPullingState() || r.damage.isChangingState() {
		return
	}
	last := entries[len(entries)-1].Index
	r.damage.salvageIndex, r.damage.isSalvaging = last, true
	var refusal error
	r.getApplyQueue().addBarrier(func() error {
		err := p.store.SalvageShard(r.shard, entries)
		if errors.Is(err, kv.ErrCorrupt) {
			refusal, err = err, nil
		}
		return err
	}, func() { r.finishSalvage(last, refusal) })
}

func (r *replica) finishSalvage(last base.LogIndex, refusal error) {
	p := r.partition
	r.damage.isSalvaging = false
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
	p.logger.Warn("dropped unreadable records, as an operator has confirmed", "shard", r.shard, "index", last)
	r.finishRepair()
}
