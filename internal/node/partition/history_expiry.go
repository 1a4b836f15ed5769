package partition

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/node/retention"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/space"
)

const (
	// Expired history is deleted in steps, expiryStepInterval apart, that each cover 1/expiryStepCount of the shards.
	// A node that is short of disk space covers all of them in each step.
	expiryStepInterval = time.Second
	expiryStepCount    = 60
)

// historyExpirer deletes the history that its retention.History does not keep.
type historyExpirer struct {
	partition *Partition
	retention.History
	// The next step starts at stepAt, with the shard after nextShard.
	nextShard int
	stepAt    env.Instant
}

// GetHistoryRetention returns the rules for the history of all replicas.
func (p *Partition) GetHistoryRetention() *retention.History { return &p.history.History }

func (e *historyExpirer) advanceExpiry() {
	p := e.partition
	if e.RestoreHolds(p.now); p.now < e.stepAt {
		return
	}
	e.stepAt = p.now.Add(expiryStepInterval)
	epoch := e.UpdateBound(retention.Conditions{
		Now: p.now, Retention: p.settings.HistoryRetention, Disk: p.space.GetUsage(), IsInSecondarySite: p.isInSecondarySite(),
		SiteEpoch: p.GetSnapshotProgress().Snapshot.Epoch, CurrentEpoch: p.snapshots.machine.GetEpoch(),
		FindEpoch: func(duration time.Duration) base.Epoch {
			return p.GetSnapshotCatalog().FindOldestRetained(p.environment.GetWallTime(), duration)
		},
	})
	if p.isServing { // Otherwise the settings may be outdated.
		p.snapshots.machine.ExpireSnapshots(e.GetOldestRetained())
	}
	shardCount := len(p.replicas)
	if p.space.GetUsage().Level < space.LevelLow {
		shardCount = (shardCount + expiryStepCount - 1) / expiryStepCount
	}
	e.expireNextShards(shardCount, epoch)
}

// expireNextShards gives up the history which no snapshot from epoch on needs, in the next shardCount shards.
func (e *historyExpirer) expireNextShards(shardCount int, epoch base.Epoch) {
	p := e.partition
	for count := 0; count < shardCount && p.isServing; count++ {
		e.nextShard = (e.nextShard + 1) % len(p.replicas)
		shard := base.ShardID(e.nextShard)
		r := p.findReplica(shard)
		if r != nil && r.damage != nil && p.space.GetUsage().Level < space.LevelLow {
			continue // A salvage needs the history to take unchanged keys from a lagging replica.
		}
		if state, _ := p.store.GetShardState(shard); r != nil && state.NeedsExpiry(epoch) && !r.mayNeedRemoval(&state) {
			p.getApplyQueue(shard).addUpdate(func(batch *kv.Batch) error {
				batch.ExpireHistory(shard, epoch)
				return nil
			})
		}
	}
}
