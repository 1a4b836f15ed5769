package partition

import (
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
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
func (p *Partition) ListLogs() []failover.ReplicaLog {
	var logs []failover.ReplicaLog
	for r := range p.iterateReplicas {
		if log, hasState := failover.DescribeLog(r.shard, &r.group); hasState {
			if r.group.IsLogOnly() {
				log.FirstIndex = r.getFirstKeptIndex()
			}
			state, _ := p.store.GetShardState(r.shard)
			log.MissingUndo = state.FindMissingUndo(r.listUnappliedEntries(&state))
			logs = append(logs, log)
		}
	}
	return logs
}

// ForceShards forces the chosen replicas of this store, and calls done once that is durable.
func (p *Partition) ForceShards(choices []*failover.Choice, done func(error)) {
	p.callAfterInstalls(func() {
		err := p.forceReplicas(choices, p.topology)
		p.log.CallAfterSync(func() { done(err) })
	})
}

// forceReplicas forces the chosen replicas of this store.
func (p *Partition) forceReplicas(choices []*failover.Choice, cluster *topology.Topology) error {
	for shard, choice := range choices {
		if choice == nil || choice.Log.ID.GetStore() != p.identity.Store {
			continue
		}
		r := p.findReplica(base.ShardID(shard))
		if r == nil {
			return fmt.Errorf("shard=%d: the chosen replica=%s is absent", shard, choice.Log.ID)
		}
		p.catchUp.Cancel(r.shard)
		if err := choice.ForceGroup(&r.group, cluster); err != nil {
			return err
		}
		r.updateLeadership()
		r.markDirty()
	}
	return nil
}

// ApplyPromotion forces the chosen replicas of this store, and removes those that are no voters of a choice.
func (p *Partition) ApplyPromotion(choices []*failover.Choice, promoted *topology.Topology) error {
	if err := p.forceReplicas(choices, promoted); err != nil {
		return err
	}
	for r := range p.iterateReplicas {
		p.catchUp.Cancel(r.shard)
		// With such a replica, the partner could form a majority of an old configuration.
		if choice := choices[r.shard]; choice == nil || !choice.IsVoter(r.group.GetID()) {
			p.removeReplica(r)
		}
	}
	return nil
}
