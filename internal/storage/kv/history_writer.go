package kv

import "bytes"

// maxBatchedUndoSize is the size of a Batch from which kindUndo records are committed ahead of it. A command of 100 KiB
// can replace 10 GiB of values, whose copies fit neither in memory nor in one batch of the engine.
const maxBatchedUndoSize = 8 << 20

// storeUndoRecord copies stored, the current value of userKey, to the history. b.key must be the engine key of stored.
//
// A record that is committed ahead of its command equals the committed value of userKey, so it changes no snapshot.
// After a crash, the command is applied again, and overwrites or deletes the record.
func (b *Batch) storeUndoRecord(handle *shardHandle, userKey, stored []byte) error {
	canCommitAhead := b.writes.GetSize() > maxBatchedUndoSize && !b.hasChange(b.key)
	b.key = appendUndoKey(b.key[:0], handle.Shard, handle.keyspace, userKey, b.epoch)
	if !canCommitAhead || b.hasChange(b.key) { // An earlier deletion in b.writes must not follow the record.
		b.writes.Set(b.key, stored, nil)
		return nil
	}
	b.undoWrites.Set(b.key, stored, nil)
	return b.undoWrites.Commit()
}

// omitLowerBody returns the undo record for stored, which has the engine key b.key and decodes to value. An overlay keeps
// its records in memory, so it omits a body that RemovalReader can take from the lower engine.
func (b *Batch) omitLowerBody(stored []byte, value storedValue) []byte {
	if b.store.lower == nil {
		return stored
	}
	header := stored[:len(stored)-len(value.body)]
	if lowerHeader, _, err := b.store.lower.Get(b.key, nil, len(header)); err == nil && bytes.Equal(lowerHeader, header) {
		return header
	}
	return stored
}

// deleteUndoRecord replaces storeUndoRecord in an epoch that has expired. No change lists the record that
// storeUndoRecord may have committed before a crash, so ExpireHistory would never delete it.
func (b *Batch) deleteUndoRecord(handle *shardHandle, userKey []byte) {
	b.key = appendUndoKey(b.key[:0], handle.Shard, handle.keyspace, userKey, b.epoch)
	b.writes.Delete(b.key)
}

func (b *Batch) hasChange(key []byte) bool {
	_, isChanged := b.writes.FindChange(key)
	return isChanged
}
