package retention

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/epoch"
	"github.com/puvela/twinkv/internal/storage/space"
)

const (
	// Expired history is deleted in steps, expiryStepInterval apart, that each cover 1/expiryStepCount of the shards.
	// A node that is short of disk space covers all of them in each step.
	expiryStepInterval = time.Second
	expiryStepCount    = 60
)

// Host is the partition of an Expirer.
type Host interface {
	GetWallTime() time.Time
	GetSettings() *topology.Settings
	GetDiskUsage() space.Usage
	IsInSecondarySite() bool
	GetStateID() base.StateID
	GetClusterVersion() version.Version
	// GetFeedFloor returns the epoch up to which the default change feed may deliver, or zero.
	GetFeedFloor() base.Epoch
	// CountShards returns a number above the ID of each shard that has a replica on the node.
	CountShards() int
	// IsDamaged reports whether the node has a replica of shard with unreadable records.
	IsDamaged(shard base.ShardID) bool
	// ExpireHistory deletes the history of shard that no snapshot from oldest on needs, if the node has any.
	ExpireHistory(shard base.ShardID, oldest base.Epoch)
	// ExpireFeed deletes the commit records of the change feed of shard that precede the epoch oldest, if the node has any.
	ExpireFeed(shard base.ShardID, oldest base.Epoch)
}

// Expirer deletes the history that its History does not keep, and the commit records that its Feed does not. The zero value is ready for use.
type Expirer struct {
	History
	Feed Feed
	// The next step starts at stepAt, with the shard after nextShard.
	nextShard int
	stepAt    env.Instant
}

// keepsAsyncHistory is false below version.V6, where no operator could set DropsAsyncHistory.
func keepsAsyncHistory(host Host) bool {
	mayHaveAsyncWrites := !host.IsInSecondarySite() && host.GetStateID().GetMode() != base.ModeSync
	return mayHaveAsyncWrites && !host.GetSettings().DropsAsyncHistory && host.GetClusterVersion() >= version.V6
}

// RunTick runs a step if one is due. The node must take part in Raft, because its settings may be outdated otherwise.
func (e *Expirer) RunTick(now env.Instant, host Host, epochs *epoch.Machine) {
	if e.RestoreHolds(now, epochs.GetCatalog()); now < e.stepAt {
		return
	}
	e.stepAt = now.Add(expiryStepInterval)
	usage := host.GetDiskUsage()
	conditions := Conditions{
		Now: now, Retention: host.GetSettings().HistoryRetention, Disk: usage, IsInSecondarySite: host.IsInSecondarySite(),
		SiteEpoch: epochs.GetProgress().Snapshot.Epoch, CurrentEpoch: epochs.GetEpoch(),
		FindEpoch: func(duration time.Duration) base.Epoch {
			return epochs.GetCatalog().FindOldestRetained(host.GetWallTime(), duration)
		},
	}
	conditions.KeepsAsyncHistory = keepsAsyncHistory(host)
	oldest := e.UpdateBound(conditions)
	conditions.Retention = host.GetSettings().FeedRetention
	oldestInFeed := e.Feed.UpdateBound(conditions, e.findFeedFloor(host))
	epochs.ExpireSnapshots(min(e.GetOldestRetained(), oldestInFeed))
	shardCount, isSpaceLow := host.CountShards(), usage.Level >= space.LevelLow
	stepSize := shardCount
	if !isSpaceLow {
		stepSize = (shardCount + expiryStepCount - 1) / expiryStepCount
	}
	for range stepSize {
		e.nextShard = (e.nextShard + 1) % shardCount
		// A salvage needs the history to take unchanged keys from a lagging replica.
		if shard := base.ShardID(e.nextShard); isSpaceLow || !host.IsDamaged(shard) {
			host.ExpireHistory(shard, oldest)
			host.ExpireFeed(shard, oldestInFeed)
		}
	}
}

// findFeedFloor returns the epoch at which a consumer may be waiting. No records wait for a secondary site that has no replicas.
func (e *Expirer) findFeedFloor(host Host) base.Epoch {
	if e.secondaryEpoch == base.MaxEpoch {
		return base.MaxEpoch
	}
	return min(e.secondaryEpoch, host.GetFeedFloor())
}
