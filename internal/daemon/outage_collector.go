package daemon

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"
)

// While a replica lags, memory holds each entry until the end of a checkpoint. Marking then takes several times as long as
// it does without those entries, and they count as live. So collections follow the ends of checkpoints, where the fewest are
// left, and the memory of the others becomes headroom (journal/design/async-cost.md).

const (
	// A checkpoint that frees less than minReleasedSize does not change the cost of a collection.
	minReleasedSize = 8 << 20
	// A collection just before the end of a checkpoint finds about twice its entries live, so releasedHeadroomPercent of their
	// size does not raise the highest size of the heap.
	releasedHeadroomPercent = 150
	// The log between two checkpoints varies, so the next interval counts with nextAllocationPercent of the last one.
	nextAllocationPercent = 110
	// releaseTimeout without a checkpoint ends the additional headroom.
	releaseTimeout = time.Minute
)

// outageHeadroom is what the heap may grow by, in addition to its least headroom.
var outageHeadroom atomic.Int64

// outageCollector starts the collections of a node that archives entries.
type outageCollector struct {
	cacheSize int64
	// releasedSizes has the size of the entries that the last checkpoint has freed, until run receives it.
	releasedSizes chan int
}

func newOutageCollector(cacheSize int64) *outageCollector {
	return &outageCollector{cacheSize: cacheSize, releasedSizes: make(chan int, 1)}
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
	for start := readHeapCounters(); ; {
		releasedSize := 0
		select {
		case <-ctx.Done():
			return
		case releasedSize = <-c.releasedSizes:
		case <-time.After(releaseTimeout):
		}
		end := readHeapCounters()
		c.finishInterval(int64(releasedSize), end.allocatedSize-start.allocatedSize)
		start = end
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
	freeSize := readRuntimeMetric("/gc/heap/goal:bytes") - readRuntimeMetric("/memory/classes/heap/objects:bytes")
	if freeSize < allocatedSize*nextAllocationPercent/100 {
		runtime.GC()
	}
}
