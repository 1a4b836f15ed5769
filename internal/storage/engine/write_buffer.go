package engine

import (
	"math"
	"sync"
	"sync/atomic"
)

const (
	// changeOverhead is the memory that a change needs besides its key and value.
	changeOverhead = 64
	// maxOverflowSize bounds what a full segment accepts while the flush of its predecessor waits for the disk.
	maxOverflowSize = 16 << 20
	// maxRangeDeletionCount fills a segment, because a lookup of an existing key searches them linearly.
	maxRangeDeletionCount = 8192
)

// sequence is a number of changes since the engine was opened. It names the state after that many.
type sequence uint64

// latestSequence stands for the current state.
const latestSequence sequence = math.MaxUint64

// segment is a part of the writeBuffer that is flushed as a whole. All its changes are indexed.
type segment struct {
	ChangeList
	// start is the sequence before the first change.
	start sequence
	order sortedRuns
	// scanCount is the number of scans that read the segment without the buffer's mutex.
	scanCount atomic.Int32
}

func (s *segment) getEnd() sequence { return s.start + sequence(len(s.changes)) }

// countChangesAt returns the number of the segment's changes that belong to the state at.
func (s *segment) countChangesAt(at sequence) int {
	return int(min(max(at, s.start), s.getEnd()) - s.start)
}

// writeBuffer holds the committed changes that are not in tables yet. It replaces Pebble's memtable, whose insertions
// cost a chain of cache misses each. A change is appended, and entered in a hash table. Sorting waits for the flush, or
// for a scan (journal/write-buffer.md). It is safe for concurrent use.
//
// Invariant: the tables hold every change that is in neither active nor sealed, and the keyFilter knows their keys.
// Pebble holds no change of active.
type writeBuffer struct {
	// The active segment needs a flush at flushSize. At stallSize, waitForRoom blocks.
	flushSize, stallSize int
	// isFull equals isFlushRequested, for a reader that must not wait for the mutex.
	isFull atomic.Bool
	// reportStall is called before waitForRoom may block.
	reportStall func()

	mutex sync.RWMutex // Guards the fields below.
	// active receives the changes. sealed precedes it, and is empty unless a flush is running.
	active, sealed *segment
	// flushed precedes sealed, and tables have its changes. Until the next segment needs its memory, it saves reading them.
	flushed *segment
	// isFlushRequested is set once commit has reported that active is full.
	isFlushRequested bool
	// deferredRecords have published changes that active does not have yet.
	deferredRecords []DeferredRecord
	sealing         sync.Cond
}

func newWriteBuffer(flushSize int) *writeBuffer {
	b := &writeBuffer{flushSize: flushSize, stallSize: flushSize + min(2*flushSize, maxOverflowSize)}
	b.active, b.sealed, b.flushed = &segment{}, &segment{}, &segment{}
	b.sealing.L = &b.mutex
	return b
}

// getActiveSize requires the mutex.
func (b *writeBuffer) getActiveSize() int {
	s := b.active
	return max(len(s.data)+changeOverhead*len(s.changes), len(s.rangeDeletions)*b.flushSize/maxRangeDeletionCount)
}

// commit makes a batch visible. It reports once for each segment that the caller must start a flush.
func (b *writeBuffer) commit(batch *recordBatch) (needsFlush, isStalled bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if size := len(b.active.data) + len(batch.data); size > b.flushSize/64 && cap(b.active.data) < b.stallSize {
		// Growing in steps would copy the segment many times while readers wait.
		b.active.data = append(make([]byte, 0, b.stallSize), b.active.data...)
	}
	b.active.appendChanges(&batch.changeLog)
	b.active.updateIndex()
	for _, record := range batch.records {
		if record.PublishChange() {
			b.deferredRecords = append(b.deferredRecords, record)
		}
	}
	size := b.getActiveSize()
	needsFlush = size >= b.flushSize && !b.isFlushRequested
	b.isFlushRequested = size >= b.flushSize
	if needsFlush {
		b.isFull.Store(true)
	}
	return needsFlush, size >= b.stallSize
}

