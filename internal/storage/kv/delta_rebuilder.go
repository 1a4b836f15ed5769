package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/sketch"
)

// maxBasisSize bounds the records of the basis that are compared with one chunk. The basis has more in the chunk's
// range only if most of them have been deleted since.
const maxBasisSize = 4 * deltaChunkSize

// ChunkRebuilder is the receiver of one delta exchange (see Image.ReadDelta). The zero value is ready for use.
type ChunkRebuilder struct {
	// request is the one whose answer is expected.
	request DeltaRequest
	// prefix, next and checksum are the parts of the chunk around its records.
	prefix, next, checksum []byte
	// literals came with the summary. referenced are the undo records that were completed from the basis.
	literals, referenced []chunkRecord
	// unresolvedHashes identify the references for which the basis has another value.
	unresolvedHashes []uint64
	// candidates are the records of the basis that the chunk may have, and once the sketch is decoded those that it has.
	candidates []chunkRecord
	// symbols, olderCount and olderSize describe the sender's records from before the recovery.
	symbols               []sketch.Symbol
	olderCount, olderSize int
}

// GetRequest returns the next step of an exchange that has not finished.
func (r *ChunkRebuilder) GetRequest() *DeltaRequest { return &r.request }

// AddAnswer takes the results of Image.ReadDelta, which it retains, and returns the chunk once that is complete.
// A summary starts the exchange again. basis may be nil, damaged or unrelated. Every error is a codec.ErrMalformed.
func (r *ChunkRebuilder) AddAnswer(answer, next []byte, basis *Image) (chunk []byte, err error) {
	reader := codec.MakeReader(answer)
	var records []chunkRecord
	step := deltaStep(reader.ReadUint8())
	switch {
	case step == stepSummary:
		records = r.readSummary(&reader, next, basis)
	case step != r.request.step:
		reader.Fail()
	case step == stepSymbols:
		r.symbols = append(r.symbols, sketch.ReadSymbols(&reader)...)
		if len(r.symbols) != r.request.endSymbol {
			reader.Fail()
		}
	default:
		records = readRecords(&reader)
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("answer of step=%d to a delta request of step=%d: %w", step, r.request.step, err)
	}
	switch step {
	case stepSummary, stepSymbols:
		r.resolveReferences(records, basis)
		return r.decodeSketch(), nil
	case stepListedRecords:
		return r.assembleChunk(r.referenced, r.candidates, records), nil
	default:
		if chunk = r.assembleChunk(records); chunk == nil {
			return nil, fmt.Errorf("%w: the records of a delta exchange do not have checksum=%x", codec.ErrMalformed, r.checksum)
		}
		return chunk, nil
	}
}

// readSummary resets r, and returns the summary's references.
func (r *ChunkRebuilder) readSummary(reader *codec.Reader, next []byte, basis *Image) (references []chunkRecord) {
	*r = ChunkRebuilder{
		prefix: reader.ReadBytes(), next: next, checksum: reader.ReadFixed(wordSize),
		olderCount: int(uint32(reader.ReadUvarint())), olderSize: int(uint32(reader.ReadUvarint())),
		symbols: sketch.ReadSymbols(reader),
	}
	references, r.literals = readRecords(reader), readRecords(reader)
	prefixReader := codec.MakeReader(r.prefix)
	version, header, cursor := prefixReader.ReadUint8(), readImageHeader(&prefixReader), prefixReader.ReadBytes()
	if prefixReader.Finish() != nil || version != FormatVersion {
		reader.Fail()
	} else if basis != nil && r.olderCount > 0 {
		r.candidates = basis.listCandidates(&header, cursor, next)
	}
	return references
}

// listCandidates returns the records from cursor to next that are neither recent nor expired in the image of header.
func (s *Image) listCandidates(header *imageHeader, cursor, next []byte) (candidates []chunkRecord) {
	size := 0
	// Damage ends the scan. The sender supplies the records that follow it.
	_ = s.scanRecords(keyspaceKinds[:], cursor, func(kind keyKind, key, value []byte) bool {
		record := chunkRecord{kind, key, value}
		if len(next) > 0 && compareRecords(record, chunkRecord{kind: keyKind(next[0]), key: next[1:]}) >= 0 {
			return false
		}
		isLive := record.isValid(header.clock.period) && record.getHistoryEpoch() >= header.history.expiredBefore
		if isLive && !header.isRecent(&record) {
			candidates = append(candidates, chunkRecord{kind, bytes.Clone(key), bytes.Clone(value)})
			size += len(key) + len(value)
		}
		return size < maxBasisSize
	})
	return candidates
}

