package kv

import (
	"encoding/binary"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// ExpireHistory gives up the snapshots below epoch. It deletes no record: the engine's merges drop those that isExpired accepts.
func (b *Batch) ExpireHistory(shard base.ShardID, epoch base.Epoch) {
	handle := b.store.getHandle(shard)
	if !handle.exists {
		return
	}
	b.markChanged(handle)
	for len(handle.recentChanges) > 0 {
		reader := codec.MakeReader(handle.recentChanges)
		if readChange(&reader).epoch >= epoch {
			break
		}
		handle.recentChanges = reader.ReadFixed(reader.GetRemaining())
	}
	if len(handle.recentChanges) == 0 {
		handle.recentChanges = nil
	}
	if epoch > handle.undoneTo {
		handle.preUndoStart = 0
	} else if handle.preUndoStart != 0 {
		handle.preUndoStart = max(handle.preUndoStart, epoch)
	}
	handle.HistoryStart, handle.expiredBefore = max(handle.HistoryStart, epoch), max(handle.expiredBefore, epoch)
}

// isExpired reports whether key, an engine key of the shard, is that of a history record that no readable snapshot needs.
func (r *shardRecord) isExpired(key []byte) bool {
	if len(key) < schema.KeyspacePrefixSize+schema.EpochSize || schema.KeyspaceID(key[schema.ShardPrefixSize]) != r.keyspace {
		return false // A staged image has its own HistoryStart.
	}
	switch schema.Kind(key[0]) {
	case schema.KindChanges, schema.KindCommit:
		return base.Epoch(binary.BigEndian.Uint64(key[schema.KeyspacePrefixSize:])) < r.getOldestEpoch()
	case schema.KindFeed:
		return r.Feed.IsExpired(base.Epoch(binary.BigEndian.Uint64(key[schema.KeyspacePrefixSize:])))
	case schema.KindUndo, schema.KindLate:
		return base.Epoch(binary.BigEndian.Uint64(key[len(key)-schema.EpochSize:])) < r.getOldestEpoch()
	default:
		return false
	}
}
