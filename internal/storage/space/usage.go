// Package space keeps a storage node from filling its disk. A node needs free space to delete anything: a delete
// is a log entry, a flush and a compaction before it frees a byte.
package space

// Level classifies the free space. Each level includes the restrictions of the lower ones.
type Level uint8

const (
	// LevelNormal has at least three reserves free.
	LevelNormal Level = iota
	// LevelLow has less. The archive shrinks, and compactions remove even small amounts of garbage.
	LevelLow
	// LevelFull has less than two reserves free. Puts to the node's shards are refused.
	LevelFull
	// LevelExhausted has less than one reserve free. CatchUpBudget limits what catch-up may use of the rest.
	LevelExhausted
)

const (
	// The reserve holds checkpointsPerReserve checkpoints of the log, but is at most 1/reserveDivisor of the disk.
	checkpointsPerReserve = 8
	reserveDivisor        = 8
	// The ballast holds checkpointsPerBallast checkpoints, which covers the replay and the flush of the longest log.
	checkpointsPerBallast = 2
	// A level ends only 1/hysteresisDivisor of the reserve above its threshold.
	hysteresisDivisor = 8
)

// Usage describes the file system of a node, in bytes. The zero value stands for unlimited space.
type Usage struct {
	Level Level
	// FreeSize excludes the size of the ballast, whether or not that is allocated.
	TotalSize, FreeSize, ReserveSize int64
	// UsedSize is what files occupy. Blocks that the file system reserves are neither used nor free.
	UsedSize int64
	// HeadroomSize is what the node can write before a write fails, so it includes the ballast. Catch-up never uses the last
	// MinHeadroomSize of it, which a restart needs.
	HeadroomSize, MinHeadroomSize int64
}

// GetWritableSize returns the free space that puts may use.
func (u Usage) GetWritableSize() int64 {
	if u.Level >= LevelFull {
		return 0
	}
	return u.FreeSize - u.getThreshold(LevelFull)
}

// GetMissingSize returns the free space that LevelNormal lacks.
func (u Usage) GetMissingSize() int64 { return max(-u.GetSurplusSize(), 0) }

// GetSurplusSize returns the free space above LevelLow, which is negative from that level on.
func (u Usage) GetSurplusSize() int64 { return u.FreeSize - u.getThreshold(LevelLow) }

// GetSpareSize returns the free space above the point halfway from LevelLow to LevelFull. Views and new replicas may use
// only that, so that they yield before a put is refused.
func (u Usage) GetSpareSize() int64 { return max(u.GetWritableSize()-u.ReserveSize/2, 0) }

// getThreshold returns the FreeSize below which level starts.
func (u Usage) getThreshold(level Level) int64 { return int64(LevelExhausted-level+1) * u.ReserveSize }

// SetFreeSize also updates Level.
func (u *Usage) SetFreeSize(freeSize int64) {
	previous := u.Level
	u.FreeSize, u.Level = freeSize, LevelNormal
	for level := LevelLow; level <= LevelExhausted; level++ {
		threshold := u.getThreshold(level)
		if level <= previous {
			threshold += u.ReserveSize / hysteresisDivisor
		}
		if freeSize < threshold {
			u.Level = level
		}
	}
}

// ProjectLevel returns the Level after size more bytes, but at most LevelFull.
func (u Usage) ProjectLevel(size int64) Level {
	u.SetFreeSize(max(u.FreeSize-size, 0))
	return min(u.Level, LevelFull)
}
