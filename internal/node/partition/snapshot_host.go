package partition

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/node/feedserver"
	"github.com/puvela/twinkv/internal/node/retention"
	"github.com/puvela/twinkv/internal/node/snapshotserver"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/space"
)

// snapshotHost implements snapshotserver.Host.
type snapshotHost struct{ nodeView }

func (h snapshotHost) IsCoordinator() bool { return h.isSnapshotCoordinator() }

func (h snapshotHost) FindReplica(shard base.ShardID) snapshotserver.Replica {
	if r := h.findReplica(shard); r != nil && !r.hasConflict && !r.isInstalling {
		return replicaView{r}
	}
	return nil
}

// GetSnapshotServer returns the server of the requests for snapshots.
func (p *Partition) GetSnapshotServer() *snapshotserver.Server { return p.snapshots }

// historyHost implements retention.Host.
type historyHost struct{ nodeView }

func (h historyHost) GetWallTime() time.Time    { return h.environment.GetWallTime() }
func (h historyHost) GetDiskUsage() space.Usage { return h.space.GetUsage() }
func (h historyHost) CountShards() int          { return len(h.replicas) }
func (h historyHost) GetStateID() base.StateID  { return h.identity.StateID }

func (h historyHost) GetClusterVersion() version.Version { return h.topology.ClusterVersion }
func (h historyHost) GetFeedFloor() base.Epoch           { return h.GetResponseGate().GetFeedFloor() }

func (h historyHost) IsDamaged(shard base.ShardID) bool {
	r := h.findReplica(shard)
	return r != nil && r.damage != nil
}

func (h historyHost) ExpireHistory(shard base.ShardID, oldest base.Epoch) {
	r := h.findReplica(shard)
	if state, _ := h.store.GetShardState(shard); r != nil && state.NeedsExpiry(oldest) && !r.mayNeedRemoval(&state) {
		r.getApplyQueue().addUpdate(func(batch *kv.Batch) error {
			batch.ExpireHistory(shard, oldest)
			return nil
		})
	}
}

func (h historyHost) ExpireFeed(shard base.ShardID, oldest base.Epoch) {
	r := h.findReplica(shard)
	if state, _ := h.store.GetShardState(shard); r != nil && state.Feed.NeedsExpiry(oldest) {
		r.getApplyQueue().addUpdate(func(batch *kv.Batch) error {
			batch.ExpireFeed(shard, oldest)
			return nil
		})
	}
}

// feedHost implements feedserver.Host.
type feedHost struct{ nodeView }

func (h feedHost) FindLastIndexBelow(shard base.ShardID, epoch base.Epoch) (index base.LogIndex, isComplete bool) {
	return h.snapshots.FindLastIndexBelow(shard, epoch)
}

func (h feedHost) MayLackPrimaryCopy(shard base.ShardID) bool {
	return h.snapshots.MayLackPrimaryCopy(shard)
}

// GetFeedCounters returns the traffic of the change feed.
func (p *Partition) GetFeedCounters() feedserver.Counters { return p.feed.GetCounters() }

// GetHistoryRetention returns the rules for the history of all replicas.
func (p *Partition) GetHistoryRetention() *retention.History { return &p.history.History }
