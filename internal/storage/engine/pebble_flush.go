package engine

import (
	"context"
	"encoding/binary"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
)

const (
	// maxEncodingOverhead bounds what a pebble.Batch adds to a key and a value: a kind and two lengths.
	maxEncodingOverhead = 1 + 2*binary.MaxVarintLen32
	// maxPrefetchSize is the part of a change that is loaded ahead. The processor finds the rest by itself.
	maxPrefetchSize = 6 * cacheLineSize
)

// flushState belongs to flushBuffer.
type flushState struct {
	// background counts the goroutines that flush a full segment.
	background sync.WaitGroup
	// isRunning is set while a segment is being flushed.
	isRunning atomic.Bool
	// mutex is held while changes enter Pebble or are sampled. It guards the fields below.
	mutex   sync.Mutex
	sorter  itemSorter
	sampler garbageSampler
}

// bufferedBatch is the WriteBatch of a pebbleEngine.
type bufferedBatch struct {
	recordBatch
	engine *pebbleEngine
}

func (b *bufferedBatch) Commit() error {
	defer b.resetBatch()
	e := b.engine
	if err := e.getFailure(); err != nil {
		return err
	}
	e.pacer.recordChanges(len(b.data))
	e.reclaim.changedSize.Add(int64(len(b.data)))
	needsFlush, isStalled := e.buffer.commit(&b.recordBatch)
	if isStalled || needsFlush && e.flush.isRunning.Load() {
		e.pacer.recordOverload()
	}
	if needsFlush {
		e.flush.background.Go(func() { _ = e.flushSegment(true) }) // The engine remembers a failure.
	}
	if isStalled {
		e.buffer.waitForRoom()
	}
	return nil
}

// Buffered is implemented by the Engine of OpenPebble.
type Buffered interface {
	// IsBufferFull reports that commits will soon have to wait for a flush. It never blocks.
	IsBufferFull() bool
}

func (e *pebbleEngine) IsBufferFull() bool { return e.buffer.isFull.Load() }

func (e *pebbleEngine) Flush() error {
	if err := e.getFailure(); err != nil {
		return err
	}
	return e.recordFailure(e.waitForCall(0, func() error { return e.flushSegment(false) }))
}

// flushRange is Flush if a buffered change affects a key within bounds.
func (e *pebbleEngine) flushRange(bounds KeyRange) error {
	if e.buffer.changesRange(bounds) {
		return e.Flush()
	}
	return e.getFailure()
}

// flushSegment writes the active segment of the buffer into tables. For onlyIfFull, see writeBuffer.sealSegment.
func (e *pebbleEngine) flushSegment(onlyIfFull bool) error {
	e.flush.mutex.Lock()
	defer e.flush.mutex.Unlock()
	sealed := e.buffer.sealSegment(onlyIfFull)
	if sealed == nil {
		return e.getFailure()
	}
	e.flush.isRunning.Store(true)
	defer e.flush.isRunning.Store(false)
	defer e.buffer.releaseSegment() // After a failure, every read fails.
	if err := e.getFailure(); err != nil {
		return err
	}
	e.sampleChanges(&sealed.changeLog, sealed.start)
	if err := e.commitSegment(sealed); err != nil {
		return e.recordFailure(err)
	}
	flushed, err := e.db.AsyncFlush()
	if err != nil {
		return e.recordFailure(err)
	}
	select {
	case <-flushed:
		return e.recordFailure(e.loader.coverNewTables(context.Background()))
	case <-e.failed:
		return e.getFailure()
	}
}

// commitSegment passes the changes of sealed to Pebble, which flushes a large batch without inserting it into a
// memtable. A batch ends wherever an open view needs a snapshot. Those are also ends of committed batches, so Pebble
// always holds a prefix of them.
func (e *pebbleEngine) commitSegment(sealed *segment) error {
	ends := []sequence{sealed.start, sealed.getEnd()}
	for view := range e.views.Range {
		if at := view.(*pebbleView).openedAt; sealed.start < at && at < sealed.getEnd() {
			ends = append(ends, at)
		}
	}
	slices.Sort(ends)
	ends = slices.Compact(ends)
	// All batches are encoded first, so that Pebble writes few tables for them.
	var batches []*pebble.Batch
	for index, end := range ends[1:] {
		head := sealed.getHead(sealed.countChangesAt(end))
		batches = append(batches, e.encodeBatch(&head, sealed.countChangesAt(ends[index])))
	}
	for index, batch := range batches {
		for view := range e.views.Range {
			view.(*pebbleView).takeSnapshotAt(ends[index])
		}
		if err := batch.Commit(pebble.NoSync); err != nil {
			return err
		}
	}
	return nil
}

// encodeBatch returns a batch with the effect of the changes of log from index start on. It ignores the errors of
// pebble.Batch, which only an indexed batch returns.
func (e *pebbleEngine) encodeBatch(log *changeLog, start int) *pebble.Batch {
	items, size := e.flush.sorter.listFinalChanges(log, start)
	for _, deletion := range log.rangeDeletions {
		size += len(log.getRange(deletion).Start) + len(log.getRange(deletion).End)
	}
	size += batchrepr.HeaderLen + maxEncodingOverhead*(len(items)+len(log.rangeDeletions))
	batch := e.db.NewBatch(pebble.WithInitialSizeBytes(size))
	for _, deletion := range log.rangeDeletions {
		if deleted := log.getRange(deletion); int(deletion.position) > start {
			_ = batch.DeleteRange(deleted.Start, deleted.End, nil)
		}
	}
	for group := range slices.Chunk(items, prefetchCount) {
		prefetchChanges(log, group)
		for _, item := range group {
			if c := &log.changes[item.position-1]; c.kind == changeSet {
				_ = batch.Set(log.getKey(c), log.getValue(c), nil)
			} else {
				_ = batch.Delete(log.getKey(c), nil)
			}
		}
	}
	return batch
}

// prefetchChanges loads the changes of items in two loops, so that their cache misses overlap.
func prefetchChanges(log *changeLog, items []sortItem) {
	var prefetchSum byte
	for _, item := range items {
		prefetchSum += byte(log.changes[item.position-1].kind) + log.data[item.keyStart]
	}
	for _, item := range items {
		data := log.data[item.keyStart:log.changes[item.position-1].end]
		for offset := cacheLineSize; offset < min(len(data), maxPrefetchSize); offset += cacheLineSize {
			prefetchSum += data[offset]
		}
	}
	runtime.KeepAlive(prefetchSum)
}
