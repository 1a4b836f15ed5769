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
	// maxHoldCount bounds the memory that callers with the read role can take. Further holds extend a shared one.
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
type historyHolds struct {
	named []historyHold
	// shared has no ID, so no caller can release it.
	shared historyHold
}

func (h *historyHolds) addHold(now env.Instant, added historyHold) {
	isObsolete := func(hold historyHold) bool { return hold.id == added.id || hold.expiresAt <= now }
	if h.named = slices.DeleteFunc(h.named, isObsolete); len(h.named) < maxHoldCount {
		h.named = append(h.named, added)
	} else {
		h.extendSharedHold(now, added)
	}
}

func (h *historyHolds) extendSharedHold(now env.Instant, added historyHold) {
	if now < h.shared.expiresAt {
		added.epoch, added.expiresAt = min(added.epoch, h.shared.epoch), max(added.expiresAt, h.shared.expiresAt)
	}
	h.shared = added
}

// findOldestEpoch returns base.MaxEpoch if there is no hold at now.
func (h *historyHolds) findOldestEpoch(now env.Instant) base.Epoch {
	oldest := base.MaxEpoch
	for _, hold := range append([]historyHold{h.shared}, h.named...) {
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
		p.snapshots.expiry.holds.extendSharedHold(p.now, historyHold{expiresAt: p.now.Add(restartHoldDuration)})
	}
}
