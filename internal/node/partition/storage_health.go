package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/liveness"
	"github.com/puvela/twinkv/internal/protocol/membership"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/space"
)

// StorageHealth is what a heartbeat says about the sender's disk.
type StorageHealth struct {
	SpaceLevel space.Level
	// DamagedShards are sorted, and wait for a repair.
	DamagedShards []base.ShardID
}

// GetStorageHealth returns the state of this node's disk. It is valid until the partition's next input.
func (p *Partition) GetStorageHealth() StorageHealth {
	return StorageHealth{SpaceLevel: p.space.usage.Level, DamagedShards: p.repair.damagedShards}
}

// isDamagedOn reports whether a node is known to have a damaged replica of shard.
func (p *Partition) isDamagedOn(id base.NodeID, shard base.ShardID) bool {
	var shards []base.ShardID
	if id == p.options.Self.ID {
		shards = p.repair.damagedShards
	} else if remote := p.findPeer(id); remote != nil {
		shards = remote.Storage.DamagedShards
	}
	_, isDamaged := slices.BinarySearch(shards, shard)
	return isDamaged
}

// getMemberHealth makes a damaged replica give up its leadership, and its vote if a learner can take it.
func (r *replica) getMemberHealth(id base.ReplicaID) membership.Health {
	health := r.partition.getHealth(id.GetStore())
	if health.Has(membership.Reachable) && r.partition.isDamagedOn(id.GetNode(), r.shard) {
		return health&^(membership.Stable|membership.Slow) | membership.Degraded
	}
	return health
}

// StorageMeasurements describes the node's disk. The counts of files and repairs cover the life of the process.
type StorageMeasurements struct {
	Disk                                  space.Usage
	Engine                                engine.Usage
	DamagedReplicaCount, DamagedFileCount int
	RepairedReplicaCount                  uint64
	// ReusedSize counts the image bytes that came from a quarantined store instead of the other site.
	ReusedSize int64
}

// MeasureStorage returns a copy that any goroutine may read.
func (p *Partition) MeasureStorage() StorageMeasurements {
	return StorageMeasurements{
		Disk: p.space.usage, Engine: p.store.GetUsage(), DamagedReplicaCount: len(p.repair.damagedShards),
		DamagedFileCount: p.repair.damagedFileCount, RepairedReplicaCount: p.repair.repairedCount,
		ReusedSize: p.catchUp.GetReport().ReusedBytes,
	}
}

// IsDiskStalled reports whether the log write or an apply task that is in flight has exceeded its timeout.
func (p *Partition) IsDiskStalled() bool {
	isStalled := func(q *applyQueue) bool { return q.submittedAt != 0 && p.now.Sub(q.submittedAt) > timing.ApplyTimeout }
	return p.log.GetWriteDuration(p.now) > timing.DiskTimeout+p.timeoutExtension ||
		slices.ContainsFunc(p.applyQueues[:len(p.applyQueues)-1], isStalled) // A large command may take longer.
}

// observeApplyProgress restarts the timeout of each apply task that has committed a storage batch. Under overload one
// task holds seconds of work, and only a task without progress shows a stalled disk.
func (p *Partition) observeApplyProgress() {
	for _, q := range p.applyQueues {
		hasProgressed := q.hasProgressed.Swap(false)
		if hasProgressed && q.submittedAt != 0 {
			q.submittedAt = p.now
		}
	}
}

// DiscountPause excludes pause from the duration of the apply tasks in flight.
func (p *Partition) DiscountPause(pause liveness.Pause) {
	for _, q := range p.applyQueues {
		q.submittedAt = pause.ShiftInstant(q.submittedAt)
	}
}
