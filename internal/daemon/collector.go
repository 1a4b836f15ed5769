package daemon

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// The heap grows by minHeapHeadroom plus a fraction of its live size before the garbage collector runs. Go's default,
// the whole live size, would collect several times a second while the heap is small, and double a full cache.
const (
	minHeapHeadroom     = 128 << 20
	heapHeadroomDivisor = 4
	// A collection occupies a small machine for 100 ms, so the p99 of writes needs them to be many seconds apart. The
	// unused part of the cache therefore replaces that fraction, up to a total of maxSpareHeadroomFactor times the live size.
	maxSpareHeadroomFactor = 2
	// minLiveHeapSize is the runtime's own floor for the heap size that the percentage applies to.
	minLiveHeapSize = 4 << 20
)

// startCollectorTuning sets the headroom after every collection, unless the operator has set GOGC.
func startCollectorTuning(cacheSize int64) {
	if os.Getenv("GOGC") == "" {
		tuneCollector(cacheSize)
	}
}

func tuneCollector(cacheSize int64) {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	liveSize := max(int64(sample[0].Value.Uint64()), minLiveHeapSize)
	debug.SetGCPercent(int(100 * computeHeapHeadroom(liveSize, cacheSize) / liveSize))
	// The cleanup of an unreachable object runs after the next collection.
	runtime.AddCleanup(new(*int), tuneCollector, cacheSize)
}

// computeHeapHeadroom never lets a heap below cacheSize grow further than one of that size.
func computeHeapHeadroom(liveSize, cacheSize int64) int64 {
	spareSize := cacheSize + cacheSize/heapHeadroomDivisor - liveSize
	return max(minHeapHeadroom+liveSize/heapHeadroomDivisor, min(minHeapHeadroom+spareSize, maxSpareHeadroomFactor*liveSize))
}
