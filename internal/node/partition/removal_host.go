package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/node/removaldriver"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// removalHost implements removaldriver.Host.
type removalHost struct {
	partition  *Partition
	isReleased func(removaldriver.Release) bool
}

func (h removalHost) SubmitTask(queue env.Queue, work func() error, finish func()) {
	h.partition.submitStorageTask(queue, work, finish)
}

func (h removalHost) IsReleased(release removaldriver.Release) bool { return h.isReleased(release) }

// removalLeadership implements removaldriver.Leadership.
type removalLeadership struct {
	replica    *replica
	leadership *leadership
}

func (l removalLeadership) HasEnded() bool { return l.replica.leadership != l.leadership }

func (l removalLeadership) MarkDamaged() { l.replica.markDamaged() }

// ProposeCommand is that method of jobHost, except that a sole voter may append: these entries acknowledge no write.
func (l removalLeadership) ProposeCommand(data []byte) base.LogIndex {
	r, p := l.replica, l.replica.partition
	if p.topology == nil || p.topology.ClusterVersion < version.V5 {
		return 0
	}
	return r.proposeStep(data)
}

// resumeRemoval starts a leadership.
func (r *replica) resumeRemoval() {
	p, leadership := r.partition, removalLeadership{r, r.leadership}
	state, _ := p.store.GetShardState(r.shard)
	unapplied := r.listUnappliedEntries(&state)
	mayStartRemoval := r.lastRemovalIndex > state.Applied.Index || slices.ContainsFunc(unapplied, kv.NeedsHistory)
	r.leadership.removal = p.removals.WatchShard(r.shard, leadership, r.group.GetLastID().Index, mayStartRemoval)
	r.queuedMarkers = slices.DeleteFunc(r.queuedMarkers, func(marker raft.Entry) bool { return marker.Index <= state.Applied.Index })
	p.removals.WatchPins(r.shard, leadership, slices.Concat(r.queuedMarkers, unapplied))
	p.heldUndos.watchLeadership(leadership, unapplied)
}

// addQueuedMarker copies marker, whose data may alias a large buffer.
func (r *replica) addQueuedMarker(marker raft.Entry) {
	marker.Data = slices.Clone(marker.Data)
	r.queuedMarkers = append(r.queuedMarkers, marker)
}

// observeRemovalEntries follows the entries that a locked leader has passed to the apply queue.
func (r *replica) observeRemovalEntries() {
	if l := r.leadership; l != nil {
		r.getApplyQueue().addBarrier(nil, func() {
			r.partition.removals.AdvanceShard(l.removal)
			r.markDirty()
			r.addToWatchList()
		})
	}
}

// mayNeedRemoval reports whether the replica must keep its history for a removal that has not ended, or has not reached it.
func (r *replica) mayNeedRemoval(state *kv.ShardState) bool {
	removals, _ := r.partition.store.GetRemovalState(r.shard)
	return removals.IsRunning() || lineage.PrecedesGeneration(state.Applied.Term, r.partition.identity.Generation)
}
