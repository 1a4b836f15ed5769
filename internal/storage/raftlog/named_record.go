package raftlog

import (
	"maps"
	"slices"
)

// A named record is a small value that belongs to the node and not to a shard. The last one with a key is valid.

// SaveRecord logs a named record and calls done, if it is not nil, once the record is durable.
func (w *Writer[Waiter]) SaveRecord(key string, value []byte, done func()) {
	w.latestRecords[key] = value
	b := w.getOpenBatch()
	b.payload = appendNamedRecord(b.payload, key, value)
	w.CallAfterSync(func() {
		w.durableRecords[key] = value
		if done != nil {
			done()
		}
	})
}

// SaveRecordBlocking writes a named record on the calling thread, ahead of all waiting batches. It is for the start
// of a process.
func (w *Writer[Waiter]) SaveRecordBlocking(key string, value []byte) error {
	if err := w.AppendBlocking(appendNamedRecord([]byte{initialVersion}, key, value)); err != nil {
		return err
	}
	w.latestRecords[key], w.durableRecords[key] = value, value
	return nil
}

// LoadRecord returns the durable value of a named record, or nil.
func (w *Writer[Waiter]) LoadRecord(key string) []byte { return w.durableRecords[key] }

// GetLatestRecord returns the last saved value of a named record, which may not be durable yet, or nil.
func (w *Writer[Waiter]) GetLatestRecord(key string) []byte { return w.latestRecords[key] }

// RewriteRecords logs every named record again, so that a checkpoint can release the earlier batches.
func (w *Writer[Waiter]) RewriteRecords() {
	b := w.getOpenBatch()
	for _, key := range slices.Sorted(maps.Keys(w.latestRecords)) {
		b.payload = appendNamedRecord(b.payload, key, w.latestRecords[key])
	}
}
