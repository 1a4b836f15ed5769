package retention

import (
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/storage/space"
)

// archiveShrinkInterval exceeds the time until trimmed entries have left the disk.
const archiveShrinkInterval = time.Minute

// ArchiveLimit shrinks the archive while disk space is low. Puts are worth more than the archive, whose loss only makes
// a lagging replica need an image. The zero value limits nothing.
type ArchiveLimit struct {
	isSpaceLow bool
	// maxSize applies while isSpaceLow is set. It is lowered again at shrinkAt.
	maxSize  int64
	shrinkAt env.Instant
}

// ObserveDisk takes the latest usage of the disk, and the size of the archive on it.
func (l *ArchiveLimit) ObserveDisk(now env.Instant, usage space.Usage, archiveSize int64) {
	if l.isSpaceLow = usage.Level >= space.LevelLow; l.isSpaceLow && now >= l.shrinkAt {
		l.maxSize = max(archiveSize-usage.GetMissingSize()-usage.ReserveSize/2, 0)
		l.shrinkAt = now.Add(archiveShrinkInterval)
	}
}

// GetMaxSize returns the part of configuredSize that the archive may use.
func (l *ArchiveLimit) GetMaxSize(configuredSize int64) int64 {
	if l.isSpaceLow {
		return min(configuredSize, l.maxSize)
	}
	return configuredSize
}
