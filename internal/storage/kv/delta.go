package kv

import (
	"bytes"
	"fmt"

	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/storage/delta"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// ReadDelta answers request for the chunk at cursor, whose size is chunkSize. next is nil for the last chunk.
func (s *Image) ReadDelta(cursor []byte, request *delta.Request) (answer, next []byte, chunkSize int, err error) {
	data, next, _, err := s.ReadChunk(cursor, delta.ChunkSize)
	if err != nil {
		return nil, nil, 0, err
	}
	decoded, err := decodeChunk(data)
	if err != nil { // ReadChunk does not validate the stored records.
		return nil, nil, 0, s.damage.observeError(s.record.Shard, fmt.Errorf("%w: %w", ErrCorrupt, err))
	}
	classified := decoded.classifyRecords()
	classified.Prefix, classified.Checksum = s.beginChunk(cursor), data[len(data)-wordSize:]
	answer = classified.AnswerRequest(request)
	return answer, next, len(data), nil
}

// classifyRecords divides the records by their form in a summary. References are the recent undo records of older
// values. The basis probably has each as the current value of its key, so an update transfers one value and not two.
func (c *chunk) classifyRecords() (result delta.Chunk) {
	for _, record := range c.records {
		switch {
		case !c.header.isRecent(&record):
			result.Older = append(result.Older, record)
		case record.Kind == schema.KindUndo && !c.header.isRecentValue(record.Value):
			result.References = append(result.References, record)
		default:
			result.Literals = append(result.Literals, record)
		}
	}
	return result
}

// isRecent estimates whether a valid record was written after the last forced recovery. Both sides apply it with the
// same header, so an error costs bytes and nothing else.
func (h *imageHeader) isRecent(record *schema.ChunkRecord) bool {
	switch record.Kind {
	case schema.KindData:
		return h.isRecentValue(record.Value)
	case schema.KindRequest:
		request, _ := decodeRequestRecord(record.Value)
		return request.epoch > h.history.RecoveredEpoch
	case schema.KindUndo:
		// RecoveredEpoch itself counts, because it lasts until the first snapshot round after the recovery.
		return record.GetHistoryEpoch() >= h.history.RecoveredEpoch
	case schema.KindInternal:
		return true
	default:
		return record.GetHistoryEpoch() > h.history.RecoveredEpoch
	}
}

// isExpired takes a valid record.
func (h *imageHeader) isExpired(record *schema.ChunkRecord) bool {
	if record.Kind == schema.KindFeed {
		return h.history.Feed.IsExpired(record.GetHistoryEpoch())
	}
	return record.GetHistoryEpoch() < h.history.expiredBefore
}

func (h *imageHeader) isRecentValue(stored []byte) bool {
	value, _ := schema.DecodeValue(nil, stored)
	return value.Epoch > h.history.RecoveredEpoch
}

// deltaBasis implements delta.Basis.
type deltaBasis struct{ *Image }

// MakeDeltaBasis returns nil for a nil image.
func MakeDeltaBasis(image *Image) delta.Basis {
	if image == nil {
		return nil
	}
	return deltaBasis{image}
}

func (s deltaBasis) ReadRecord(kind schema.Kind, key []byte) ([]byte, bool) {
	value, found, err := s.view.Get(append(schema.AppendKeyspacePrefix(nil, kind, s.record.Shard, s.record.keyspace), key...), nil)
	return value, found && err == nil
}

// ListCandidates returns the records in the range of a chunk that are neither recent nor expired in its image.
func (s deltaBasis) ListCandidates(prefix, next []byte) (candidates []schema.ChunkRecord) {
	reader := codec.MakeReader(prefix)
	version, header, cursor := reader.ReadUint8(), readImageHeader(&reader), reader.ReadBytes()
	if reader.Finish() != nil || version != FormatVersion {
		return nil // The Installer rejects the chunk.
	}
	size := 0
	// Damage ends the scan. The sender supplies the records that follow it.
	_ = s.scanRecords(schema.KeyspaceKinds[:], cursor, func(kind schema.Kind, key, value []byte) bool {
		record := schema.ChunkRecord{Kind: kind, Key: key, Value: value}
		if len(next) > 0 && schema.CompareChunkRecords(record, schema.ChunkRecord{Kind: schema.Kind(next[0]), Key: next[1:]}) >= 0 {
			return false
		}
		isLive := header.isValidRecord(&record) && !header.isExpired(&record)
		if isLive && !header.isRecent(&record) {
			candidates = append(candidates, schema.ChunkRecord{Kind: kind, Key: bytes.Clone(key), Value: bytes.Clone(value)})
			size += len(key) + len(value)
		}
		return size < maxBasisSize
	})
	return candidates
}

// maxBasisSize bounds the records of the basis that are compared with one chunk. The basis has more in the chunk's
// range only if most of them have been deleted since.
const maxBasisSize = 4 * delta.ChunkSize
