package diskhealth

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/node/repair"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/space"
)

// Report is what a heartbeat says about the sender's disk.
type Report struct {
	SpaceLevel space.Level
	JobShortage
	// DamagedShards are sorted, and wait for a repair.
	DamagedShards []base.ShardID
}

// MaxRefusedJobCount bounds JobShortage.RefusedJobs.
const MaxRefusedJobCount = 64

// JobShortage affects only job commands.
type JobShortage struct {
	// LacksJobSpace is set if the installation of the staged jobs would cause space.LevelFull.
	LacksJobSpace bool
	// RefusedJobs, unless it is empty, limits that to the jobs without which the others fit.
	RefusedJobs []command.JobID
}

// GetLevel returns the level that decides whether an encoded command is refused.
func (r Report) GetLevel(encoded []byte) space.Level {
	if id, isJobCommand := command.ParseJobID(encoded); isJobCommand && r.LacksJobSpace && (len(r.RefusedJobs) == 0 || slices.Contains(r.RefusedJobs, id)) {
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
