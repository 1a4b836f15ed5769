package partition

import (
	"cmp"
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// SurveyEpochs implements that method of participant.Host.
func (p *Partition) SurveyEpochs(request *failoverpb.Survey, done func(*failoverpb.SurveyResult)) {
	p.callAfterApply(func() {
		result := &failoverpb.SurveyResult{SyncEpoch: uint64(base.MaxEpoch - 1)}
		result.FloorEpoch = uint64(p.epochs.GetStoredFloor().Epoch)
		maxEpoch := base.Epoch(request.GetMaxSnapshotEpoch())
		if snapshot := p.epochs.GetCatalog().FindByEpoch(cmp.Or(maxEpoch, base.MaxEpoch)); !snapshot.IsZero() {
			result.Snapshot = snapshot.String()
		}
		for r := range p.iterateReplicas {
			if maxEpoch == 0 && r.group.GetLastID().Index == 0 {
				result.EmptyReplicas = append(result.EmptyReplicas, &failoverpb.EmptyReplica{Shard: uint32(r.shard), Id: uint64(r.group.GetID())})
			}
			if maxEpoch == 0 && !r.group.IsLogOnly() {
				result.Replicas = append(result.Replicas, r.describeEpochs(base.StateID(request.GetAsyncStateId())))
			}
		}
		done(result)
	})
}

// saveCommittedMembers logs the commit index of a secondary replica if a configuration or a recovery marker has committed
// since previous. A verdict needs every member from the commit index on, so a restart must not return to earlier ones.
// Nothing waits for the record: the node's next lease makes it durable.
func (r *replica) saveCommittedMembers(previous *raft.ImageMeta) {
	applied := r.group.GetAppliedMeta()
	if (applied.Config != previous.Config || applied.Marker != previous.Marker) && r.partition.isInSecondarySite() {
		r.SaveHardState(r.group.GetHardState())
	}
}

// listUnappliedEntries returns the entries that follow state, committed or not.
func (r *replica) listUnappliedEntries(state *kv.ShardState) []raft.Entry {
	return r.group.GetEntries(max(state.Applied.Index+1, r.group.GetFirstIndex()), r.group.GetLastID().Index, math.MaxInt)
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

func (r *replica) describeEpochs(asyncID base.StateID) *failoverpb.ReplicaEpochs {
	state, _ := r.partition.store.GetShardState(r.shard)
	epochs := &failoverpb.ReplicaEpochs{
		Shard: uint32(r.shard), Complete: uint64(r.epochs.GetCompleteEpoch()), LastCommand: uint64(state.GetLastCommandEpoch()),
		Pinned: uint64(state.PinnedEpoch), HistoryStart: uint64(state.HistoryStart),
		HasLeaseProof: r.partition.lease.HasProof(r.shard, asyncID), Damaged: r.damage != nil || state.Fault != kv.FaultNone,
	}
	unapplied := r.listUnappliedEntries(&state)
	summary, _ := r.partition.store.GetTransactionSummary(r.shard)
	epochs.HasTransactions = summary.IsUsed || slices.ContainsFunc(unapplied, hasTransactionSteps)
	epochs.Recovered = uint64(findRecoveredEpoch(&state, unapplied))
	for _, entry := range unapplied {
		// The step of a job writes with the epoch of its commit.
		if entry.Kind == raft.EntryNormal && !command.IsRemovalCommand(entry.Data) && command.GetJobOperation(entry.Data) != command.JobStep {
			epochs.LastCommand = uint64(entry.Epoch)
		}
		epochs.Pinned = max(epochs.Pinned, uint64(kv.ComputePinnedEpoch(&entry, base.Epoch(epochs.LastCommand))))
	}
	return epochs
}
