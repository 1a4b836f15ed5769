package schema

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// ChunkRecord is a record of an image chunk. Its key has no keyspace prefix.
type ChunkRecord struct {
	Kind       Kind
	Key, Value []byte
}

func AppendChunkRecord(buffer []byte, kind Kind, key, value []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(append(buffer, byte(kind)), key), value)
}

// ReadChunkRecords decodes records up to a zero byte. It does not validate them.
func ReadChunkRecords(reader *codec.Reader) (records []ChunkRecord) {
	for kind := reader.ReadUint8(); kind != 0; kind = reader.ReadUint8() {
		records = append(records, ChunkRecord{Kind: Kind(kind), Key: reader.ReadBytes(), Value: reader.ReadBytes()})
	}
	return records
}

// FinishChunk appends the part of a chunk that follows its records and their terminator.
func FinishChunk(chunk, next []byte) []byte {
	chunk = codec.AppendBytes(chunk, next)
	return codec.AppendUint64(chunk, xxhash.Sum64(chunk))
}

// GetHistoryEpoch returns the epoch by which a valid history record expires, and base.MaxEpoch for any other record.
func (r *ChunkRecord) GetHistoryEpoch() base.Epoch {
	switch r.Kind {
	case KindChanges, KindCommit, KindFeed:
		return base.Epoch(binary.BigEndian.Uint64(r.Key))
	case KindUndo, KindLate:
		return base.Epoch(binary.BigEndian.Uint64(r.Key[len(r.Key)-EpochSize:]))
	default:
		return base.MaxEpoch
	}
}

// CompareChunkRecords orders records as a chunk does.
func CompareChunkRecords(a, b ChunkRecord) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), bytes.Compare(a.Key, b.Key))
}
