package diskhealth

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/node/repair"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/space"
)

// Report is what a heartbeat says about the sender's disk.
type Report struct {
	SpaceLevel space.Level
	// LacksJobSpace is set if the installation of the staged jobs would cause space.LevelFull. It affects only job commands.
	LacksJobSpace bool
	// DamagedShards are sorted, and wait for a repair.
	DamagedShards []base.ShardID
}

// GetLevel returns the level that decides whether a command is refused.
func (r Report) GetLevel(isJobCommand bool) space.Level {
	if isJobCommand && r.LacksJobSpace {
		return max(r.SpaceLevel, space.LevelFull)
	}
	return r.SpaceLevel
}

// Measurements are the source of the node's storage metrics.
type Measurements struct {
	Disk                space.Usage
	Engine              engine.Usage
	DamagedReplicaCount int
	repair.Counts
	// ReusedSize counts the image bytes that came from a quarantined store instead of the other site.
	ReusedSize int64
}
