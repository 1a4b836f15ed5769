package kv

import (
	"bytes"
	"encoding/binary"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// Expiry lists history records of one shard that no snapshot from an epoch on needs. Finding them is separate from
// deleting them, so that the goroutine that applies the shard's writes waits for no disk read.
type Expiry struct {
	shard base.ShardID
	// applied and replacementCount are those of the shard before the search.
	applied          raft.ImageMeta
	replacementCount uint32
	// keys cover the kindChanges records below before, which is at most the requested epoch, and their undo records.
	keys              [][]byte
	before, requested base.Epoch
}

// GetShard returns the shard whose records are listed.
func (e *Expiry) GetShard() base.ShardID { return e.shard }

// GetKeyCount returns the number of records to delete.
func (e *Expiry) GetKeyCount() int { return len(e.keys) }

// IsComplete reports whether no expired record remains after Batch.ExpireHistory.
func (e *Expiry) IsComplete() bool { return e.before == e.requested }

// FindExpiredHistory lists about maxKeyCount records that no snapshot from epoch on needs. It is safe on any goroutine.
func (s *Store) FindExpiredHistory(shard base.ShardID, epoch base.Epoch, maxKeyCount int) (Expiry, error) {
	record := s.getCommitted(shard)
	expiry := Expiry{
		shard: shard, applied: record.Applied, replacementCount: record.replacementCount, before: epoch, requested: epoch,
	}
	start := appendChangesPrefix(nil, shard, record.keyspace, record.expiredBefore)
	end := appendChangesPrefix(nil, shard, record.keyspace, epoch)
	err := scanRange(s.engine, start, end, func(key, changes []byte) (bool, error) {
		if len(key) != changesKeySize {
			return false, makeRecordError(key)
		}
		if len(expiry.keys) >= maxKeyCount {
			expiry.before = base.Epoch(binary.BigEndian.Uint64(key[keyspacePrefixSize:]))
			return false, nil
		}
		expiry.keys = append(expiry.keys, bytes.Clone(key))
		return true, visitChanges(changes, func(c change) {
			if c.hasUndo {
				expiry.keys = append(expiry.keys, appendUndoKey(nil, shard, record.keyspace, c.key, c.epoch))
			}
		})
	})
	return expiry, s.damage.observeError(shard, err)
}

// ExpireHistory deletes the records of expiry. It does nothing if the shard has been replaced or deleted meanwhile.
func (b *Batch) ExpireHistory(expiry *Expiry) {
	handle := b.store.getHandle(expiry.shard)
	if !handle.exists || handle.replacementCount != expiry.replacementCount {
		return
	}
	b.markChanged(handle)
	for _, key := range expiry.keys {
		b.writes.Delete(key)
	}
	for len(handle.recentChanges) > 0 {
		reader := codec.MakeReader(handle.recentChanges)
		oldest := readChange(&reader)
		if oldest.epoch >= expiry.before {
			break
		}
		if oldest.hasUndo {
			b.key = appendUndoKey(b.key[:0], handle.Shard, handle.keyspace, oldest.key, oldest.epoch)
			b.writes.Delete(b.key)
		}
		handle.recentChanges = reader.ReadFixed(reader.GetRemaining())
	}
	if len(handle.recentChanges) == 0 {
		handle.recentChanges = nil
	}
	handle.HistoryStart = max(handle.HistoryStart, expiry.requested)
	expiredBefore := expiry.before
	if handle.Applied.Index != expiry.applied.Index {
		// A replica that lags may have added expired records since the search.
		expiredBefore = min(expiredBefore, expiry.applied.Epoch)
	}
	handle.expiredBefore = max(handle.expiredBefore, expiredBefore)
}