// waitForRoom returns once the active segment is below stallSize, or no flush is outstanding that would replace it.
func (b *writeBuffer) waitForRoom() {
	b.reportStall()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for b.isFlushRequested && b.getActiveSize() >= b.stallSize {
		b.sealing.Wait()
	}
}

// storeDeferredRecords requires the mutex for writing. Afterwards the end of active is the end of a batch.
func (b *writeBuffer) storeDeferredRecords() {
	for _, record := range b.deferredRecords {
		b.active.addRecord(record)
	}
	b.active.updateIndex()
	clear(b.deferredRecords)
	b.deferredRecords = b.deferredRecords[:0]
}

// markSequence passes the current sequence to mark. No segment is sealed during the call.
func (b *writeBuffer) markSequence(mark func(current sequence)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.storeDeferredRecords()
	mark(b.active.getEnd())
}

// getActiveChanges returns the changes of the active segment, which are valid until it is sealed, and its start.
func (b *writeBuffer) getActiveChanges() (changeLog, sequence) {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	return b.active.changeLog, b.active.start
}

// sealSegment starts a flush, which releaseSegment must end before the next. It returns nil if the buffer is empty, or
// if onlyIfFull is set and the segment that commit reported has been sealed already.
func (b *writeBuffer) sealSegment(onlyIfFull bool) *segment {
	allocated := b.allocateNextData()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if onlyIfFull && !b.isFlushRequested {
		return nil
	}
	b.storeDeferredRecords()
	if len(b.active.changes) == 0 {
		return nil
	}
	next := &segment{start: b.active.getEnd()}
	if b.flushed.scanCount.Load() == 0 {
		next.ChangeList = b.flushed.ChangeList
		next.Reset()
	}
	if allocated != nil {
		next.data = allocated
	}
	b.isFull.Store(false)
	b.active, b.sealed, b.flushed, b.isFlushRequested = next, b.active, &segment{}, false
	b.sealing.Broadcast()
	return b.sealed
}

// allocateNextData returns the memory of the next segment, or nil if flushed can supply it or the load is too low to
// need it. Clearing that much memory can take 500 ms, so commit must not do it under the mutex.
func (b *writeBuffer) allocateNextData() []byte {
	b.mutex.RLock()
	isNeeded := len(b.active.data) > b.flushSize/64
	isReusable := b.flushed.scanCount.Load() == 0 && cap(b.flushed.data) >= b.stallSize
	b.mutex.RUnlock()
	if isReusable || !isNeeded {
		return nil
	}
	return make([]byte, 0, b.stallSize)
}

// releaseSegment ends a flush.
func (b *writeBuffer) releaseSegment() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.sealed, b.flushed = &segment{}, b.sealed
}

// forgetFlushedSegment must precede a change of the tables that bypasses the buffer.
func (b *writeBuffer) forgetFlushedSegment() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.flushed = &segment{}
}

// get is Reader.Get at a sequence, for a key that the buffer changes.
func (b *writeBuffer) get(at sequence, key, buffer []byte, maxSize int) (result []byte, found, isChanged bool) {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	for _, s := range [...]*segment{b.active, b.sealed, b.flushed} {
		if value, found, isChanged := s.findInHead(key, s.countChangesAt(at)); isChanged {
			return append(buffer, value[:min(len(value), maxSize)]...), found, true
		}
	}
	return buffer, false, false
}

// markPossibleKeys sets isPossible[i] if the buffer may hold a value of keys[i]. It takes up to prefetchCount keys.
func (b *writeBuffer) markPossibleKeys(keys [][]byte, isPossible []bool) {
	hashes := make([]uint32, 0, prefetchCount)
	for _, key := range keys {
		hashes = append(hashes, hashKey(key))
	}
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	for _, s := range [...]*segment{b.active, b.sealed} {
		if len(s.changes) > 0 {
			s.lastByKey.markPresentHashes(hashes, isPossible)
		}
	}
}
