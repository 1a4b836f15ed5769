package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/membudget"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/feedlog"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// Image is the state of one shard at one applied index: its keys, deduplication records and history. Its
// methods are safe on any goroutine. While it is open, the engine keeps the data that was overwritten.
//
// A chunk consists of FormatVersion, the image's header (appendHeader), the cursor of the chunk, the
// records (kind, key without the keyspace prefix, value), a zero byte, the next cursor, and an XXH64 of all
// that. A cursor is the kind and key of a record. It is empty at the start and at the end.
type Image struct {
	view          engine.ShardView
	record        shardRecord
	windowSeconds uint32
	estimatedSize int64
	damage        *damageSet
	memory        *membudget.Share
	progress      scanProgress
}

// OpenImage captures the committed state of shard. Damage fails only the reads of the Image.
func (s *Store) OpenImage(shard base.ShardID) (*Image, error) {
	record, err := s.findRecord(shard)
	if err != nil {
		return nil, err
	}
	image := &Image{record: record, windowSeconds: s.windowSeconds, damage: &s.damage}
	image.estimatedSize = s.estimateKeyspaceSize(shard, record.keyspace)
	image.view = s.engine.OpenView(shard)
	return image, nil
}

// ErrImageRevoked fails the reads of an Image after AllowRevocation, once the node needs the disk space that it retains.
var ErrImageRevoked = engine.ErrViewRevoked

// AllowRevocation must be called by a reader whose pace another process sets.
func (s *Image) AllowRevocation() { s.view.AllowRevocation() }

// GetMeta returns the Raft state at the image's index.
func (s *Image) GetMeta() raft.ImageMeta { return s.record.Applied }

// GetEstimatedSize returns the approximate size on disk, which omits data that is not flushed yet.
func (s *Image) GetEstimatedSize() int64 { return s.estimatedSize }

// Query reads the image as Store.Query reads the shard.
func (s *Image) Query(query *command.Query) (command.Page, error) {
	return s.QueryAt(base.MaxEpoch, query)
}

// IteratePages yields all items whose key has prefix, in order, in at least one page. It stops after an error.
func (s *Image) IteratePages(prefix []byte) iter.Seq2[[]command.Item, error] {
	return s.IteratePagesAt(base.MaxEpoch, prefix)
}

// IteratePagesAt is IteratePages for the state that QueryAt reads.
func (s *Image) IteratePagesAt(epoch base.Epoch, prefix []byte) iter.Seq2[[]command.Item, error] {
	return func(yield func([]command.Item, error) bool) {
		for query := (command.Query{Kind: command.QueryScan, Key: prefix}); ; {
			page, err := s.QueryAt(epoch, &query)
			if !yield(page.Items, err) || err != nil || !page.HasMore {
				return
			}
			query.After = page.Items[len(page.Items)-1].Key
		}
	}
}

// Close releases the image. No other call may be in progress.
func (s *Image) Close() error { return s.view.Close() }

// imageHeader identifies the image that a chunk belongs to.
type imageHeader struct {
	shard         base.ShardID
	id            raft.EntryID
	windowSeconds uint32
	clock         deduplicationClock
	extensions    extensions
	history       HistoryBounds
}

func (s *Image) appendHeader(buffer []byte) []byte {
	return appendHistoryBounds(s.appendReplicatedHeader(buffer), &s.record.HistoryBounds)
}

// appendReplicatedHeader appends the part of the header that is equal on all replicas.
func (s *Image) appendReplicatedHeader(buffer []byte) []byte {
	buffer = raft.AppendEntryID(codec.AppendUvarint(buffer, s.record.Shard), s.record.Applied.EntryID)
	buffer = codec.AppendUvarint(buffer, s.windowSeconds)
	return s.record.appendExtensions(s.record.clock.appendTo(buffer))
}

func readImageHeader(reader *codec.Reader) imageHeader {
	return imageHeader{
		shard:         base.ShardID(reader.ReadUvarint()),
		id:            raft.ReadEntryID(reader),
		windowSeconds: uint32(reader.ReadUvarint()),
		clock:         readClock(reader),
		extensions:    readExtensions(reader),
		history:       readHistoryBounds(reader),
	}
}

// scanRecords visits the records of kinds from cursor on, with their keys relative to the keyspace.
func (s *Image) scanRecords(kinds []schema.Kind, cursor []byte, visit func(kind schema.Kind, key, value []byte) bool) error {
	if err := s.record.checkFault(); err != nil {
		return err
	}
	for _, kind := range kinds {
		prefix := schema.AppendKeyspacePrefix(nil, kind, s.record.Shard, s.record.keyspace)
		start, proceed := prefix, true
		if len(cursor) > 0 && schema.Kind(cursor[0]) > kind {
			continue
		} else if len(cursor) > 0 && schema.Kind(cursor[0]) == kind {
			start = slices.Concat(prefix, cursor[1:])
		}
		err := engine.ScanUntilError(s.view, start, schema.MakePrefixEnd(prefix), func(stored engine.Cursor) (bool, error) {
			if s.record.isExpired(stored.GetKey()) {
				return true, nil
			}
			value, err := stored.ReadValue()
			proceed = err == nil && visit(kind, stored.GetKey()[schema.KeyspacePrefixSize:], value)
			return proceed, err
		})
		if err == nil && proceed && kind == schema.KindChanges && len(s.record.recentChanges) > 0 {
			// The recent changes are sent as the record that sealChanges would make of them.
			proceed = visit(kind, s.record.appendRecentChangesKey(nil, s.record.Applied.Index)[schema.KeyspacePrefixSize:], s.record.recentChanges)
		}
		if err != nil || !proceed {
			return s.damage.observeError(s.record.Shard, err)
		}
	}
	return nil
}

