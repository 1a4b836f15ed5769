package partition

import (
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/node/logcomparison"
	"github.com/puvela/twinkv/internal/node/shardforcing"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// forcingHost implements shardforcing.Host.
type forcingHost struct{ nodeView }

func (h forcingHost) GetRemovedSerials() map[base.ShardID]uint32 { return h.removedSerials }
func (h forcingHost) CallAfterApply(done func())                 { h.callAfterApply(done) }
func (h forcingHost) CallAfterInstalls(done func())              { h.callAfterInstalls(done) }
func (h forcingHost) CallAfterSync(done func())                  { h.log.CallAfterSync(done) }

func (h forcingHost) FindReplica(shard base.ShardID) shardforcing.Replica {
	if r := h.findReplica(shard); r != nil {
		return forcingReplica{replicaView{r}}
	}
	return nil
}

func (h forcingHost) IterateReplicas(yield func(shardforcing.Replica) bool) {
	h.iterateReplicas(func(r *replica) bool { return yield(forcingReplica{replicaView{r}}) })
}

// forcingReplica implements shardforcing.Replica.
type forcingReplica struct{ replicaView }

func (r forcingReplica) GetComparison() *logcomparison.Comparison { return r.comparison }
func (r forcingReplica) IsDamaged() bool                          { return r.damage != nil }
func (r forcingReplica) GetFirstKeptIndex() base.LogIndex         { return r.getFirstKeptIndex() }
func (r forcingReplica) CancelCatchUp()                           { r.partition.catchUp.Cancel(r.shard) }
func (r forcingReplica) ReattachToGroup()                         { r.reattachToGroup() }
func (r forcingReplica) DeleteReplica()                           { r.partition.deleteReplica(r.replica) }

func (r forcingReplica) ListUnappliedEntries(state *kv.ShardState) []raft.Entry {
	return r.listUnappliedEntries(state)
}

func (r forcingReplica) ObserveRoleChange() {
	r.updateLeadership()
	r.markDirty()
}

// MakeForcingDriver returns what promotions and forced recoveries use to read and change the replicas.
func (p *Partition) MakeForcingDriver() *shardforcing.Driver {
	return &shardforcing.Driver{
		Host: forcingHost{nodeView{p}}, Environment: p.environment, Store: p.store, Epochs: p.epochs, Lease: p.lease,
		Comparisons: p.comparisons, Stop: p.stop,
	}
}

// callAfterInstalls calls done once no replica is installing an image. That step needs only the local disk.
func (p *Partition) callAfterInstalls(done func()) {
	if !slices.ContainsFunc(p.replicas, func(r *replica) bool { return r != nil && !r.isRemoved && r.isInstalling }) {
		done()
		return
	}
	p.callAfterApply(func() { p.flushStore(func() { p.callAfterInstalls(done) }) })
}

// listUnappliedEntries returns the entries that follow state, committed or not. It may lack those in the apply queue.
func (r *replica) listUnappliedEntries(state *kv.ShardState) []raft.Entry {
	return r.group.GetEntries(max(state.Applied.Index+1, r.group.GetFirstIndex()), r.group.GetLastID().Index, math.MaxInt)
}
