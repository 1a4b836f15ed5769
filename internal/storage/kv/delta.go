package kv

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/sketch"
)

// A delta exchange transfers one snapshot chunk to a receiver that has a basis: a copy of the shard from before its
// last forced recovery. This file has the sender, and ChunkRebuilder is the receiver.
//
//  1. The summary holds the records that were written after the recovery, the first sketch symbols of all others, and
//     the checksum of the chunk.
//  2. The receiver requests more symbols until it knows how the older records differ from those of its basis.
//  3. It requests the records that its basis lacks, such as those that a dropped write replaced.
//
// The result is the chunk of Snapshot.ReadChunk, byte for byte. The basis affects only the cost.

const (
	// deltaChunkSize bounds the memory and the time of each step. The two sides need not agree on it.
	deltaChunkSize = 1 << 20
	// maxSymbolCount symbols are as large as the records that they describe.
	maxSymbolCount = deltaChunkSize / sketch.SymbolSize
	// A summary has minSymbolCount symbols, and one more for every recordsPerSymbol records.
	minSymbolCount   = 4
	recordsPerSymbol = 64
)

// deltaStep is the first byte of a request and of its answer.
type deltaStep uint8

const (
	stepSummary deltaStep = iota
	stepSymbols
	stepListedRecords
	// stepOmittedRecords transfers every record that the summary omitted, and so needs no basis.
	stepOmittedRecords
)

// DeltaRequest is one step of a delta exchange. The zero value is the first.
type DeltaRequest struct {
	step deltaStep
	// stepSymbols requests the symbols from firstSymbol up to but excluding endSymbol.
	firstSymbol, endSymbol int
	// stepListedRecords requests the records with these hashes, which are sorted.
	hashes []uint64
}

// IsFirst reports whether r starts the exchange of a chunk.
func (r *DeltaRequest) IsFirst() bool { return r.step == stepSummary }

// AppendDeltaRequest encodes request.
func AppendDeltaRequest(buffer []byte, request *DeltaRequest) []byte {
	buffer = codec.AppendUvarint(append(buffer, byte(request.step)), request.firstSymbol)
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, request.endSymbol), len(request.hashes))
	for _, hash := range request.hashes {
		buffer = codec.AppendUint64(buffer, hash)
	}
	return buffer
}

// ReadDeltaRequest decodes and validates the output of AppendDeltaRequest.
func ReadDeltaRequest(reader *codec.Reader) *DeltaRequest {
	step, first, end := deltaStep(reader.ReadUint8()), reader.ReadUvarint(), reader.ReadUvarint()
	if step > stepOmittedRecords || first > end || end > maxSymbolCount {
		reader.Fail()
		return &DeltaRequest{}
	}
	request := &DeltaRequest{step: step, firstSymbol: int(first), endSymbol: int(end)}
	for range reader.ReadCount() {
		request.hashes = append(request.hashes, reader.ReadUint64())
	}
	return request
}

// ReadDelta answers request for the chunk at cursor, whose size is chunkSize. next is nil for the last chunk.
func (s *Image) ReadDelta(cursor []byte, request *DeltaRequest) (answer, next []byte, chunkSize int, err error) {
	data, next, _, err := s.ReadChunk(cursor, deltaChunkSize)
	if err != nil {
		return nil, nil, 0, err
	}
	decoded, err := decodeChunk(data)
	if err != nil { // ReadChunk does not validate the stored records.
		return nil, nil, 0, s.damage.observeError(s.record.Shard, fmt.Errorf("%w: %w", ErrCorrupt, err))
	}
	answer = []byte{byte(request.step)}
	literals, references, older := decoded.classifyRecords()
	switch request.step {
	case stepSummary:
		answer = codec.AppendBytes(answer, s.beginChunk(cursor))
		answer = append(answer, data[len(data)-wordSize:]...)
		answer = codec.AppendUvarint(codec.AppendUvarint(answer, len(older)), sumRecordSizes(older))
		symbolCount := min(minSymbolCount+len(older)/recordsPerSymbol, len(older))
		answer = sketch.AppendSymbols(answer, sketch.ComputeSymbols(hashRecords(older), symbolCount))
		for index := range references {
			references[index].value = codec.AppendUint64(nil, references[index].computeHash())
		}
		answer = appendRecords(appendRecords(answer, references), literals)
	case stepSymbols:
		symbols := sketch.ComputeSymbols(hashRecords(older), request.endSymbol)
		answer = sketch.AppendSymbols(answer, symbols[request.firstSymbol:])
	case stepListedRecords:
		answer = appendRecords(answer, slices.DeleteFunc(append(older, references...), func(record chunkRecord) bool {
			_, isListed := slices.BinarySearch(request.hashes, record.computeHash())
			return !isListed
		}))
	case stepOmittedRecords:
		answer = appendRecords(answer, append(older, references...))
	}
	return answer, next, len(data), nil
}

// classifyRecords divides the records by their form in a summary. references are the recent undo records of older
// values. The basis probably has each as the current value of its key, so an update transfers one value and not two.
func (c *chunk) classifyRecords() (literals, references, older []chunkRecord) {
	for _, record := range c.records {
		switch {
		case !c.header.isRecent(&record):
			older = append(older, record)
		case record.kind == kindUndo && !c.header.isRecentValue(record.value):
			references = append(references, record)
		default:
			literals = append(literals, record)
		}
	}
	return literals, references, older
}

// isRecent estimates whether a valid record was written after the last forced recovery. Both sides apply it with the
// same header, so an error costs bytes and nothing else.
func (h *imageHeader) isRecent(record *chunkRecord) bool {
	switch record.kind {
	case kindData:
		return h.isRecentValue(record.value)
	case kindRequest:
		request, _ := decodeRequestRecord(record.value)
		return request.epoch > h.history.RecoveredEpoch
	case kindUndo:
		// RecoveredEpoch itself counts, because it lasts until the first snapshot round after the recovery.
		return record.getHistoryEpoch() >= h.history.RecoveredEpoch
	case kindInternal:
		return true
	default:
		return record.getHistoryEpoch() > h.history.RecoveredEpoch
	}
}

func (h *imageHeader) isRecentValue(stored []byte) bool {
	value, _ := decodeValue(nil, stored)
	return value.epoch > h.history.RecoveredEpoch
}

// getHistoryEpoch returns the epoch by which a valid history record expires, and base.MaxEpoch for any other record.
func (r *chunkRecord) getHistoryEpoch() base.Epoch {
	switch r.kind {
	case kindChanges:
		return base.Epoch(binary.BigEndian.Uint64(r.key))
	case kindUndo:
		return base.Epoch(binary.BigEndian.Uint64(r.key[len(r.key)-epochSize:]))
	default:
		return base.MaxEpoch
	}
}

func (r *chunkRecord) computeHash() uint64 {
	digest := xxhash.NewWithSeed(uint64(len(r.key))<<8 | uint64(r.kind))
	_, _ = digest.Write(r.key)
	_, _ = digest.Write(r.value)
	return digest.Sum64()
}

func hashRecords(records []chunkRecord) []uint64 {
	hashes := make([]uint64, len(records))
	for index := range records {
		hashes[index] = records[index].computeHash()
	}
	return hashes
}

func sumRecordSizes(records []chunkRecord) (size int) {
	for _, record := range records {
		size += len(record.key) + len(record.value)
	}
	return size
}

// appendRecords appends the input of readRecords.
func appendRecords(buffer []byte, records []chunkRecord) []byte {
	for _, record := range records {
		buffer = appendRecord(buffer, record.kind, record.key, record.value)
	}
	return append(buffer, 0)
}
