package agent

import (
	"github.com/puvela/twinkv/internal/protocol/placement"
	"github.com/puvela/twinkv/internal/storage/space"
)

// IsWithdrawn reports whether the node must act as failed while its disk is at level.
func (a *Agent) IsWithdrawn(level space.Level) bool {
	return a.fullDiskAction == placement.FullDiskWithdraw && level >= space.LevelFull
}

// GetEffectiveLevel returns the level whose restrictions apply while the node's disk is at level.
func (a *Agent) GetEffectiveLevel(level space.Level) space.Level {
	if a.fullDiskAction == placement.FullDiskAccept && level == space.LevelFull {
		return space.LevelLow
	}
	return level
}