// ReadChunk returns the records from cursor, which is nil for the first chunk, through the one that reaches
// maxBytes. Any cursor may be read again. Even an empty shard has one chunk.
func (s *Image) ReadChunk(cursor []byte, maxBytes int) (chunk, next []byte, done bool, err error) {
	// Growth by appending would allocate five times the chunk's size. An eighth is room for the last record.
	expectedSize := int(min(int64(max(maxBytes, 0)), s.GetEstimatedSize()))
	chunk = slices.Grow(s.beginChunk(cursor), expectedSize+expectedSize/8)
	headerSize := len(chunk)
	err = s.scanRecords(schema.KeyspaceKinds[:], cursor, func(kind schema.Kind, key, value []byte) bool {
		if len(chunk)-headerSize >= max(maxBytes, 1) {
			next = append([]byte{byte(kind)}, key...)
			return false
		}
		chunk = schema.AppendChunkRecord(chunk, kind, key, value)
		return true
	})
	if err != nil {
		return nil, nil, false, err
	}
	return schema.FinishChunk(append(chunk, 0), next), next, next == nil, nil
}

// beginChunk returns the part of a chunk that precedes its records.
func (s *Image) beginChunk(cursor []byte) []byte {
	return codec.AppendBytes(s.appendHeader([]byte{FormatVersion}), cursor)
}

// Checksum summarizes a Image. Replicas of a shard at the same applied index have equal checksums.
type Checksum struct {
	// Hash covers the applied entry ID, keys, values, versions, deduplication state, jobs and removed writes.
	Hash uint64
	// KeyCount and DataSize count the user's keys, and the bytes of those keys and their values.
	KeyCount, DataSize int64
	// RequestCount counts the remembered request IDs.
	RequestCount int64
}

// ComputeChecksum reads the whole image.
func (s *Image) ComputeChecksum() (Checksum, error) {
	var checksum Checksum
	digest, buffer := xxhash.New(), s.appendReplicatedHeader(nil)
	_, _ = digest.Write(buffer)
	err := s.scanRecords([]schema.Kind{schema.KindData, schema.KindRequest, schema.KindInternal, schema.KindRemoved}, nil, func(kind schema.Kind, key, value []byte) bool {
		buffer = schema.AppendChunkRecord(buffer[:0], kind, key, value)
		_, _ = digest.Write(buffer)
		switch kind {
		case schema.KindData:
			checksum.KeyCount++
			decoded, _ := schema.DecodeValue(nil, value) // A malformed value changes the hash.
			checksum.DataSize += int64(len(key) + len(decoded.Body))
		case schema.KindRequest:
			checksum.RequestCount++
		}
		return true
	})
	checksum.Hash = digest.Sum64()
	return checksum, err
}

// chunk is a decoded and validated chunk, which aliases its encoding.
type chunk struct {
	header        imageHeader
	encodedHeader []byte
	cursor, next  []byte
	records       []schema.ChunkRecord
}

func decodeChunk(data []byte) (chunk, error) {
	end := len(data) - wordSize
	if end < 1 || binary.LittleEndian.Uint64(data[end:]) != xxhash.Sum64(data[:end]) {
		return chunk{}, fmt.Errorf("%w: image chunk of %d bytes has an invalid checksum", codec.ErrMalformed, len(data))
	}
	if data[0] != FormatVersion {
		return chunk{}, fmt.Errorf("%w: image chunk has format version %d, expected %d", codec.ErrMalformed, data[0], FormatVersion)
	}
	reader := codec.MakeReader(data[1:end])
	result := chunk{header: readImageHeader(&reader)}
	result.encodedHeader = data[:end-reader.GetRemaining()]
	result.cursor, result.records = reader.ReadBytes(), schema.ReadChunkRecords(&reader)
	for _, record := range result.records {
		if !result.header.isValidRecord(&record) {
			reader.Fail()
		}
	}
	result.next = bytes.Clone(reader.ReadBytes())
	return result, reader.Finish()
}

func (h *imageHeader) isValidRecord(r *schema.ChunkRecord) bool {
	switch r.Kind {
	case schema.KindChanges:
		return schema.KeyspacePrefixSize+len(r.Key) == schema.ChangesKeySize && visitChanges(r.Value, func(change) {}) == nil
	case schema.KindData:
		_, err := schema.DecodeValue(nil, r.Value)
		return err == nil
	case schema.KindRequest:
		_, err := decodeRequestRecord(r.Value)
		if err != nil || len(r.Key) <= schema.PeriodSize {
			return false
		}
		period := binary.BigEndian.Uint32(r.Key)
		return h.clock.period-period < periodCount || isReapplicationRecord(r.Key) || h.extensions.pins.containsPeriod(period)
	case schema.KindUndo:
		_, _, keyErr := schema.DecodeUndoKey(r.Key)
		_, valueErr := schema.DecodeValue(nil, r.Value)
		return keyErr == nil && valueErr == nil
	case schema.KindLate:
		_, _, keyErr := schema.DecodeUndoKey(r.Key)
		_, valueErr := decodeLateRecord(r.Value)
		return keyErr == nil && valueErr == nil
	case schema.KindCommit:
		return commitRecord{key: r.Key}.isValid()
	case schema.KindFeed:
		_, isValid := feedlog.FindWrittenValue(r.Key, r.Value)
		return isValid
	case schema.KindRemoved:
		_, err := schema.DecodeValue(nil, r.Value)
		return err == nil && len(r.Key) == removedKeySize
	case schema.KindInternal:
		return len(r.Key) > 0
	default:
		return false
	}
}
