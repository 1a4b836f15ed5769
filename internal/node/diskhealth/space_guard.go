package diskhealth

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/node/catchup"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/space"
)

// From space.LevelLow on, views may retain 1/viewReserveDivisor of the reserve.
const viewReserveDivisor = 4

// maxReceivedSize exceeds the pulled bytes that can wait for the storage engine.
const maxReceivedSize = 64 << 20

// SpaceGuard is a node's view of its own and its peers' free disk space. The zero value admits everything.
type SpaceGuard struct {
	usage         space.Usage
	isAnyDiskFull bool
	catchUpBudget space.CatchUpBudget
	// Catch-up has stored pulledSize since periodStart, and previousPulledSize in the period before.
	pulledSize, previousPulledSize int64
	periodStart                    env.Instant
	// command is scratch space.
	command command.Command
}

// SetUsage takes the usage of the node's disk, and the highest level that a peer has announced.
func (g *SpaceGuard) SetUsage(usage space.Usage, maxPeerLevel space.Level) {
	g.usage, g.isAnyDiskFull = usage, max(usage.Level, maxPeerLevel) >= space.LevelFull
}

// GetUsage returns the last usage of SetUsage.
func (g *SpaceGuard) GetUsage() space.Usage { return g.usage }

// IsAnyDiskFull reports whether this node or a peer is at space.LevelFull. Otherwise no write needs to be examined.
func (g *SpaceGuard) IsAnyDiskFull() bool { return g.isAnyDiskFull }

// ComputeCatchUpLimit returns the argument of catchup.Manager.SetSpaceLimit. storedSize is what catch-up has stored since
// the last call.
func (g *SpaceGuard) ComputeCatchUpLimit(now env.Instant, storedSize int64) int64 {
	if g.usage.Level == space.LevelExhausted {
		return g.catchUpBudget.ComputeLimit(now, g.usage, storedSize)
	}
	g.catchUpBudget = space.CatchUpBudget{}
	return catchup.NoSpaceLimit
}

// ComputeNewReplicaLimit is ComputeCatchUpLimit for catchup.Manager.SetNewReplicaLimit. The limit starts as soon as the
// recent pulls, which the usage may still lack, would cause space.LevelLow.
func (g *SpaceGuard) ComputeNewReplicaLimit(now env.Instant, storedSize int64) int64 {
	if now.Sub(g.periodStart) >= space.FlushDelay/2 {
		g.periodStart, g.previousPulledSize, g.pulledSize = now, g.pulledSize, 0
	}
	g.pulledSize += storedSize
	unflushedSize := min(g.previousPulledSize+g.pulledSize, maxReceivedSize+g.usage.ReserveSize/2)
	spareSize := max(g.usage.GetSpareSize()-unflushedSize, 0)
	if g.usage.Level == space.LevelNormal && spareSize >= g.usage.ReserveSize/2 {
		return catchup.NoSpaceLimit
	}
	return spareSize / 2 // The estimate of an image omits the source's unflushed data.
}

// GetViewLimit returns the limit for the images that backups, transfers and verifications hold open.
func (g *SpaceGuard) GetViewLimit() engine.ViewLimit {
	if g.usage.Level == space.LevelNormal {
		return engine.ViewLimit{}
	}
	return engine.ViewLimit{MaxRetainedSize: g.usage.ReserveSize / viewReserveDivisor, MayRevoke: g.usage.GetSpareSize() == 0}
}

// GetMaxCleanOutputSize returns engine.Conditions.MaxCleanOutputSize. It leaves a third of the headroom to the log and the
// flushes, whose failure stops the node.
func (g *SpaceGuard) GetMaxCleanOutputSize() int64 {
	if g.usage.Level < space.LevelExhausted {
		return 0
	}
	return g.usage.HeadroomSize * 2 / 3
}

// NeedsSpace reports whether an encoded command does anything but delete keys. It is not safe for concurrent use.
func (g *SpaceGuard) NeedsSpace(encoded []byte) bool {
	if operation := command.GetJobOperation(encoded); operation == command.JobAbort || operation == command.JobDecide || operation == command.JobQuery {
		return false
	}
	isValid := command.DecodeCommand(encoded, &g.command) == nil
	if isValid && g.command.Job != nil {
		return g.command.Job.DecisionEpoch == 0 // The leader of a decided job commits it anyway.
	}
	if !isValid || len(g.command.Writes) == 0 {
		query := g.command.Reapplication // `dr resume-writes` sends an empty dry run, and must precede the deletes that free space.
		return query == nil || !query.IsDryRun || len(query.Writes)+len(query.Requests) > 0
	}
	return slices.ContainsFunc(g.command.Writes, func(write command.Write) bool { return !write.Delete })
}

// IsMemberFull reports whether a reachable member, whose node is at level, makes its leader refuse puts. It ignores one
// whose catch-up may pause: the shard continues without it, as it does without a stopped node.
func IsMemberFull(level space.Level, progress raft.Progress) bool {
	mayPause := progress.State == raft.ProgressCatchUp && (level == space.LevelExhausted || progress.Match == 0)
	return level >= space.LevelFull && !mayPause
}
