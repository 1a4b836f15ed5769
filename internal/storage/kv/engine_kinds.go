package kv

import (
	"encoding/binary"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/feedlog"
	"github.com/puvela/twinkv/internal/storage/schema"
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
		{Prefix: byte(schema.KindArchive), Separation: engine.SeparateTemporary, MergeWidth: dataMergeWidth},
		{Prefix: byte(schema.KindChanges), IsCompressed: true, MergeWidth: otherMergeWidth, MakeExpiryTest: makeHistoryExpiryTest},
		{
			Prefix: byte(schema.KindData), Separation: engine.SeparateLasting, HasFilter: true, SummaryOffset: schema.KeyspacePrefixSize,
			MergeWidth: dataMergeWidth,
		},
		{Prefix: byte(schema.KindExpiry), MergeWidth: otherMergeWidth},
		{
			Prefix: byte(schema.KindFeed), Separation: engine.SeparateLasting, MergeWidth: otherMergeWidth,
			MakeExpiryTest: makeHistoryExpiryTest, HasLongExpiry: true,
		},
		{Prefix: byte(schema.KindInstall), MergeWidth: dataMergeWidth},
		{
			Prefix: byte(schema.KindLate), Separation: engine.SeparateLasting, HasFilter: true, MergeWidth: dataMergeWidth,
			MakeExpiryTest: makeHistoryExpiryTest, GetLifetime: getUndoLifetime,
		},
		{Prefix: byte(schema.KindMetadata), MergeWidth: dataMergeWidth},
		{Prefix: byte(schema.KindNoEffect), HasFilter: true, MergeWidth: otherMergeWidth},
		{Prefix: byte(schema.KindInstalledPart), Separation: engine.SeparateTemporary, MergeWidth: dataMergeWidth},
		{Prefix: byte(schema.KindRequest), HasFilter: true, MergeWidth: otherMergeWidth, GetLifetime: getRequestLifetime},
		{Prefix: byte(schema.KindShard), HasFilter: true, IsDeferred: true, IsCompressed: true, MergeWidth: otherMergeWidth},
		{
			Prefix: byte(schema.KindCommit), Separation: engine.SeparateLasting, IsCompressed: true, MergeWidth: otherMergeWidth,
			MakeExpiryTest: makeHistoryExpiryTest,
		},
		{
			Prefix: byte(schema.KindUndo), Separation: engine.SeparateLasting, MergeWidth: dataMergeWidth, MakeExpiryTest: makeHistoryExpiryTest,
			GetLifetime: getUndoLifetime,
		},
		{Prefix: byte(schema.KindInternal), Separation: engine.SeparateTemporary, HasFilter: true, MergeWidth: dataMergeWidth},
		{Prefix: byte(schema.KindRemoved), Separation: engine.SeparateLasting, MergeWidth: otherMergeWidth},
	}
}

// getUndoLifetime implements engine.Kind.GetLifetime. A schema.KindUndo key is written twice only in the epoch of an undo command.
// Its first value then equals the second, or belongs to no snapshot that can still be read. A schema.KindLate record only gains writes.
func getUndoLifetime(key []byte, record engine.Record) engine.Lifetime {
	replaced, err := schema.DecodeHeader(key, record)
	if err != nil || len(key) < schema.EpochSize {
		return engine.UnknownLifetime
	}
	return engine.Lifetime{After: replaced.Epoch, Last: base.Epoch(binary.BigEndian.Uint64(key[len(key)-schema.EpochSize:]))}
}

// getRequestLifetime implements engine.Kind.GetLifetime for a scan of the request IDs from an epoch on. Runs are in the order of
// their flushes, so such a scan skips those that ended before that epoch. A record of a period replaces one with a higher epoch
// only after an undo or a salvage has deleted that, and both raise HistoryStart above it.
func getRequestLifetime(key []byte, record engine.Record) engine.Lifetime {
	if len(key) < schema.KeyspacePrefixSize+schema.PeriodSize || isReapplicationRecord(key[schema.KeyspacePrefixSize:]) {
		return engine.UnknownLifetime
	}
	epoch, isValid := decodeRequestEpoch(record.GetHead())
	if !isValid {
		return engine.UnknownLifetime
	}
	return engine.Lifetime{Last: epoch}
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

// SetStoredRecord writes an encoded record. It tells writes which part of a user's value is the body.
func SetStoredRecord(writes engine.Writer, key, value []byte) {
	var body []byte
	switch schema.Kind(key[0]) {
	case schema.KindArchive, schema.KindInternal:
		body = value
	case schema.KindData, schema.KindLate, schema.KindUndo, schema.KindRemoved:
		decoded, _ := schema.DecodeValue(key, value) // A malformed value has no body.
		body = decoded.Body
	case schema.KindFeed:
		body, _ = feedlog.FindWrittenValue(key[schema.KeyspacePrefixSize:], value)
	}
	writes.Set(key, value[:len(value)-len(body)], body)
}
