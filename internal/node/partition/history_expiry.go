package partition

import (
	"errors"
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
	// maxExpiryKeyCount bounds the deletions that a write can wait for on an apply queue.
	maxExpiryKeyCount = 2048
	// lowSpaceRetention replaces a longer history_retention at space.LevelLow.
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
	// The running step covers remainingCount more shards from nextShard. The next one starts at stepAt.
	nextShard, remainingCount int
	stepAt                    env.Instant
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
	e.stepAt, e.remainingCount = env.Never, len(p.replicas)
	switch level, shortRetention := p.space.usage.Level, min(p.settings.HistoryRetention, lowSpaceRetention); {
	case level >= space.LevelFull:
		p.expireNextShards(p.snapshots.machine.GetEpoch() + 1)
	case level >= space.LevelLow && p.isInSecondarySite():
		p.expireNextShards(min(byTime(shortRetention), required))
	case level >= space.LevelLow:
		p.expireNextShards(byTime(shortRetention))
	default:
		e.remainingCount = (len(p.replicas) + expiryStepCount - 1) / expiryStepCount
		p.expireNextShards(e.oldestRetained)
	}
}

// expireNextShards starts the step that deletes the history which no snapshot from epoch on needs.
func (p *Partition) expireNextShards(epoch base.Epoch) {
	e := &p.snapshots.expiry
	var shards []base.ShardID
	for range e.remainingCount {
		e.nextShard = (e.nextShard + 1) % len(p.replicas)
		if r := p.findReplica(base.ShardID(e.nextShard)); r != nil {
			if state, _ := p.store.GetShardState(r.shard); state.NeedsExpiry(epoch) && !r.mayNeedUndo(&state) {
				shards = append(shards, r.shard)
			}
		}
	}
	p.expireHistory(shards, epoch)
}

// expireHistory finds a bounded number of records on a worker, deletes them on the apply queues, and repeats that.
func (p *Partition) expireHistory(shards []base.ShardID, epoch base.Epoch) {
	if len(shards) == 0 || !p.isServing {
		p.snapshots.expiry.stepAt = p.now.Add(expiryStepInterval)
		return
	}
	var found []kv.Expiry
	p.submitStorageTask(env.QueueHistory, func() error {
		for keyCount := 0; len(shards) > 0 && keyCount < maxExpiryKeyCount; {
			expiry, err := p.store.FindExpiredHistory(shards[0], epoch, maxExpiryKeyCount)
			if errors.Is(err, kv.ErrCorrupt) { // The repair replaces the history too.
				shards = shards[1:]
				continue
			}
			if err != nil {
				return err
			}
			found, keyCount = append(found, expiry), keyCount+expiry.GetKeyCount()+1
			if expiry.IsComplete() {
				shards = shards[1:]
			}
		}
		return nil
	}, func() {
		for _, expiry := range found {
			p.getApplyQueue(expiry.GetShard()).addUpdate(func(batch *kv.Batch) error {
				batch.ExpireHistory(&expiry)
				return nil
			})
		}
		p.callAfterApply(func() { p.expireHistory(shards, epoch) })
	})
}
