package shardforcing

import (
	"cmp"
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/node/leaseproof"
	"github.com/puvela/twinkv/internal/node/logcomparison"
	"github.com/puvela/twinkv/internal/protocol/epoch"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/raftlog"
)

// Host is the partition of a Driver.
type Host interface {
	GetIdentity() *raftlog.Identity
	GetTopology() *topology.Topology
	// IsServing reports whether the node takes part in Raft.
	IsServing() bool
	// FindReplica returns the replica of shard, or nil. IterateReplicas yields all in shard order.
	FindReplica(shard base.ShardID) Replica
	IterateReplicas(yield func(Replica) bool)
	// GetRemovedSerials returns the serial number of the last replica that the store has removed, by shard.
	GetRemovedSerials() map[base.ShardID]uint32
	// These call done once the queued entries are applied, once no replica installs an image, and once the log is durable.
	CallAfterApply(done func())
	CallAfterInstalls(done func())
	CallAfterSync(done func())
}

// Replica is the node's member of one shard.
type Replica interface {
	GetShard() base.ShardID
	GetGroup() *raft.Group
	GetEpochs() *epoch.Replica
	// GetComparison returns nil once the replica has seen a leader commit.
	GetComparison() *logcomparison.Comparison
	IsLeader() bool
	HasReachableLeader() bool
	IsReachable(id base.ReplicaID) bool
	IsDamaged() bool
	// GetFirstKeptIndex returns the first index of the log, with its archive.
	GetFirstKeptIndex() base.LogIndex
	// ListUnappliedEntries returns the entries that follow state, committed or not.
	ListUnappliedEntries(state *kv.ShardState) []raft.Entry

	SaveHardState(state raft.HardState)
	CancelCatchUp()
	// ReattachToGroup does nothing unless the replica is detached.
	ReattachToGroup()
	// ObserveRoleChange must follow a forced change of the group.
	ObserveRoleChange()
	DeleteReplica()
}

// Driver runs the steps of a promotion or a forced recovery on a node's replicas.
type Driver struct {
	Host        Host
	Environment env.Environment
	Store       *kv.Store
	Epochs      *epoch.Machine
	Lease       *leaseproof.Tracker
	Comparisons *logcomparison.Tracker
	// Stop receives the storage errors, and must stop the node.
	Stop func(error)
}

// SaveCommitIndexes logs the commit index of every replica, so that a restart does not change a verdict. It calls
// done once they are durable.
func (d *Driver) SaveCommitIndexes(done func()) {
	d.Host.CallAfterInstalls(func() {
		for r := range d.Host.IterateReplicas {
			r.SaveHardState(r.GetGroup().GetHardState())
		}
		d.Host.CallAfterSync(done)
	})
}

// ListLogs describes the log of every replica that has any state.
func (d *Driver) ListLogs() []lineage.ReplicaLog {
	var logs []lineage.ReplicaLog
	for r := range d.Host.IterateReplicas {
		if log, hasState := lineage.DescribeLog(r.GetShard(), r.GetGroup()); hasState {
			if r.GetGroup().IsLogOnly() {
				log.FirstIndex = r.GetFirstKeptIndex()
			}
			state, _ := d.Store.GetShardState(r.GetShard())
			unapplied := r.ListUnappliedEntries(&state)
			if !d.Host.IsServing() || !r.IsLeader() && !r.HasReachableLeader() { // No other log is forced, and this reads the disk.
				log.ReadReappliedPositions(func(generation base.Generation) (base.Version, error) {
					return d.Store.ReadReappliedPosition(r.GetShard(), generation, unapplied)
				})
			}
			logs = append(logs, log)
		}
	}
	return logs
}

// FindHighestEpoch returns the highest epoch of the node and its replicas.
func (d *Driver) FindHighestEpoch() base.Epoch {
	highest := max(d.Epochs.GetEpoch(), d.Epochs.GetCatalog().GetNewest().Epoch)
	for r := range d.Host.IterateReplicas {
		highest = max(highest, r.GetGroup().GetEpoch())
	}
	return highest
}

// ReadLogStarts implements that method of participant.Host. A replica whose archive is unreadable starts in its memory.
func (d *Driver) ReadLogStarts(done func([]*failoverpb.LogStart)) {
	var starts []*failoverpb.LogStart
	var firstIndexes []base.LogIndex
	for r := range d.Host.IterateReplicas {
		if r.GetGroup().IsLogOnly() {
			index := r.GetGroup().GetFirstIndex() - 1
			term, _ := r.GetGroup().GetEntryTerm(index)
			starts = append(starts, &failoverpb.LogStart{Shard: uint32(r.GetShard()), Index: uint64(index), Term: uint64(term)})
			firstIndexes = append(firstIndexes, r.GetFirstKeptIndex())
		}
	}
	env.SubmitFallible(d.Environment, env.QueueHistory, func() error {
		for i, start := range starts {
			if previous, entries, err := d.Store.ReadArchive(base.ShardID(start.Shard), firstIndexes[i], 1); err == nil && len(entries) > 0 {
				start.Index, start.Term = uint64(previous.Index), uint64(previous.Term)
			}
		}
		return nil
	}, func() { done(starts) }, d.Stop)
}

// ForceShards forces the chosen replicas of this store, and calls done once that is durable.
func (d *Driver) ForceShards(choices []*lineage.Choice, done func(error)) {
	d.Host.CallAfterInstalls(func() {
		err := d.forceReplicas(choices, d.Host.GetTopology())
		d.Host.CallAfterSync(func() { done(err) })
	})
}

// forceReplicas forces the chosen replicas of this store. It continues after a failure, and returns the first.
func (d *Driver) forceReplicas(choices []*lineage.Choice, cluster *topology.Topology) (failure error) {
	for shard, choice := range choices {
		if choice == nil || choice.Log.ID.GetStore() != d.Host.GetIdentity().Store {
			continue
		}
		r := d.Host.FindReplica(base.ShardID(shard))
		if r == nil {
			failure = cmp.Or(failure, fmt.Errorf("shard=%d: the chosen replica=%s is absent", shard, choice.Log.ID))
			continue
		}
		r.CancelCatchUp()
		r.ReattachToGroup()
		choice.DemoteUnreachablePartner(cluster, r.IsReachable)
		failure = cmp.Or(failure, choice.ForceGroup(r.GetGroup(), cluster))
		r.ObserveRoleChange()
	}
	return failure
}

// ApplyPromotion forces the chosen replicas of this store, and deletes those that are no voters of a choice. The plan
// releases them: the chosen log is in the same site, and at least as good.
func (d *Driver) ApplyPromotion(choices []*lineage.Choice, promoted *topology.Topology) error {
	if err := d.forceReplicas(choices, promoted); err != nil {
		return err
	}
	for r := range d.Host.IterateReplicas {
		r.CancelCatchUp()
		// With such a replica, the partner could form a majority of an old configuration.
		if choice := choices[r.GetShard()]; choice == nil || !choice.IsVoter(r.GetGroup().GetID()) {
			r.DeleteReplica()
		} else {
			r.ReattachToGroup()
		}
	}
	return nil
}
