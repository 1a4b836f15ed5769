package node

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/node/maintenance"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/space"
)

const (
	conditionsInterval = time.Second
	// Values stay in the log for logRetentionMargin longer than the history keeps replaced ones, so that a value that is
	// soon replaced is never copied. maxLogRetention bounds the part of a shard that is scattered over the log.
	logRetentionMargin = 10 * time.Minute
	maxLogRetention    = time.Hour + logRetentionMargin
	// The archive counts as being drained for drainHoldDuration after minDrainSize was read in one conditionsInterval.
	minDrainSize      = 256 << 10
	drainHoldDuration = 10 * time.Second
)

// engineState drives the background work of the node and its storage engine.
type engineState struct {
	maintainer    engine.Maintainer
	scheduler     maintenance.Scheduler
	bulkReadPacer *maintenance.Pacer
	maintenance   *maintenance.EngineRunner
	conditionsAt  env.Instant
	viewLimit     engine.ViewLimit
	drainingUntil env.Instant
	// The oldest retained snapshot has been that of oldestEpoch since oldestEpochSince.
	oldestEpoch      base.Epoch
	oldestEpochSince env.Instant
}

func (n *Node) updateEngineConditions() {
	guard := n.partition.GetSpaceGuard()
	viewLimit := guard.GetViewLimit()
	if n.now < n.conditionsAt && viewLimit == n.viewLimit {
		return
	}
	n.conditionsAt, n.viewLimit = n.now.Add(conditionsInterval), viewLimit
	if n.store.TakeArchiveReadSize() >= minDrainSize {
		n.drainingUntil = n.now.Add(drainHoldDuration)
	}
	if epoch := n.partition.GetHistoryRetention().GetOldestRetained(); epoch != n.oldestEpoch {
		n.oldestEpoch, n.oldestEpochSince = epoch, n.now
	}
	n.maintainer.SetConditions(engine.Conditions{
		Now:                n.environment.GetWallTime(),
		LogRetention:       min(n.settings.HistoryRetention+logRetentionMargin, maxLogRetention),
		ExpiryAge:          n.settings.HistoryRetention + n.now.Sub(n.oldestEpochSince), // An outage or a backup extends the history.
		LongExpiryAge:      n.settings.FeedRetention,
		IsSpaceLow:         n.partition.GetStorageHealth().SpaceLevel >= space.LevelLow,
		ViewLimit:          viewLimit,
		MaxCleanOutputSize: guard.GetMaxCleanOutputSize(),
		IsDrainingBacklog:  n.now < n.drainingUntil,
		ExpectsLists:       n.identity.StateID.GetMode() != base.ModeSync,
	})
}
