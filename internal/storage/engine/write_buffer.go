package engine

import (
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// changeOverhead is the memory that a change needs besides its key and record.
	changeOverhead = 64
	// maxOverflowSize bounds what a full segment accepts until a flush seals it.
	maxOverflowSize = 32 << 20
	// maxRangeDeletionCount of one Kind fill a segment, because a lookup searches them linearly.
	maxRangeDeletionCount = 8192
)

// FlushID numbers the segments of the write buffer from 1, in the order in which they become durable.
type FlushID uint64

// segment is a part of the writeBuffer that is flushed as a whole. All its changes are indexed.
type segment struct {
	ChangeList
	id    FlushID
	order [kindSlotCount]sortedRuns
	// deferredRecords lists at least those whose value the segment has yet to receive.
	deferredRecords []DeferredRecord
	// lists is dropped at the end of the flush. A layer keeps it longer.
	lists bufferedLists
	// readerCount is the number of states that refer to the segment, whose memory is not reused meanwhile.
	readerCount atomic.Int32
}

// writeBuffer holds the committed changes that are not in runs yet. A change is appended, and entered in a hash table.
// Sorting waits for the flush, or for a scan (journal/design/write-buffer.md). It is safe for concurrent use.
type writeBuffer struct {
	// The active segment needs a flush at flushSize. At stallSize, a commit waits until it is sealed.
	flushSize, stallSize int
	// activeSize is positive while active or deferredRecords have a change. It is for readers without the mutex.
	activeSize atomic.Int64
	// sealedSize is the sum of activeSize over all calls of sealSegment.
	sealedSize atomic.Int64

	mutex sync.RWMutex // Guards the fields below.
	// active receives the changes. sealed precedes it, and is empty unless a flush is running.
	active, sealed *segment
	// flushed precedes sealed. Until the next segment needs its memory, it saves reading recent values from the log.
	flushed *segment
	// version has all changes up to and including those of flushed.
	version *version
	// emptyRanges have no key in the current state. hasNewEmptyRange is set if a scan has added one in this version.
	emptyRanges      RangeSet
	hasNewEmptyRange bool
	// deferredChange is scratch space.
	deferredChange []byte
	// isGrowing is set during growActiveSegment.
	isGrowing bool
}

func newWriteBuffer(flushSize int) *writeBuffer {
	return &writeBuffer{
		flushSize: flushSize, stallSize: flushSize + min(2*flushSize, maxOverflowSize),
		active: &segment{id: 1}, sealed: &segment{}, flushed: &segment{},
	}
}

func (b *writeBuffer) getFillRatio() float64 {
	return float64(b.activeSize.Load()) / float64(b.flushSize)
}

// getTotalSize returns about the size of all segments so far.
func (b *writeBuffer) getTotalSize() int64 { return b.sealedSize.Load() + b.activeSize.Load() }

func (b *writeBuffer) isOverflowing() bool { return b.activeSize.Load() >= int64(b.stallSize) }

// commitBatch makes the changes of committed visible.
func (b *writeBuffer) commitBatch(committed *batch) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if size := len(b.active.data) + len(committed.data); size > b.flushSize/64 && cap(b.active.data) < b.stallSize && !b.isGrowing {
		b.growActiveSegment(committed.beforeWait)
	}
	active := b.active
	active.appendChanges(&committed.changeLog, committed.changes)
	for id, bodies := range committed.lists {
		active.lists = active.lists.addList(id, bodies)
	}
	b.shortenEmptyRanges(len(active.changes) - len(committed.changes))
	for _, record := range committed.deferred {
		b.publishRecord(record)
	}
	b.indexSegments()
}

// growActiveSegment gives that segment its final capacity, because growing in steps would copy it many times while
// readers wait. It requires the mutex for writing, and releases it during the allocation.
func (b *writeBuffer) growActiveSegment(beforeWait WaitHook) {
	b.isGrowing = true
	b.mutex.Unlock()
	beforeWait.Call()
	data := b.makeData()
	b.mutex.Lock()
	b.isGrowing = false
	if cap(b.active.data) < b.stallSize {
		b.active.data = append(data, b.active.data...)
	}
}

