package retention

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
)

// maxHoldCount bounds the memory that callers with the read role can take. Further holds extend a shared one.
const maxHoldCount = 1024

// historyHold keeps the snapshots from epoch on readable until expiresAt.
type historyHold struct {
	id        uint64
	epoch     base.Epoch
	expiresAt env.Instant
}

// historyHolds let a backup or an export outlast history_retention. They are leases, so a command that is killed leaves
// none behind. They are not durable: see History.RestoreHolds.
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
