package kv

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
)

// undoEntries returns the keys and request IDs of a shard to the state that the entries below target produced.
// Repeating the command changes nothing. Earlier snapshots cannot be read afterwards.
//
// A replica without the history back to target fails with ErrCorrupt, and so gets the result from another replica.
func (b *Batch) undoEntries(handle *shardHandle, target base.Epoch) error {
	if handle.undoneTo == target {
		return nil
	}
	if err := b.Commit(); err != nil { // The scans see only committed changes.
		return err
	}
	b.markChanged(handle)
	// Everything is read before the first write, so that damage leaves the shard unchanged.
	var keys [][]byte
	var values []storedValue
	past := pastReader{b.store.engine, &handle.shardRecord, target}
	err := past.visitDifferences(base.MaxEpoch, nil, func(key []byte, value storedValue) bool {
		keys, values = append(keys, key), append(values, value)
		return true
	})
	if errors.Is(err, ErrHistoryExpired) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	requestKeys, requestErr := b.listRequestKeysFrom(handle, target)
	if err != nil || requestErr != nil {
		return errors.Join(err, requestErr)
	}
	for _, key := range requestKeys {
		b.writes.Delete(key)
	}
	for index, key := range keys {
		b.storeValue(handle, key, values[index])
	}
	handle.undoneTo, handle.HistoryStart = target, max(handle.HistoryStart, b.epoch+1)
	return nil
}

// listRequestKeysFrom returns the engine keys of the request IDs that were first applied in epoch or later.
func (b *Batch) listRequestKeysFrom(handle *shardHandle, epoch base.Epoch) (keys [][]byte, err error) {
	prefix := appendKeyspacePrefix(nil, kindRequest, handle.Shard, handle.keyspace)
	err = scanRange(b.store.engine, prefix, makePrefixEnd(prefix), func(key, value []byte) (bool, error) {
		record, err := decodeRequestRecord(value)
		if err != nil {
			return false, makeRecordError(key)
		}
		if record.epoch >= epoch {
			keys = append(keys, bytes.Clone(key))
		}
		return true, nil
	})
	return keys, err
}
