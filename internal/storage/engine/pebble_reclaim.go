package engine

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// reclaimInterval is the pause before each round of reclaimSpace.
	reclaimInterval = 10 * time.Second
	// Above busySize bytes of changes in a round, Pebble's own flushes and compactions remove most garbage.
	busySize = 10 << 20
	// garbageFileName keeps the garbage estimate across restarts. It is only a hint, and is never synced.
	garbageFileName = "garbage-estimate"
	// blobRewritePause follows a failed compaction. Pebble would pick the same blob file again.
	blobRewritePause = 10 * time.Second
)

// reclaimPolicy says how much garbage justifies rewriting the data around it. So the bytes written for each freed
// byte are at most 1/minRatio, whatever the size of the store.
type reclaimPolicy struct {
	minRatio float64
	minSize  int64
}

var (
	busyPolicy     = reclaimPolicy{minRatio: 0.2, minSize: 256 << 20}
	quietPolicy    = reclaimPolicy{minRatio: 0.1, minSize: 1 << 20}
	lowSpacePolicy = reclaimPolicy{minRatio: 0.02, minSize: 256 << 10}
)

// reclaimState belongs to reclaimSpace. Pebble compacts only as new writes fill its levels, and a deletion is a
// small write, so by itself it can keep deleted data for ever.
type reclaimState struct {
	garbage    garbageEstimate
	isSpaceLow func() bool
	// changedSize counts the bytes of changes in the current round. isBusy describes the previous round.
	changedSize atomic.Int64
	isBusy      atomic.Bool
}

func (r *reclaimState) getPolicy() reclaimPolicy {
	switch {
	case r.isSpaceLow():
		return lowSpacePolicy
	case r.isBusy.Load():
		return busyPolicy
	default:
		return quietPolicy
	}
}

// getBlobGarbageRatio returns the share of unreferenced values above which Pebble rewrites blob files.
func (e *pebbleEngine) getBlobGarbageRatio() float64 {
	failedAt := e.compactionFailedAt.Load()
	if !e.hasAllBlobFiles.Load() || failedAt != nil && time.Since(*failedAt) < blobRewritePause {
		return 1
	}
	return e.reclaim.getPolicy().minRatio
}

// region is a range of keys that one compaction covers, with the estimate of its garbage.
type region struct {
	KeyRange
	garbageSizes map[string]int64
	garbageSize  int64
}

// reclaimSpace compacts the regions that hold enough garbage. It does no I/O if nothing has changed.
func (e *pebbleEngine) reclaimSpace(ctx context.Context) error {
	e.finishSamplingRound()
	changedSize := e.reclaim.changedSize.Swap(0)
	e.reclaim.isBusy.Store(changedSize > busySize)
	if changedSize > 0 {
		e.saveGarbageEstimate()
	}
	levels, err := e.db.SSTables()
	if err != nil {
		return err
	}
	for _, candidate := range groupByRegion(e.reclaim.garbage.getSizes(), levels[len(levels)-1]) {
		err = errors.Join(err, e.reclaimRegion(ctx, candidate))
	}
	// Closing a snapshot makes Pebble look for work. Nothing else tells it that a blob file has reached its minimum age.
	return errors.Join(err, e.db.NewSnapshot().Close())
}

// groupByRegion merges the buckets that start in the same table of the last level.
func groupByRegion(garbageSizes map[string]int64, tables []pebble.SSTableInfo) []region {
	var regions []region
	for _, bucket := range slices.Sorted(maps.Keys(garbageSizes)) {
		isNewRegion := len(regions) == 0
		for len(tables) > 1 && string(tables[0].Largest.UserKey) < bucket {
			tables, isNewRegion = tables[1:], true
		}
		if isNewRegion {
			// Buckets without a sample have garbage too, so the region covers the whole table.
			added := region{KeyRange: allKeys, garbageSizes: map[string]int64{}}
			if len(tables) > 0 {
				added.Start = []byte(min(bucket, string(tables[0].Smallest.UserKey)))
				added.End = MakeSuccessor(tables[0].Largest.UserKey)
			}
			regions = append(regions, added)
		}
		last := &regions[len(regions)-1]
		last.End = slices.MaxFunc([][]byte{last.End, append([]byte(bucket), math.MaxUint8)}, bytes.Compare)
		last.garbageSizes[bucket] = garbageSizes[bucket]
		last.garbageSize += garbageSizes[bucket]
	}
	return regions
}

func (e *pebbleEngine) reclaimRegion(ctx context.Context, candidate region) error {
	policy := e.reclaim.getPolicy()
	if candidate.garbageSize < policy.minSize || ctx.Err() != nil {
		return ctx.Err()
	}
	size, err := e.EstimateSize(candidate.Start, candidate.End)
	if err != nil || float64(candidate.garbageSize) < policy.minRatio*float64(size) {
		return err
	}
	if err := e.flushSegment(false); err != nil {
		return err
	}
	// An open view may keep the garbage. Halving the estimate then gives a bounded number of further attempts.
	isViewOpen := false
	for range e.views.Range {
		isViewOpen = true
	}
	if err := e.db.Compact(ctx, candidate.Start, candidate.End, false); err != nil {
		return err
	}
	for bucket, garbageSize := range candidate.garbageSizes {
		if isViewOpen {
			garbageSize -= garbageSize / 2
		}
		e.reclaim.garbage.addSize(bucket, -garbageSize)
	}
	e.saveGarbageEstimate()
	return nil
}

func (e *pebbleEngine) saveGarbageEstimate() {
	file, err := e.files.Create(filepath.Join(e.path, garbageFileName), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(gob.NewEncoder(file).Encode(e.reclaim.garbage.getSizes()), file.Close())
	}
	if err != nil {
		e.logger.Warn("failed to save the garbage estimate", "error", err)
	}
}

// loadGarbageEstimate returns an empty estimate if the file is absent or damaged.
func (e *pebbleEngine) loadGarbageEstimate() map[string]int64 {
	sizes := map[string]int64{}
	if file, err := e.files.Open(filepath.Join(e.path, garbageFileName)); err == nil {
		defer file.Close()
		if gob.NewDecoder(file).Decode(&sizes) != nil {
			clear(sizes)
		}
	}
	return sizes
}
