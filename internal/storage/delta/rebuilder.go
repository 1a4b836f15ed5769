package delta

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/sketch"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// Basis is the receiver's earlier copy of the shard. It omits what it cannot read.
type Basis interface {
	// ListCandidates returns the records that may be among Chunk.Older of the chunk with prefix, which ends before next.
	ListCandidates(prefix, next []byte) []schema.ChunkRecord
	ReadRecord(kind schema.Kind, key []byte) (value []byte, found bool)
}

// Rebuilder is the receiver of one delta exchange. The zero value is ready for use.
type Rebuilder struct {
	// request is the one whose answer is expected.
	request Request
	// prefix, next and checksum are the parts of the chunk around its records.
	prefix, next, checksum []byte
	// literals came with the summary. referenced are the undo records that were completed from the basis.
	literals, referenced []schema.ChunkRecord
	// unresolvedHashes identify the references for which the basis has another value.
	unresolvedHashes []uint64
	// candidates are the records of the basis that the chunk may have, and once the sketch is decoded those that it has.
	candidates []schema.ChunkRecord
	// symbols, olderCount and olderSize describe the sender's records from before the recovery.
	symbols               []sketch.Symbol
	olderCount, olderSize int
}

// GetRequest returns the next step of an exchange that has not finished.
func (r *Rebuilder) GetRequest() *Request { return &r.request }

// AddAnswer takes a result of Chunk.AnswerRequest and the cursor after the chunk, which it retains, and returns the chunk once that is complete.
// A summary starts the exchange again. basis may be nil, damaged or unrelated. Every error is a codec.ErrMalformed.
func (r *Rebuilder) AddAnswer(answer, next []byte, basis Basis) (chunk []byte, err error) {
	reader := codec.MakeReader(answer)
	var records []schema.ChunkRecord
	step := exchangeStep(reader.ReadUint8())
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
		records = schema.ReadChunkRecords(&reader)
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
func (r *Rebuilder) readSummary(reader *codec.Reader, next []byte, basis Basis) (references []schema.ChunkRecord) {
	*r = Rebuilder{
		prefix: reader.ReadBytes(), next: next, checksum: reader.ReadFixed(hashSize),
		olderCount: int(uint32(reader.ReadUvarint())), olderSize: int(uint32(reader.ReadUvarint())),
		symbols: sketch.ReadSymbols(reader),
	}
	references, r.literals = schema.ReadChunkRecords(reader), schema.ReadChunkRecords(reader)
	if basis != nil && r.olderCount > 0 {
		r.candidates = basis.ListCandidates(r.prefix, next)
	}
	return references
}

// resolveReferences replaces the hash in each reference by a value of basis.
func (r *Rebuilder) resolveReferences(references []schema.ChunkRecord, basis Basis) {
	for _, reference := range references {
		if len(reference.Value) != hashSize {
			continue // The chunk then fails its checksum.
		}
		hash := binary.LittleEndian.Uint64(reference.Value)
		if record, found := findUndoRecord(basis, reference.Key, hash); found {
			r.referenced = append(r.referenced, record)
		} else {
			r.unresolvedHashes = append(r.unresolvedHashes, hash)
		}
	}
}

// findUndoRecord returns the undo record with undoKey and hash, if basis has its value as current or as replaced.
func findUndoRecord(basis Basis, undoKey []byte, hash uint64) (schema.ChunkRecord, bool) {
	userKey, _, err := schema.DecodeUndoKey(undoKey)
	if basis == nil || err != nil {
		return schema.ChunkRecord{}, false
	}
	for _, stored := range []schema.ChunkRecord{{Kind: schema.KindData, Key: userKey}, {Kind: schema.KindUndo, Key: undoKey}} {
		value, found := basis.ReadRecord(stored.Kind, stored.Key)
		if record := (schema.ChunkRecord{Kind: schema.KindUndo, Key: undoKey, Value: value}); found && computeHash(record) == hash {
			return record, true
		}
	}
	return schema.ChunkRecord{}, false
}

// decodeSketch returns the chunk if the symbols show that no record is missing. Otherwise it sets the next request.
func (r *Rebuilder) decodeSketch() []byte {
	difference, isComplete := sketch.FindDifference(r.symbols, hashRecords(r.candidates))
	if !isComplete && r.olderCount > 0 {
		r.requestSymbols()
		return nil
	}
	isMissing := make(map[uint64]bool, len(difference))
	for _, hash := range slices.Concat(difference, r.unresolvedHashes) {
		isMissing[hash] = true
	}
	r.candidates = slices.DeleteFunc(r.candidates, func(record schema.ChunkRecord) bool {
		hash := computeHash(record)
		isOnlyInBasis := isMissing[hash]
		delete(isMissing, hash)
		return isOnlyInBasis
	})
	if len(isMissing) == 0 {
		return r.assembleChunk(r.referenced, r.candidates)
	}
	r.request = Request{step: stepListedRecords, hashes: slices.Sorted(maps.Keys(isMissing))}
	return nil
}

// requestSymbols asks for half as many symbols again, or for the records themselves if that is about as cheap.
func (r *Rebuilder) requestSymbols() {
	minDifferenceCount := max(r.olderCount-len(r.candidates), len(r.candidates)-r.olderCount)
	end := max(minDifferenceCount, len(r.symbols))*3/2 + 2*minSymbolCount
	r.request = Request{step: stepSymbols, firstSymbol: len(r.symbols), endSymbol: end}
	if len(r.candidates) == 0 || end > maxSymbolCount || 2*end*sketch.SymbolSize > r.olderSize {
		r.request = Request{step: stepOmittedRecords}
	}
}

// assembleChunk encodes the literals and parts as a chunk. If that is not the sender's chunk, it returns nil and
// requests the omitted records. This comparison alone keeps a dropped write of the basis out of the new replica.
func (r *Rebuilder) assembleChunk(parts ...[]schema.ChunkRecord) []byte {
	records := append(slices.Concat(parts...), r.literals...)
	slices.SortFunc(records, schema.CompareChunkRecords)
	chunk := make([]byte, 0, len(r.prefix)+sumRecordSizes(records)+hashSize*(len(records)+2)+len(r.next))
	chunk = schema.FinishChunk(appendRecords(append(chunk, r.prefix...), records), r.next)
	if !bytes.HasSuffix(chunk, r.checksum) {
		r.request = Request{step: stepOmittedRecords}
		return nil
	}
	return chunk
}
