package kv

import (
	"encoding/binary"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/engine"
)

const (
	// dataMergeWidth applies to the kinds that reads and conditions search. The others are mostly written and then
	// dropped, so they are merged less often.
	dataMergeWidth  = 8
	otherMergeWidth = 16
)

// ListEngineKinds returns the engine.Options.Kinds of a Store's engine.
func ListEngineKinds() []engine.Kind {
	return []engine.Kind{
		{Prefix: byte(kindArchive), Separation: engine.SeparateTemporary, MergeWidth: dataMergeWidth},
		{Prefix: byte(kindChanges), IsCompressed: true, MergeWidth: otherMergeWidth, MakeExpiryTest: makeHistoryExpiryTest},
		{
			Prefix: byte(kindData), Separation: engine.SeparateLasting, HasFilter: true, SummaryOffset: keyspacePrefixSize,
			MergeWidth: dataMergeWidth,
		},
		{Prefix: byte(kindExpiry), MergeWidth: otherMergeWidth},
		{Prefix: byte(kindInstall), MergeWidth: dataMergeWidth},
		{Prefix: byte(kindMetadata), MergeWidth: dataMergeWidth},
		{Prefix: byte(kindNoEffect), HasFilter: true, MergeWidth: otherMergeWidth},
		{Prefix: byte(kindInstalledPart), Separation: engine.SeparateTemporary, MergeWidth: dataMergeWidth},
		{Prefix: byte(kindRequest), HasFilter: true, MergeWidth: otherMergeWidth},
		{Prefix: byte(kindShard), HasFilter: true, IsDeferred: true, IsCompressed: true, MergeWidth: otherMergeWidth},
		{
			Prefix: byte(kindUndo), Separation: engine.SeparateLasting, MergeWidth: dataMergeWidth, MakeExpiryTest: makeHistoryExpiryTest,
			GetLifetime: getUndoLifetime,
		},
		{Prefix: byte(kindInternal), Separation: engine.SeparateTemporary, HasFilter: true, MergeWidth: dataMergeWidth},
		{Prefix: byte(kindRemoved), Separation: engine.SeparateLasting, MergeWidth: otherMergeWidth},
	}
}

// getUndoLifetime implements engine.Kind.GetLifetime. A kindUndo key is written twice only in the epoch of an undo command.
// Its first value then equals the second, or belongs to no snapshot that can still be read.
func getUndoLifetime(key []byte, record engine.Record) engine.Lifetime {
	replaced, err := decodeHeader(key, record)
	if err != nil || len(key) < epochSize {
		return engine.UnknownLifetime
	}
	return engine.Lifetime{After: replaced.epoch, Last: base.Epoch(binary.BigEndian.Uint64(key[len(key)-epochSize:]))}
}

// makeHistoryExpiryTest accepts the history records that the durable record of their shard has expired.
func makeHistoryExpiryTest(durable engine.Reader) func(key []byte) bool {
	var record *shardRecord
	return func(key []byte) bool {
		if shard := base.ShardID(binary.BigEndian.Uint32(key[1:])); record == nil || record.Shard != shard {
			loaded, _ := loadShardRecord(durable, shard) // The zero record expires nothing.
			record, loaded.Shard = &loaded, shard
		}
		return record.isExpired(key)
	}
}

// storedItem is a key with its encoded value.
type storedItem struct{ Key, Value []byte }

// SetStoredRecord writes an encoded record. It tells writes which part of a user's value is the body.
func SetStoredRecord(writes engine.Writer, key, value []byte) {
	var body []byte
	switch keyKind(key[0]) {
	case kindArchive, kindInternal:
		body = value
	case kindData, kindUndo, kindRemoved:
		decoded, _ := decodeValue(key, value) // A malformed value has no body.
		body = decoded.body
	}
	writes.Set(key, value[:len(value)-len(body)], body)
}
