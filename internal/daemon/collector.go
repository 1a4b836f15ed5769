package daemon

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// The heap grows by minHeapHeadroom plus a fraction of its live size before the garbage collector runs. Go's default,
// the whole live size, would collect several times a second while the heap is small, and double a full cache.
const (
	minHeapHeadroom     = 128 << 20
	heapHeadroomDivisor = 4
	// A collection occupies a small machine for 100 ms, so the p99 of writes needs them to be many seconds apart. The
	// unused part of the cache therefore replaces that fraction, up to a total of maxSpareHeadroomFactor times the live size.
	maxSpareHeadroomFactor = 2
	// spareHeadroom is the part of the process's budget beyond the cache that the heap may use too. During an outage, a
	// collection every 5 s delays 1% of the writes on one core (journal/design/isolation.md).
	spareHeadroom = 320 << 20
	// While clients or commands use the buffer memory, the heap should stay within 1.25 times the cache plus budgetedHeapSize.
	// The rest of the documented 512 MiB is outside it. The headroom then falls to minLimitedHeadroom plus a fraction of the live size.
	budgetedHeapSize       = 384 << 20
	minLimitedHeadroom     = 32 << 20
	limitedHeadroomDivisor = 6
	// minLiveHeapSize is the runtime's own floor for the heap size that the percentage applies to.
	minLiveHeapSize = 4 << 20
)

// Under a light load the headroom takes minutes to fill, and the process would grow by that much garbage. So an early
// collection follows an interval that had no collection and at least minEarlyAllocationSize of allocations. The interval
// is earlyIntervalFactor times the duration of the last one, which keeps them far below the p99 of any latency.
const (
	minEarlyInterval       = 5 * time.Second
	earlyIntervalFactor    = 500
	minEarlyAllocationSize = 4 << 20
)

// startCollectorTuning sets the headroom after every collection, and starts the early ones, unless the operator has set GOGC.
func startCollectorTuning(cacheSize int64, usesBuffers func() bool) {
	if os.Getenv("GOGC") == "" {
		tuneCollector(heapSizes{cacheSize, usesBuffers})
		go runEarlyCollections()
	}
}

func readRuntimeMetric(name string) int64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}

// heapSizes are the parts of the heap that have a budget.
type heapSizes struct {
	cacheSize   int64
	usesBuffers func() bool
}

func tuneCollector(sizes heapSizes) {
	liveSize := max(readRuntimeMetric("/gc/heap/live:bytes"), minLiveHeapSize)
	headroom := computeHeapHeadroom(liveSize, sizes.cacheSize)
	if sizes.usesBuffers() {
		headroom = min(headroom, computeBudgetedHeadroom(liveSize, sizes.cacheSize))
	}
	debug.SetGCPercent(int(100 * headroom / liveSize))
	// The cleanup of an unreachable object runs after the next collection.
	runtime.AddCleanup(new(*int), tuneCollector, sizes)
}

func computeBudgetedHeadroom(liveSize, cacheSize int64) int64 {
	return max(cacheSize+cacheSize/heapHeadroomDivisor+budgetedHeapSize-liveSize, minLimitedHeadroom+liveSize/limitedHeadroomDivisor)
}

// computeHeapHeadroom lets no heap below cacheSize grow beyond 1.25 times that size plus spareHeadroom.
func computeHeapHeadroom(liveSize, cacheSize int64) int64 {
	spareSize := cacheSize + cacheSize/heapHeadroomDivisor - liveSize
	return max(minHeapHeadroom+liveSize/heapHeadroomDivisor, min(spareHeadroom+spareSize, maxSpareHeadroomFactor*liveSize))
}

// heapCounters are totals since the start of the process.
type heapCounters struct{ collectionCount, allocatedSize int64 }

func readHeapCounters() heapCounters {
	return heapCounters{readRuntimeMetric("/gc/cycles/total:gc-cycles"), readRuntimeMetric("/gc/heap/allocs:bytes")}
}

func runEarlyCollections() {
	for interval := minEarlyInterval; ; {
		start := readHeapCounters()
		time.Sleep(interval)
		if isEarlyCollectionDue(start, readHeapCounters()) {
			startedAt := time.Now()
			runtime.GC()
			interval = max(minEarlyInterval, earlyIntervalFactor*time.Since(startedAt))
		}
	}
}

func isEarlyCollectionDue(start, end heapCounters) bool {
	return end.collectionCount == start.collectionCount && end.allocatedSize-start.allocatedSize >= minEarlyAllocationSize
}
