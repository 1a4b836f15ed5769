package engine

import (
	"context"
	"time"
)

// usageInterval is the maximum age of a Usage.
const usageInterval = time.Second

// Usage describes the files of an Engine.
type Usage struct {
	// FileSize is the size of all files.
	FileSize int64
	// CompactionDebt estimates the bytes that compactions must rewrite until every level is within its target size.
	CompactionDebt int64
	// SublevelCount is the number of overlapping flushes in level 0.
	SublevelCount int
}

// Measured is implemented by the Engine of OpenPebble.
type Measured interface {
	// GetUsage never blocks.
	GetUsage() Usage
}

func (e *pebbleEngine) GetUsage() Usage { return *e.usage.Load() }

func (e *pebbleEngine) measureUsage(context.Context) error {
	metrics := e.db.Metrics()
	e.usage.Store(&Usage{
		// BlobFiles.Local.LiveSize omits the files that existed when the database was opened.
		FileSize:       int64(metrics.DiskSpaceUsage() - metrics.BlobFiles.Local.LiveSize + metrics.BlobFiles.LiveSize),
		CompactionDebt: int64(metrics.Compact.EstimatedDebt),
		SublevelCount:  int(metrics.Levels[0].Sublevels),
	})
	return nil
}
