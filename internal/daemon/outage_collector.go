package daemon

import (
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
)

// While a replica lags, memory holds each entry until the end of a checkpoint. Marking then takes several times as long as
// it does without those entries, and they count as live. So collections follow the ends of checkpoints, where the fewest are
// left, and the memory of the others becomes headroom (journal/design/async-cost.md).

const (
	// A checkpoint that frees less than minReleasedSize does not change the cost of a collection.
	minReleasedSize = 8 << 20
	// releasedHeadroomPercent of the entries of a checkpoint is about what the next one allocates.
	releasedHeadroomPercent = 150
	// The log between two checkpoints varies, so the next interval counts with nextAllocationPercent of the last one.
	nextAllocationPercent = 110
	// releaseTimeout without a checkpoint ends the additional headroom.
	releaseTimeout = time.Minute
	// Between two checkpoints, a collection starts once less than minFreeHeapSize is left, and so before
	// the runtime starts one.
	heapCheckInterval = 200 * time.Millisecond
	minFreeHeapSize   = minHeapHeadroom / 4
	// GOMAXPROCS is lowered until the marking has ended, and for at most maxLimitedDuration.
	markingCheckInterval = 10 * time.Millisecond
	maxLimitedDuration   = time.Second
)

// outageHeadroom is what the heap may grow by, in addition to its least headroom.
var outageHeadroom atomic.Int64

// outageCollector starts the collections of a node that archives entries.
type outageCollector struct {
	cacheSize int64
	meter     env.ResourceMeter
	// releasedSizes has the size of the entries that the last checkpoint has freed, until run receives it.
	releasedSizes chan int
}

func newOutageCollector(cacheSize int64, meter env.ResourceMeter) *outageCollector {
	return &outageCollector{cacheSize: cacheSize, meter: meter, releasedSizes: make(chan int, 1)}
}

// observeCheckpoint is node.Options.ObserveCheckpoint.
func (c *outageCollector) observeCheckpoint(releasedSize int) {
	select {
	case c.releasedSizes <- releasedSize:
	default:
	}
}

// run returns when ctx ends.
func (c *outageCollector) run(ctx context.Context) {
	defer outageHeadroom.Store(0)
	start, startedAt := readHeapCounters(), time.Now()
	for {
		var check <-chan time.Time
		if outageHeadroom.Load() > 0 {
			check = time.After(heapCheckInterval)
		}
		select {
		case <-ctx.Done():
			return
		case releasedSize := <-c.releasedSizes:
			end := readHeapCounters()
			c.finishInterval(int64(releasedSize), end.allocatedSize-start.allocatedSize)
			start, startedAt = end, time.Now()
		case <-check:
			if time.Since(startedAt) >= releaseTimeout {
				outageHeadroom.Store(0)
			} else {
				c.collectUnlessFree(minFreeHeapSize)
			}
		}
	}
}

// finishInterval collects if the runtime would otherwise do so before the end of the next checkpoint.
func (c *outageCollector) finishInterval(releasedSize, allocatedSize int64) {
	if releasedSize < minReleasedSize {
		outageHeadroom.Store(0)
		return
	}
	outageHeadroom.Store(releasedSize * releasedHeadroomPercent / 100)
	setHeapHeadroom(c.cacheSize)
	c.collectUnlessFree(allocatedSize * nextAllocationPercent / 100)
}

// collectUnlessFree collects unless the heap can grow by size before it reaches its goal.
func (c *outageCollector) collectUnlessFree(size int64) {
	if readRuntimeMetric("/gc/heap/goal:bytes")-readRuntimeMetric("/memory/classes/heap/objects:bytes") >= size {
		return
	}
	var collection sync.WaitGroup
	defer collection.Wait()
	start, limit := readHeapCounters(), c.readProcessorLimit()
	// The runtime marks on each processor that it believes to be idle. Beyond the usable ones, those threads would take most
	// of the time from the writes.
	if limit > 0 && limit < runtime.GOMAXPROCS(0) {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(limit))
	}
	collection.Go(runtime.GC)
	// runtime.GC returns only after the sweep.
	for deadline := time.Now().Add(maxLimitedDuration); readHeapCounters().collectionCount == start.collectionCount && time.Now().Before(deadline); {
		time.Sleep(markingCheckInterval)
	}
}

// readProcessorLimit returns the number of processors that the process can use at once, or zero if that is unknown.
func (c *outageCollector) readProcessorLimit() int {
	usage, err := c.meter.ReadResourceUsage()
	if err != nil {
		return 0
	}
	return int(math.Ceil(usage.ProcessorLimit))
}
