package partition

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

// SaveCommitIndexes logs the commit index of every replica, so that a restart does not change a verdict. It calls
// done once they are durable.
func (p *Partition) SaveCommitIndexes(done func()) {
	p.callAfterInstalls(func() {
		for r := range p.iterateReplicas {
			r.SaveHardState(r.group.GetHardState())
		}
		p.log.CallAfterSync(done)
	})
}

// callAfterInstalls calls done once no replica is installing an image. That step needs only the local disk.
func (p *Partition) callAfterInstalls(done func()) {
	if !slices.ContainsFunc(p.replicas, func(r *replica) bool { return r != nil && !r.isRemoved && r.isInstalling }) {
		done()
		return
	}
	p.callAfterApply(func() { p.flushStore(func() { p.callAfterInstalls(done) }) })
}

// ListLogs describes the log of every replica that has any state.
func (p *Partition) ListLogs() []lineage.ReplicaLog {
	var logs []lineage.ReplicaLog
	for r := range p.iterateReplicas {
		if log, hasState := lineage.DescribeLog(r.shard, &r.group); hasState {
			if r.group.IsLogOnly() {
				log.FirstIndex = r.getFirstKeptIndex()
			}
			state, _ := p.store.GetShardState(r.shard)
			unapplied := r.listUnappliedEntries(&state)
			if !p.isServing || r.leadership == nil && !r.hasReachableLeader() { // No other log is forced, and this reads the disk.
				log.ReadReappliedPositions(func(generation base.Generation) (base.Version, error) {
					return p.store.ReadReappliedPosition(r.shard, generation, unapplied)
				})
			}
			logs = append(logs, log)
		}
	}
	return logs
}

// ListRemovedShards returns the shards of which the store has ever removed a replica.
func (p *Partition) ListRemovedShards() []base.ShardID {
	return slices.Sorted(maps.Keys(p.removedSerials))
}

// FindHighestEpoch returns the highest epoch of the node and its replicas.
func (p *Partition) FindHighestEpoch() base.Epoch {
	highest := max(p.epochs.GetEpoch(), p.epochs.GetCatalog().GetNewest().Epoch)
	for r := range p.iterateReplicas {
		highest = max(highest, r.group.GetEpoch())
	}
	return highest
}

// ReadLogStarts implements that method of participant.Host. A replica whose archive is unreadable starts in its memory.
func (p *Partition) ReadLogStarts(done func([]*failoverpb.LogStart)) {
	var starts []*failoverpb.LogStart
	var firstIndexes []base.LogIndex
	for r := range p.iterateReplicas {
		if r.group.IsLogOnly() {
			index := r.group.GetFirstIndex() - 1
			term, _ := r.group.GetEntryTerm(index)
			starts = append(starts, &failoverpb.LogStart{Shard: uint32(r.shard), Index: uint64(index), Term: uint64(term)})
			firstIndexes = append(firstIndexes, r.getFirstKeptIndex())
		}
	}
	p.submitStorageTask(env.QueueHistory, func() error {
		for i, start := range starts {
			if previous, entries, err := p.store.ReadArchive(base.ShardID(start.Shard), firstIndexes[i], 1); err == nil && len(entries) > 0 {
				start.Index, start.Term = uint64(previous.Index), uint64(previous.Term)
			}
		}
		return nil
	}, func() { done(starts) })
}

// ForceShards forces the chosen replicas of this store, and calls done once that is durable.
func (p *Partition) ForceShards(choices []*lineage.Choice, done func(error)) {
	p.callAfterInstalls(func() {
		err := p.forceReplicas(choices, p.topology)
		p.log.CallAfterSync(func() { done(err) })
	})
}

// forceReplicas forces the chosen replicas of this store. It continues after a failure, and returns the first.
func (p *Partition) forceReplicas(choices []*lineage.Choice, cluster *topology.Topology) (failure error) {
	for shard, choice := range choices {
		if choice == nil || choice.Log.ID.GetStore() != p.identity.Store {
			continue
		}
		r := p.findReplica(base.ShardID(shard))
		if r == nil {
			failure = cmp.Or(failure, fmt.Errorf("shard=%d: the chosen replica=%s is absent", shard, choice.Log.ID))
			continue
		}
		p.catchUp.Cancel(r.shard)
		r.reattachToGroup()
		choice.DemoteUnreachablePartner(cluster, r.IsReachable)
		failure = cmp.Or(failure, choice.ForceGroup(&r.group, cluster))
		r.updateLeadership()
		r.markDirty()
	}
	return failure
}

// ApplyPromotion forces the chosen replicas of this store, and deletes those that are no voters of a choice. The plan
// releases them: the chosen log is in the same site, and at least as good.
func (p *Partition) ApplyPromotion(choices []*lineage.Choice, promoted *topology.Topology) error {
	if err := p.forceReplicas(choices, promoted); err != nil {
		return err
	}
	for r := range p.iterateReplicas {
		p.catchUp.Cancel(r.shard)
		// With such a replica, the partner could form a majority of an old configuration.
		if choice := choices[r.shard]; choice == nil || !choice.IsVoter(r.group.GetID()) {
			p.deleteReplica(r)
		} else {
			r.reattachToGroup()
		}
	}
	return nil
}