// makeData leaves room for the batch that crosses stallSize, and for the deferred records.
func (b *writeBuffer) makeData() []byte { return make([]byte, 0, b.stallSize+b.flushSize/16) }

// indexSegments requires the mutex for writing.
func (b *writeBuffer) indexSegments() {
	b.sealed.updateIndex()
	b.active.updateIndex()
	size := len(b.active.data) + changeOverhead*(len(b.active.changes)+len(b.active.deferredRecords))
	for index := range b.active.rangeDeletions {
		size = max(size, len(b.active.rangeDeletions[index])*b.flushSize/maxRangeDeletionCount)
	}
	b.activeSize.Store(int64(size))
}

// getLastID returns the ID of the newest segment that has or had a change.
func (b *writeBuffer) getLastID() FlushID {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	if b.activeSize.Load() == 0 {
		return b.active.id - 1
	}
	return b.active.id
}

// sealSegment starts a flush, which publishVersion must end before the next. completeSealedSegment must follow.
func (b *writeBuffer) sealSegment() *segment {
	next := b.prepareSegment()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	next.id = b.active.id + 1
	b.active, b.sealed = next, b.active
	b.sealedSize.Add(b.activeSize.Swap(0))
	return b.sealed
}

// prepareSegment returns an empty segment, with the memory of flushed if nothing reads that. Clearing new memory can
// take 500 ms, so it does not hold the mutex meanwhile.
func (b *writeBuffer) prepareSegment() *segment {
	b.mutex.Lock()
	previous, isBusy, changeCount := b.flushed, len(b.active.data) > b.flushSize/64, len(b.active.changes)
	b.flushed = &segment{}
	b.mutex.Unlock()
	next := &segment{}
	if previous.readerCount.Load() == 0 {
		next.ChangeList = previous.ChangeList
		next.Reset()
	}
	if isBusy && cap(next.data) < b.stallSize {
		next.data, next.changes = b.makeData(), slices.Grow(next.changes, changeCount*5/4)
		next.lastByKey.reserve(changeCount)
	}
	return next
}

// publishVersion makes next the current version, and returns the previous one. includesSealed ends a flush.
func (b *writeBuffer) publishVersion(next *version, includesSealed bool) (previous *version) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.hasNewEmptyRange {
		b.emptyRanges = nil
	}
	previous, b.version, b.hasNewEmptyRange = b.version, next, false
	if includesSealed {
		b.sealed.lists = nil
		b.sealed, b.flushed = &segment{}, b.sealed
	}
	return previous
}

// acquireVersion returns the current version, which the caller must release.
func (b *writeBuffer) acquireVersion() *version {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	return b.version.addReader()
}

// findRecord appends the record of key to buffer if the write buffer changes key. If it does not, or if the body is
// separated, it also returns the version that has the rest, which the caller must release.
func (b *writeBuffer) findRecord(key, buffer []byte, usesFlushed bool) (result []byte, isChanged bool, rest *version) {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	for _, s := range [...]*segment{b.active, b.sealed, b.flushed} {
		if s == b.flushed && !usesFlushed {
			break
		}
		if record, isChanged := s.findInHead(key, len(s.changes)); isChanged {
			if record.isSeparated() {
				rest = b.version.addReader()
			}
			return append(buffer, record...), true, rest
		}
	}
	return buffer, false, b.version.addReader()
}

// markPossibleKeys sets isPossible[i] if the write buffer may hold a value of keys[i]. It takes up to prefetchCount
// keys. The caller must release the result, which has all other values.
func (b *writeBuffer) markPossibleKeys(keys [][]byte, isPossible []bool) *version {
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
	return b.version.addReader()
}
