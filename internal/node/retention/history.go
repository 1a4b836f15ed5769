package retention

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/protocol/epoch"
	"github.com/puvela/twinkv/internal/storage/space"
)

const (
	// lowSpaceRetention replaces a longer history_retention when space.LevelLow begins.
	lowSpaceRetention = time.Minute
	// restartHoldDuration is how long a restarted or added node keeps all its history, from the time at which it serves.
	// Running backups and exports renew their holds every few seconds.
	restartHoldDuration = 30 * time.Second
)

// History decides how far back the replicas of a node keep their history. The zero value keeps all of it.
type History struct {
	// secondaryEpoch is at most that of the floor. A consistent promotion may return to it, so the history back to it is
	// kept beyond history_retention. That applies in the primary site too, whose history a shard transfer copies. Zero
	// means unknown.
	secondaryEpoch base.Epoch
	oldestRetained base.Epoch
	holds          historyHolds
	// droppedEpoch is the highest bound that has given up history above the floor.
	droppedEpoch base.Epoch
	trend        spaceTrend
	// hasSeenSnapshot is set once RestoreHolds has had a catalog with one.
	hasSeenSnapshot bool
}

// Conditions are the inputs of History.UpdateBound.
type Conditions struct {
	Now env.Instant
	// Retention is the setting history_retention.
	Retention time.Duration
	Disk      space.Usage
	// IsInSecondarySite is set on a node that a promotion may use. SiteEpoch is then that of its newest complete
	// snapshot, or zero.
	IsInSecondarySite bool
	SiteEpoch         base.Epoch
	CurrentEpoch      base.Epoch
	// KeepsAsyncHistory is set if the history above the floor may be the only means to export async writes, and no operator has given it up.
	KeepsAsyncHistory bool
	// FindEpoch returns the epoch of the oldest snapshot that a retention covers.
	FindEpoch func(retention time.Duration) base.Epoch
}

// GetOldestRetained returns the epoch of the oldest snapshot that is readable while there is disk space.
func (h *History) GetOldestRetained() base.Epoch { return h.oldestRetained }

// SetSecondaryEpoch sets the lowest epoch to which a consistent promotion may return, or base.MaxEpoch if there is
// no secondary site.
func (h *History) SetSecondaryEpoch(epoch base.Epoch) { h.secondaryEpoch = epoch }

// ResetBounds follows a change of the cluster's generation.
func (h *History) ResetBounds() { h.secondaryEpoch, h.oldestRetained, h.droppedEpoch = 0, 0, 0 }

// AddHold keeps the snapshots from oldest on readable for duration, unless disk space is low.
// It replaces the earlier hold with holdID.
func (h *History) AddHold(now env.Instant, holdID uint64, oldest base.Epoch, duration time.Duration) {
	h.holds.addHold(now, historyHold{id: holdID, epoch: oldest, expiresAt: now.Add(duration)})
	// A replica that has already deleted such history still refuses the read, by its HistoryStart.
	h.oldestRetained = min(h.oldestRetained, oldest)
}

// RestoreHolds stands in for the holds that preceded this process, until their owners renew them. Otherwise a rolling restart, or
// a move to added nodes, would delete a held snapshot from every replica in turn. It is called while the node serves snapshots.
func (h *History) RestoreHolds(now env.Instant, catalog *epoch.Catalog) {
	newest := catalog.GetNewest()
	if h.hasSeenSnapshot || newest.IsZero() {
		return
	}
	if h.hasSeenSnapshot = true; newest.Generation > 1 || !catalog.FindByEpoch(newest.Epoch-1).IsZero() { // Otherwise the cluster is new.
		h.holds.extendSharedHold(now, historyHold{expiresAt: now.Add(restartHoldDuration)})
	}
}

// UpdateBound returns the epoch of the oldest snapshot whose history must stay. Short of disk space, it gives up the
// holds first. A consistent promotion needs the history above the floor, so the secondary site keeps that until space.LevelFull.
// An export needs it in the primary site, whose archive shrinks meanwhile. There it stays with KeepsAsyncHistory, so a full disk
// refuses puts. Otherwise it stays until it would cost a put, or is incomplete.
func (h *History) UpdateBound(c Conditions) base.Epoch {
	required := h.secondaryEpoch
	if c.IsInSecondarySite && c.SiteEpoch != 0 {
		required = min(required, c.SiteEpoch)
	}
	h.oldestRetained = min(c.FindEpoch(c.Retention), required, h.holds.findOldestEpoch(c.Now))
	h.trend.addSample(c.Now, c.Disk.FreeSize)
	if c.Disk.Level < space.LevelLow {
		return h.oldestRetained
	}
	bound := c.FindEpoch(min(c.Retention, computeLowSpaceRetention(c.Disk)))
	isFull := c.Disk.Level >= space.LevelFull
	if isFull {
		bound = c.CurrentEpoch + 1
	}
	if c.KeepsAsyncHistory || !isFull && (c.IsInSecondarySite || required >= h.droppedEpoch && !h.trend.isNearlyFull(c.Disk)) {
		return min(bound, required)
	}
	if bound > required {
		h.droppedEpoch = max(h.droppedEpoch, bound)
	}
	return bound
}

// computeLowSpaceRetention reaches zero halfway to space.LevelFull, so that the history below the floor is gone before a put is refused.
func computeLowSpaceRetention(usage space.Usage) time.Duration {
	usedShare := 2 * float64(usage.GetMissingSize()) / float64(max(usage.ReserveSize, 1))
	return time.Duration(float64(lowSpaceRetention) * max(1-usedShare, 0))
}
