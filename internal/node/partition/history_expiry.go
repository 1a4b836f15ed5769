package partition

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/space"
)

const (
	// Expired history is deleted in steps, expiryStepInterval apart, that each cover 1/expiryStepCount of the shards.
	// A node that is short of disk space covers all of them in each step.
	expiryStepInterval = time.Second
	expiryStepCount    = 60
	// lowSpaceRetention replaces a longer history_retention when space.LevelLow begins.
	lowSpaceRetention = time.Minute
)

// expiryState decides how far back the replicas keep their history, and deletes the rest.
type expiryState struct {
	// secondaryEpoch is at most that of the floor. A consistent promotion may return to it, so the history back to it is
	// kept beyond history_retention. That applies in the primary site too, whose history a shard transfer copies. Zero
	// means unknown, and keeps all history.
	secondaryEpoch base.Epoch
	// oldestRetained is the epoch of the oldest snapshot that is readable while there is disk space.
	oldestRetained base.Epoch
	holds          historyHolds
	// The next step starts at stepAt, with the shard after nextShard.
	nextShard int
	stepAt    env.Instant
}

// SetSecondaryEpoch passes on the lowest epoch to which a consistent promotion may return, or base.MaxEpoch if there is
// no secondary site.
func (p *Partition) SetSecondaryEpoch(epoch base.Epoch) { p.snapshots.expiry.secondaryEpoch = epoch }

func (p *Partition) advanceHistoryExpiry() {
	e := &p.snapshots.expiry
	if p.now < e.stepAt {
		return
	}
	byTime := func(retention time.Duration) base.Epoch {
		return p.GetSnapshotCatalog().FindOldestRetained(p.environment.GetWallTime(), retention)
	}
	required := e.secondaryEpoch
	if own := p.GetSnapshotProgress().Snapshot; p.isInSecondarySite() && !own.IsZero() {
		required = min(required, own.Epoch)
	}
	e.oldestRetained = min(byTime(p.settings.HistoryRetention), required, e.holds.findOldestEpoch(p.now))
	e.stepAt = p.now.Add(expiryStepInterval)
	switch level, shortRetention := p.space.usage.Level, min(p.settings.HistoryRetention, computeLowSpaceRetention(p.space.usage)); {
	case level >= space.LevelFull:
		p.expireNextShards(len(p.replicas), p.snapshots.machine.GetEpoch()+1)
	case level >= space.LevelLow && p.isInSecondarySite():
		p.expireNextShards(len(p.replicas), min(byTime(shortRetention), required))
	case level >= space.LevelLow:
		p.expireNextShards(len(p.replicas), byTime(shortRetention))
	default:
		p.expireNextShards((len(p.replicas)+expiryStepCount-1)/expiryStepCount, e.oldestRetained)
	}
}

// computeLowSpaceRetention reaches zero halfway to space.LevelFull, so that the history is gone before a put is refused.
func computeLowSpaceRetention(usage space.Usage) time.Duration {
	usedShare := 2 * float64(usage.GetMissingSize()) / float64(max(usage.ReserveSize, 1))
	return time.Duration(float64(lowSpaceRetention) * max(1-usedShare, 0))
}

// expireNextShards gives up the history which no snapshot from epoch on needs, in the next shardCount shards.
func (p *Partition) expireNextShards(shardCount int, epoch base.Epoch) {
	e := &p.snapshots.expiry
	for count := 0; count < shardCount && p.isServing; count++ {
		e.nextShard = (e.nextShard + 1) % len(p.replicas)
		shard := base.ShardID(e.nextShard)
		r := p.findReplica(shard)
		if state, _ := p.store.GetShardState(shard); r != nil && state.NeedsExpiry(epoch) && !r.mayNeedUndo(&state) {
			p.getApplyQueue(shard).addUpdate(func(batch *kv.Batch) error {
				batch.ExpireHistory(shard, epoch)
				return nil
			})
		}
	}
}
