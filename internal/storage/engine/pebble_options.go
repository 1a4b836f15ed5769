package engine

import (
	"cmp"
	"fmt"
	"log/slog"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puvela/twinkv/internal/core/fdlimit"
)

const (
	defaultCacheSize = 256 << 20
	minSegmentSize   = 1 << 20
	maxSegmentSize   = 64 << 20
	// memTableSize is so small that Pebble flushes almost every batch without a memtable.
	memTableSize = 256 << 10
	// maxQueuedSize exceeds every segment, so only the writeBuffer limits the unflushed changes.
	maxQueuedSize = 1 << 30
	// minSeparatedSize is the smallest value that is stored in a blob file, which compactions do not rewrite.
	minSeparatedSize = 256
	// compactedSublevelCount is the number of flushes that one compaction of level 0 merges.
	compactedSublevelCount = 8
	// lastLevel is the index of the level that holds about 90% of the keys.
	lastLevel = 6
	// A lookup tests up to a dozen filters, so they have 0.09% false positives. Those of the last level take most of the
	// memory. They have 1% once the resident filters exceed 1/preciseFilterDivisor of their limit.
	preciseFilterPolicy  = lineFilterPolicy(16)
	compactFilterPolicy  = lineFilterPolicy(10)
	preciseFilterDivisor = 8
)

// PebbleOptions configures OpenPebble. The zero value is valid.
type PebbleOptions struct {
	// CacheSize is the memory for the block cache and the write buffer together. The default is 256 MiB.
	CacheSize int64
	// SegmentSize is the size of the buffered changes that starts a flush. The default is computeSegmentSize(CacheSize).
	SegmentSize int64
	// ReadOnly opens an existing database without changing it. See NewOverlayEngine.
	ReadOnly bool
	// OnFailure is called once, on its own goroutine, at the first I/O error, including those of background
	// work. The owner must stop: a call that is in progress may never return, and every later call fails.
	OnFailure func(error)
	// IsSpaceLow makes compactions remove even small amounts of garbage. It must not block.
	IsSpaceLow func() bool
	Logger     *slog.Logger

	// FileSystem is set by tests. Nil means the operating system's.
	FileSystem vfs.FS
}

func (o *PebbleOptions) applyDefaults() error {
	if o.CacheSize < 0 || o.SegmentSize < 0 {
		return fmt.Errorf("CacheSize=%d, SegmentSize=%d: must not be negative", o.CacheSize, o.SegmentSize)
	}
	o.CacheSize = cmp.Or(o.CacheSize, defaultCacheSize)
	o.SegmentSize = cmp.Or(o.SegmentSize, computeSegmentSize(o.CacheSize))
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	if o.IsSpaceLow == nil {
		o.IsSpaceLow = func() bool { return false }
	}
	if o.OnFailure == nil {
		o.OnFailure = func(error) {}
	}
	return nil
}

// computeSegmentSize returns a quarter of a small cacheSize, and reaches maxSegmentSize at 1 GiB. While it flushes, the
// write buffer needs about four times the result.
func computeSegmentSize(cacheSize int64) int64 {
	return max(minSegmentSize, min(cacheSize/4, maxSegmentSize/2+cacheSize/32, maxSegmentSize))
}

// getPebbleCacheSize leaves an eighth of CacheSize for what Pebble does not count: the metadata of each cached block, and
// the rounding of its allocation.
func (o *PebbleOptions) getPebbleCacheSize() int64 { return o.CacheSize - o.CacheSize/8 }

// getMaxFilterSize returns the part of CacheSize that resident filters may take: two thirds of what two segments leave.
// That is enough for 450 million keys in 1 GiB.
func (o *PebbleOptions) getMaxFilterSize() int64 { return (o.CacheSize - 2*o.SegmentSize) / 3 * 2 }

func (o *PebbleOptions) makePebbleOptions(e *pebbleEngine) *pebble.Options {
	options := &pebble.Options{
		FS:                          bufferedFS{checkedFS{e.files, e}, e},
		ReadOnly:                    o.ReadOnly,
		DisableWAL:                  true,
		FormatMajorVersion:          pebble.FormatValueSeparation,
		Filters:                     map[string]pebble.FilterPolicy{builtinFilterPolicy.Name(): builtinFilterPolicy},
		BlockPropertyCollectors:     []func() pebble.BlockPropertyCollector{newSummaryCollector},
		Cache:                       e.cache,
		Logger:                      e,
		EventListener:               e.makeEventListener(),
		MemTableSize:                memTableSize,
		MemTableStopWritesThreshold: maxQueuedSize / memTableSize,
		L0CompactionThreshold:       2 * compactedSublevelCount, // Pebble counts each sublevel twice.
		// The size of a level includes its separated values. A base level that is smaller than one compaction of
		// level 0 would be compacted again at once, and would add a level to every lookup.
		LBaseMaxBytes:              2 * compactedSublevelCount * o.SegmentSize,
		TargetFileSizes:            [...]int64{16 << 20, 16 << 20, 32 << 20, 64 << 20, 64 << 20, 128 << 20, 128 << 20},
		L0StopWritesThreshold:      200,
		MaxOpenFiles:               fdlimit.GetQuotas().StorageFileCount,
		CompactionConcurrencyRange: func() (int, int) { return 1, max(1, runtime.GOMAXPROCS(0)/2) },
	}
	options.Levels[0].FilterPolicy = preciseFilterPolicy
	options.Levels[lastLevel].FilterPolicy = lastLevelFilterPolicy{
		filter: e.filter, maxPreciseSize: o.getMaxFilterSize() / preciseFilterDivisor,
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	options.Experimental.EnableColumnarBlocks = func() bool { return true }
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled:               true,
			MinimumSize:           minSeparatedSize,
			MaxBlobReferenceDepth: 500,
			RewriteMinimumAge:     30 * time.Second,
			TargetGarbageRatio:    e.getBlobGarbageRatio(),
		}
	}
	options.EnsureDefaults()
	return options
}
