package retention

import (
	"cmp"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/storage/space"
)

const (
	// floorSampleCount is the number of samples that cover feed_retention.
	floorSampleCount = 32
	// A floor that is unknown for unknownFloorTimeout after a start means a pause that the controller leader has not seen begin.
	// The shorter wait of an ordinary restart must not count, because that would double the retained records.
	unknownFloorTimeout = 5 * time.Second
)

// Feed decides how far back the replicas of a node keep the commit records of the change feed. A consumer waits for the floor,
// so feed_retention counts from the time at which that has passed a record. The zero value keeps all records.
type Feed struct {
	// floors are earlier values of the floorEpoch of UpdateBound, oldest first. Each is a lower bound until the next one.
	floors         []floorSample
	oldestRetained base.Epoch
	// startedAt is the time of the first call of sampleFloor, or zero.
	startedAt env.Instant
}

type floorSample struct {
	epoch   base.Epoch
	takenAt env.Instant
}

// GetOldestRetained returns the epoch of the oldest snapshot after which a consumer can continue while there is disk space.
func (f *Feed) GetOldestRetained() base.Epoch { return f.oldestRetained }

// UpdateBound returns the epoch from which the records must stay. c.Retention is the setting feed_retention, and floorEpoch is
// that at which a consumer may be waiting. Short of disk space, it gives up the records as History does its holds.
func (f *Feed) UpdateBound(c Conditions, floorEpoch base.Epoch) base.Epoch {
	if c.Retention == 0 {
		*f = Feed{}
		return base.MaxEpoch
	}
	f.oldestRetained = min(c.FindEpoch(c.Retention), f.sampleFloor(c.Now, c.Retention, floorEpoch))
	switch {
	case c.Disk.Level >= space.LevelFull:
		return c.CurrentEpoch + 1
	case c.Disk.Level >= space.LevelLow:
		return c.FindEpoch(min(c.Retention, computeLowSpaceRetention(c.Disk)))
	default:
		return f.oldestRetained
	}
}

// sampleFloor returns the lowest known floor within retention, or zero while the current one is unknown.
func (f *Feed) sampleFloor(now env.Instant, retention time.Duration, current base.Epoch) base.Epoch {
	if f.startedAt = cmp.Or(f.startedAt, now); current == 0 && len(f.floors) == 0 && now.Sub(f.startedAt) >= unknownFloorTimeout {
		f.floors = append(f.floors, floorSample{0, now}) // The consumer may be waiting at any stored record.
	}
	if count := len(f.floors); current != 0 && (count == 0 || now.Sub(f.floors[count-1].takenAt) >= retention/floorSampleCount) {
		f.floors = append(f.floors, floorSample{current, now})
	}
	for len(f.floors) > 1 && now.Sub(f.floors[1].takenAt) >= retention {
		f.floors = f.floors[1:]
	}
	for _, sample := range f.floors {
		current = min(current, sample.epoch)
	}
	return current
}
