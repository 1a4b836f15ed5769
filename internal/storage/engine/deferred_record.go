package engine

import (
	"math"
	"slices"
)

// sealedRecordStepCount is the number of deferred records that a flush stores while it holds the write buffer's mutex.
const sealedRecordStepCount = 128

// DeferredRecord is a key that most batches change, and whose value its owner keeps in memory. The Engine asks for
// that value only when a flush, OpenView or a scan needs it. Engine.Get may return an earlier one.
//
// The Engine does not overlap calls of these methods for one record. They must not use the Engine.
type DeferredRecord interface {
	// PublishChange makes the value that the committing batch has produced the current one.
	PublishChange()
	// AppendChange appends the key and then the current value to buffer. An empty value deletes the key.
	AppendChange(buffer []byte) (result []byte, keySize int)
	getDeferredState() *DeferredState
}

// DeferredState is embedded in each DeferredRecord. The mutex of the write buffer guards it.
type DeferredState struct {
	// segmentID is that of the segment that has yet to receive the current value, or zero.
	segmentID FlushID
}

func (s *DeferredState) getDeferredState() *DeferredState { return s }

// publishRecord requires the mutex for writing.
func (b *writeBuffer) publishRecord(record DeferredRecord) {
	if state := record.getDeferredState(); state.segmentID != b.active.id {
		b.storeRecord(b.sealed, record) // That segment must end with the value that it was sealed with.
		state.segmentID, b.active.deferredRecords = b.active.id, append(b.active.deferredRecords, record)
	}
	record.PublishChange()
}

// storeRecord appends the current value of record to target, if target lacks it. It requires the mutex for writing.
func (b *writeBuffer) storeRecord(target *segment, record DeferredRecord) {
	state := record.getDeferredState()
	if state.segmentID == 0 || state.segmentID != target.id {
		return
	}
	var keySize int
	b.deferredChange, keySize = record.AppendChange(b.deferredChange[:0])
	if key, value := b.deferredChange[:keySize], b.deferredChange[keySize:]; len(value) > 0 {
		target.setInline(key, value, nil)
	} else {
		target.Delete(key)
	}
	state.segmentID = 0
}

// storeRecords stores up to maxCount deferred records of target. It requires the mutex for writing.
func (b *writeBuffer) storeRecords(target *segment, maxCount int) {
	start := max(len(target.deferredRecords)-maxCount, 0)
	for _, record := range target.deferredRecords[start:] {
		b.storeRecord(target, record)
	}
	target.deferredRecords = slices.Delete(target.deferredRecords, start, len(target.deferredRecords))
	target.updateIndex()
}

// storeDeferredRecords requires the mutex for writing. Afterwards the end of each segment is the end of a batch.
func (b *writeBuffer) storeDeferredRecords() {
	b.storeRecords(b.sealed, math.MaxInt)
	b.storeRecords(b.active, math.MaxInt)
	b.indexSegments()
}

// completeSealedSegment stores the deferred records of that segment, a few at a time. Storing those of 20,000 shards at
// once would block all reads and commits for over 10 ms. Afterwards the segment no longer changes.
func (j *job) completeSealedSegment() (err error) {
	b := j.database.buffer
	for hasMore := true; hasMore && err == nil; {
		b.mutex.Lock()
		size := b.sealed.GetSize()
		b.storeRecords(b.sealed, sealedRecordStepCount)
		size, hasMore = b.sealed.GetSize()-size, len(b.sealed.deferredRecords) > 0
		b.mutex.Unlock()
		err = j.addCost(size)
	}
	return err
}
