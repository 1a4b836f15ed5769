package partition

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
)

// historyHold keeps the snapshots from epoch on readable until expiresAt.
type historyHold struct {
	id        uint64
	epoch     base.Epoch
	expiresAt env.Instant
}

// historyHolds let a backup outlast history_retention. They are leases, so a backup that is killed leaves none behind.
// They are not durable: the backup renews them, and reads another replica if a restarted node has expired the history.
type historyHolds []historyHold

func (h *historyHolds) addHold(now env.Instant, added historyHold) {
	isObsolete := func(hold historyHold) bool { return hold.id == added.id || hold.expiresAt <= now }
	*h = append(slices.DeleteFunc(*h, isObsolete), added)
}

// findOldestEpoch returns base.MaxEpoch if there is no hold at now.
func (h *historyHolds) findOldestEpoch(now env.Instant) base.Epoch {
	oldest := base.MaxEpoch
	for _, hold := range *h {
		if now < hold.expiresAt {
			oldest = min(oldest, hold.epoch)
		}
	}
	return oldest
}

// HoldHistory keeps the snapshots from oldest on readable for duration, unless disk space is low.
// It replaces the earlier hold with holdID.
func (p *Partition) HoldHistory(holdID uint64, oldest base.Epoch, duration time.Duration) {
	e := &p.snapshots.expiry
	e.holds.addHold(p.now, historyHold{id: holdID, epoch: oldest, expiresAt: p.now.Add(duration)})
	// A replica that has already deleted such history still refuses the read, by its HistoryStart.
	e.oldestRetained = min(e.oldestRetained, oldest)
}
