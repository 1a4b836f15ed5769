package engine

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/wal"
)

const (
	// A scan prefetches depthFactor bodies for each that it has read, so a short one wastes little. An SSD gains nothing
	// from more than maxPrefetchDepth concurrent reads, or from more than maxPrefetchSize bytes.
	depthFactor      = 4
	maxPrefetchDepth = 256
	maxPrefetchSize  = 2 << 20
)

// prefetcher loads the next bodies of a scan concurrently. Consecutive keys have their bodies in different files, so the
// scan would otherwise wait for the disk once for each (journal/design/value-reads.md). It runs only after a read has missed the
// page cache, and affects no result.
type prefetcher struct {
	// records is a second iterator of the scan, if isOpen is set. It has passed leadCount bodies that the scan has not read.
	records   iterator
	isOpen    bool
	leadCount int
	// Scratch space.
	bodies []plannedBody
	ranges []extentRange
}

type plannedBody struct {
	reference
	shard       base.ShardID
	extentIndex int
}

// extentRange is a range of offsets in the file of an extent.
type extentRange struct {
	extentIndex int
	start, end  int64
}

// prefetchBodies starts to load up to depth bodies that follow the cursor.
func (p *prefetcher) prefetchBodies(cursor *scanCursor, depth int) {
	if !p.isOpen || p.records.isValid() && bytes.Compare(p.records.getKey(), cursor.GetKey()) <= 0 {
		if !p.isOpen {
			cursor.state.openIterator(&p.records, cursor.kindIndex, cursor.bounds)
		}
		p.isOpen, p.leadCount = true, 0
		p.records.seekKey(MakeSuccessor(cursor.GetKey()))
	}
	if p.leadCount > depth/2 {
		return // The scan has waited for a load that is in progress.
	}
	p.collectBodies(cursor.state.version.extents, depth-p.leadCount)
	p.leadCount += len(p.bodies)
	p.loadBodies(cursor)
}

// prefetchListed starts to load bodies, which belong to the list of cursor.
func (p *prefetcher) prefetchListed(cursor *scanCursor, bodies []reference) {
	p.bodies = p.bodies[:0]
	for _, body := range bodies {
		if index := cursor.state.version.extents.findExtent(body.address); index >= 0 {
			p.bodies = append(p.bodies, plannedBody{body, getShard(cursor.GetKey()), index})
		}
	}
	p.loadBodies(cursor)
}

func (p *prefetcher) loadBodies(cursor *scanCursor) {
	extents, values := cursor.state.version.extents, &cursor.buffers.values
	for _, body := range p.bodies {
		values.prefetchLocation(extents, body.extentIndex, body.shard, body.address)
	}
	p.ranges = p.ranges[:0]
	for _, body := range p.bodies {
		source := &extents[body.extentIndex]
		offset, size := wal.LocatePayload(int64(body.address-source.start), int(body.size))
		if !source.isLogSegment() {
			var err error
			if offset, err = values.findOffset(values.getWindow(body.extentIndex, source.file), source, body.shard, body.address); err != nil {
				continue // The scan gets the error if it needs the body.
			}
			size = int(body.size)
		}
		start, end := alignRange(offset, int64(size), values.getPrefetchSize(source))
		p.ranges = append(p.ranges, extentRange{body.extentIndex, start, end})
	}
	p.loadRanges(extents)
}

// collectBodies sets p.bodies to those of the next recordCount records.
func (p *prefetcher) collectBodies(extents extentList, recordCount int) {
	p.bodies = p.bodies[:0]
	for ; recordCount > 0 && p.records.isValid(); recordCount-- {
		if record := p.records.getRecord(); record.isSeparated() {
			body, _ := record.decodeSeparated()
			if (p.leadCount+len(p.bodies))*int(body.size) > maxPrefetchSize {
				return
			}
			if index := extents.findExtent(body.address); index >= 0 {
				p.bodies = append(p.bodies, plannedBody{body, getShard(p.records.getKey()), index})
			}
		}
		p.records.advanceKey()
	}
}

// loadRanges needs one request for ranges that overlap or are adjacent.
func (p *prefetcher) loadRanges(extents extentList) {
	slices.SortFunc(p.ranges, func(a, b extentRange) int {
		return cmp.Or(cmp.Compare(a.extentIndex, b.extentIndex), cmp.Compare(a.start, b.start))
	})
	for remaining := p.ranges; len(remaining) > 0; {
		merged := remaining[0]
		for ; len(remaining) > 0 && remaining[0].extentIndex == merged.extentIndex && remaining[0].start <= merged.end; remaining = remaining[1:] {
			merged.end = max(merged.end, remaining[0].end)
		}
		extents[merged.extentIndex].file.handle.Prefetch(merged.start, merged.end-merged.start)
	}
}
