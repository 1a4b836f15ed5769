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
	// DamagedShards are sorted, and wait for a repair.
	DamagedShards []base.ShardID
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
