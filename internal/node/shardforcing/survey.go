package shardforcing

import (
	"cmp"
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/intents"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// SurveyEpochs implements that method of participant.Host.
func (d *Driver) SurveyEpochs(request *failoverpb.Survey, done func(*failoverpb.SurveyResult)) {
	d.Host.CallAfterApply(func() {
		result := &failoverpb.SurveyResult{SyncEpoch: uint64(base.MaxEpoch - 1)}
		result.FloorEpoch = uint64(d.Epochs.GetStoredFloor().Epoch)
		maxEpoch := base.Epoch(request.GetMaxSnapshotEpoch())
		if snapshot := d.Epochs.GetCatalog().FindByEpoch(cmp.Or(maxEpoch, base.MaxEpoch)); !snapshot.IsZero() {
			result.Snapshot = snapshot.String()
		}
		var unsettled []unsettledReplica
		for r := range d.Host.IterateReplicas {
			if maxEpoch == 0 && r.GetGroup().GetLastID().Index == 0 {
				result.EmptyReplicas = append(result.EmptyReplicas, &failoverpb.EmptyReplica{Shard: uint32(r.GetShard()), Id: uint64(r.GetGroup().GetID())})
			}
			if maxEpoch == 0 && !r.GetGroup().IsLogOnly() {
				epochs, unapplied := d.describeEpochs(r, base.StateID(request.GetAsyncStateId()))
				if result.Replicas = append(result.Replicas, epochs); !epochs.TransactionsSettled && !epochs.Damaged {
					unsettled = append(unsettled, unsettledReplica{epochs, unapplied})
				}
			}
		}
		if len(unsettled) == 0 {
			done(result)
			return
		}
		env.SubmitFunc(d.Environment, env.QueueRemoval, func() { addOpenRequests(d.Store, unsettled) }, func() { done(result) })
	})
}

// findRecoveredEpoch returns the epoch of the last forced recovery, which is that of the first entry with its recovery number.
func findRecoveredEpoch(state *kv.ShardState, unapplied []raft.Entry) base.Epoch {
	epoch, recoveryNumber := state.RecoveredEpoch, state.Applied.Term.GetRecoveryNumber()
	for _, entry := range unapplied {
		if entry.Term.GetRecoveryNumber() != recoveryNumber {
			epoch, recoveryNumber = entry.Epoch, entry.Term.GetRecoveryNumber()
		}
	}
	return epoch
}

// describeEpochs also returns the entries after the applied state.
func (d *Driver) describeEpochs(r Replica, asyncID base.StateID) (*failoverpb.ReplicaEpochs, []raft.Entry) {
	state, _ := d.Store.GetShardState(r.GetShard())
	epochs := &failoverpb.ReplicaEpochs{
		Shard: uint32(r.GetShard()), Complete: uint64(r.GetEpochs().GetCompleteEpoch()), LastCommand: uint64(state.GetLastCommandEpoch()),
		Pinned: uint64(state.PinnedEpoch), HistoryStart: uint64(state.HistoryStart),
		HasLeaseProof: d.Lease.HasProof(r.GetShard(), asyncID), Damaged: r.IsDamaged() || state.Fault != kv.FaultNone,
	}
	unapplied := r.ListUnappliedEntries(&state)
	summary, _ := d.Store.GetTransactionSummary(r.GetShard())
	hasUnappliedSteps := slices.ContainsFunc(unapplied, intents.HasSteps)
	epochs.HasTransactions = summary.IsUsed || hasUnappliedSteps
	epochs.TransactionsSettled = summary.IntentCount == 0 && !hasUnappliedSteps && !epochs.Damaged
	epochs.Recovered = uint64(findRecoveredEpoch(&state, unapplied))
	for _, entry := range unapplied {
		// The step of a job writes with the epoch of its commit.
		if entry.Kind == raft.EntryNormal && !command.IsRemovalCommand(entry.Data) && command.GetJobOperation(entry.Data) != command.JobStep {
			epochs.LastCommand = uint64(entry.Epoch)
		}
		epochs.Pinned = max(epochs.Pinned, uint64(kv.ComputePinnedEpoch(&entry, base.Epoch(epochs.LastCommand))))
	}
	return epochs, unapplied
}

// ListRemovedShards returns the shards of which the store has ever removed a replica.
func (d *Driver) ListRemovedShards() []base.ShardID {
	return slices.Sorted(maps.Keys(d.Host.GetRemovedSerials()))
}

// DescribeUnerasedReplicas returns the last replica of each shard that the store has removed, or that is a proven new member.
func (d *Driver) DescribeUnerasedReplicas() *failoverpb.UnerasedReplicas {
	serials, stored := map[uint32]uint32{}, d.Comparisons.LoadNewMembers()
	// Order-independent: the loop only copies.
	for shard, serial := range d.Host.GetRemovedSerials() {
		serials[uint32(shard)] = serial
	}
	for r := range d.Host.IterateReplicas {
		// A rollback can return to the stored proof. But the disk then stays unverified until a leader has refilled the replica.
		if serial := r.GetGroup().GetID().GetSerial(); r.GetComparison().IsProvenNew() || stored[uint32(r.GetShard())] == serial {
			serials[uint32(r.GetShard())] = serial
		}
	}
	return &failoverpb.UnerasedReplicas{Serials: serials}
}
