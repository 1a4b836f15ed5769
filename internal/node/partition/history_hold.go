package partition

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
)

const (
	// restartHoldDuration is how long a restarted node keeps all its history, from the time at which it serves again.
	// Running backups and exports renew their holds every few seconds.
	restartHoldDuration = 30 * time.Second
	// maxHoldCount bounds the memory that callers with the read role can take. Further holds are ignored.
	maxHoldCount = 1024
)

// historyHold keeps the snapshots from epoch on readable until expiresAt.
type historyHold struct {
	id        uint64
	epoch     base.Epoch
	expiresAt env.Instant
}

// historyHolds let a backup or an export outlast history_retention. They are leases, so a command that is killed leaves
// none behind. They are not durable: see holdHistoryAfterRestart.
type historyHolds []historyHold

func (h *historyHolds) addHold(now env.Instant, added historyHold) {
	isObsolete := func(hold historyHold) bool { return hold.id == added.id || hold.expiresAt <= now }
	if *h = slices.DeleteFunc(*h, isObsolete); len(*h) < maxHoldCount {
		*h = append(*h, added)
	}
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

// holdHistoryAfterRestart replaces the holds that the previous process may have had, until their owners renew them.
// Otherwise a rolling restart would delete a held snapshot from every replica in turn.
func (p *Partition) holdHistoryAfterRestart() {
	if p.snapshots.mayHaveLostHolds {
		p.snapshots.mayHaveLostHolds = false
		p.HoldHistory(0, 0, restartHoldDuration)
	}
}
