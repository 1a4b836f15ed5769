package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// This file has the schema.KindRemoved records. Each is a schema.Value. The body of the first record of a part lists its pieces,
// and each further record is the value of one put in them.

// removedKeySize is the size of the generation, the index of the part and the index of the record within it.
const removedKeySize = 12

// ErrRemovedWriteLost reports a stored removed write that a salvage has dropped.
var ErrRemovedWriteLost = errors.New("a salvage has dropped a removed write")

func (r *shardRecord) makeRemovedSetPrefix(generation base.Generation) []byte {
	return binary.BigEndian.AppendUint32(schema.AppendKeyspacePrefix(nil, schema.KindRemoved, r.Shard, r.keyspace), uint32(generation))
}

func (r *shardRecord) makeRemovedPartPrefix(generation base.Generation, partIndex int) []byte {
	return binary.BigEndian.AppendUint32(r.makeRemovedSetPrefix(generation), uint32(partIndex))
}

// removedPut is a write with needsValue in the piece with pieceIndex.
type removedPut struct {
	*command.ExportedWrite
	pieceIndex int
}

// decodeRemovalPieces returns puts that point into pieces.
func decodeRemovalPieces(encoded [][]byte) (pieces []command.Reapplication, puts []removedPut, _ error) {
	for pieceIndex, data := range encoded {
		piece, err := command.DecodeRemovalPiece(data)
		if err != nil {
			return nil, nil, err
		}
		pieces = append(pieces, *piece)
		for index := range piece.Writes {
			if write := &piece.Writes[index]; needsValue(write, &piece.Part) {
				puts = append(puts, removedPut{write, pieceIndex})
			}
		}
	}
	return pieces, puts, nil
}

func (b *Batch) storeRemovalPart(handle *shardHandle, part *command.RemovalPart, values []engine.Record) {
	if part.Index == 0 {
		b.releaseRemovedWrites(handle, part.Generation)
	}
	prefix := handle.makeRemovedPartPrefix(part.Generation, part.Index)
	b.key = binary.BigEndian.AppendUint32(append(b.key[:0], prefix...), 0)
	b.writes.Set(b.key, schema.AppendValueHeader(nil, &schema.Value{}), codec.AppendByteSlices(nil, part.Pieces))
	for index, value := range values {
		b.key = binary.BigEndian.AppendUint32(b.key[:len(prefix)], uint32(index+1))
		b.writes.SetRecord(b.key, value)
	}
}

// releaseRemovedWrites deletes the stored writes that the promotion to generation has removed.
func (b *Batch) releaseRemovedWrites(handle *shardHandle, generation base.Generation) {
	if _, found := handle.removals.FindSet(generation); found {
		schema.DeletePrefix(b.writes, handle.makeRemovedSetPrefix(generation))
		handle.removals.ReleaseSet(generation)
	}
}

// ReadRemovedPart returns a part of the writes that the promotion to generation has removed, as a RemovalReader would
// have before that. After an error, the last of the returned pieces may be the first that lacks a value.
func (s *Image) ReadRemovedPart(generation base.Generation, partIndex int) (page RemovalPage, err error) {
	set, found := s.record.removals.FindSet(generation)
	if !found || s.record.removals.IsRunning() || partIndex >= max(set.PartCount, 1) {
		return page, fmt.Errorf("shard=%d has no complete removal of generation=%d with partIndex=%d", s.record.Shard, generation, partIndex)
	}
	if set.PartCount == 0 {
		return RemovalPage{Pieces: []command.Reapplication{{Version: set.LastVersion}}}, nil
	}
	prefix := s.record.makeRemovedPartPrefix(generation, partIndex)
	list, err := s.readRemovedRecord(prefix, 0)
	if err != nil {
		return page, err
	}
	reader := codec.MakeReader(list)
	pieces, puts, err := decodeRemovalPieces(reader.ReadByteSlices())
	if err != nil || reader.Finish() != nil {
		return page, s.damage.observeError(s.record.Shard, schema.MakeRecordError(prefix))
	}
	page = RemovalPage{Pieces: pieces, Size: len(list) + RemovalItemSize*len(puts), HasMore: partIndex+1 < set.PartCount}
	scannedCount := s.scanRemovedValues(prefix, puts)
	for index, put := range puts {
		if index >= scannedCount {
			put.Value, err = s.readRemovedRecord(prefix, index+1)
		}
		if err != nil {
			page.Pieces = pieces[:put.pieceIndex+1]
			return page, err
		}
		page.Size += len(put.Value)
	}
	return page, nil
}

// scanRemovedValues sets the values of the first count of puts. A scan reads each block of the index once, and requests the
// bodies from the disk concurrently. It stops at any fault, which a point read then attributes to one record.
func (s *Image) scanRemovedValues(partPrefix []byte, puts []removedPut) (count int) {
	if len(puts) == 0 {
		return 0
	}
	makeKey := func(index int) []byte { return binary.BigEndian.AppendUint32(slices.Clip(partPrefix), uint32(index)) }
	_ = s.view.ScanRecords(makeKey(1), makeKey(len(puts)+1), func(cursor engine.Cursor) bool {
		key := cursor.GetKey()
		stored, readError := cursor.ReadValue()
		value, decodeError := schema.DecodeValue(key, stored)
		if readError != nil || decodeError != nil || binary.BigEndian.Uint32(key[len(key)-4:]) != uint32(count+1) {
			return false
		}
		puts[count].Value = bytes.Clone(value.Body)
		count++
		return true
	})
	return count
}

func (s *Image) readRemovedRecord(partPrefix []byte, index int) (body []byte, _ error) {
	key := binary.BigEndian.AppendUint32(partPrefix, uint32(index))
	stored, found, err := s.view.Get(key, nil)
	if err == nil && !found {
		return nil, fmt.Errorf("%w: shard=%d", ErrRemovedWriteLost, s.record.Shard)
	}
	var value schema.Value
	if err == nil {
		value, err = schema.DecodeValue(key, stored)
	}
	return value.Body, s.damage.observeError(s.record.Shard, err)
}