func compareRecords(a, b chunkRecord) int {
	return cmp.Or(cmp.Compare(a.kind, b.kind), bytes.Compare(a.key, b.key))
}

// resolveReferences replaces the hash in each reference by a value of basis.
func (r *ChunkRebuilder) resolveReferences(references []chunkRecord, basis *Image) {
	for _, reference := range references {
		if len(reference.value) != wordSize {
			continue // The chunk then fails its checksum.
		}
		hash := binary.LittleEndian.Uint64(reference.value)
		if record, found := findUndoRecord(basis, reference.key, hash); found {
			r.referenced = append(r.referenced, record)
		} else {
			r.unresolvedHashes = append(r.unresolvedHashes, hash)
		}
	}
}

// findUndoRecord returns the undo record with undoKey and hash, if basis has its value as current or as replaced.
func findUndoRecord(basis *Image, undoKey []byte, hash uint64) (chunkRecord, bool) {
	userKey, _, err := decodeUndoKey(undoKey)
	if basis == nil || err != nil {
		return chunkRecord{}, false
	}
	for _, stored := range []chunkRecord{{kind: kindData, key: userKey}, {kind: kindUndo, key: undoKey}} {
		key := append(appendKeyspacePrefix(nil, stored.kind, basis.record.Shard, basis.record.keyspace), stored.key...)
		value, found, err := basis.view.Get(key, nil)
		if record := (chunkRecord{kindUndo, undoKey, value}); found && err == nil && record.computeHash() == hash {
			return record, true
		}
	}
	return chunkRecord{}, false
}

// decodeSketch returns the chunk if the symbols show that no record is missing. Otherwise it sets the next request.
func (r *ChunkRebuilder) decodeSketch() []byte {
	difference, isComplete := sketch.FindDifference(r.symbols, hashRecords(r.candidates))
	if !isComplete && r.olderCount > 0 {
		r.requestSymbols()
		return nil
	}
	isMissing := make(map[uint64]bool, len(difference))
	for _, hash := range slices.Concat(difference, r.unresolvedHashes) {
		isMissing[hash] = true
	}
	r.candidates = slices.DeleteFunc(r.candidates, func(record chunkRecord) bool {
		hash := record.computeHash()
		isOnlyInBasis := isMissing[hash]
		delete(isMissing, hash)
		return isOnlyInBasis
	})
	if len(isMissing) == 0 {
		return r.assembleChunk(r.referenced, r.candidates)
	}
	r.request = DeltaRequest{step: stepListedRecords, hashes: slices.Sorted(maps.Keys(isMissing))}
	return nil
}

// requestSymbols asks for half as many symbols again, or for the records themselves if that is about as cheap.
func (r *ChunkRebuilder) requestSymbols() {
	minDifferenceCount := max(r.olderCount-len(r.candidates), len(r.candidates)-r.olderCount)
	end := max(minDifferenceCount, len(r.symbols))*3/2 + 2*minSymbolCount
	r.request = DeltaRequest{step: stepSymbols, firstSymbol: len(r.symbols), endSymbol: end}
	if len(r.candidates) == 0 || end > maxSymbolCount || 2*end*sketch.SymbolSize > r.olderSize {
		r.request = DeltaRequest{step: stepOmittedRecords}
	}
}

// assembleChunk encodes the literals and parts as a chunk. If that is not the sender's chunk, it returns nil and
// requests the omitted records. This comparison alone keeps a dropped write of the basis out of the new replica.
func (r *ChunkRebuilder) assembleChunk(parts ...[]chunkRecord) []byte {
	records := append(slices.Concat(parts...), r.literals...)
	slices.SortFunc(records, compareRecords)
	chunk := make([]byte, 0, len(r.prefix)+sumRecordSizes(records)+wordSize*(len(records)+2)+len(r.next))
	chunk = finishChunk(appendRecords(append(chunk, r.prefix...), records), r.next)
	if !bytes.HasSuffix(chunk, r.checksum) {
		r.request = DeltaRequest{step: stepOmittedRecords}
		return nil
	}
	return chunk
}
