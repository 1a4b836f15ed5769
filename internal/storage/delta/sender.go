package delta

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/sketch"
	"github.com/puvela/twinkv/internal/storage/schema"
)

const (
	// ChunkSize bounds the memory and the time of each step. The two sides need not agree on it.
	ChunkSize = 1 << 20
	// maxSymbolCount symbols are as large as the records that they describe.
	maxSymbolCount = ChunkSize / sketch.SymbolSize
	// A summary has minSymbolCount symbols, and one more for every recordsPerSymbol records.
	minSymbolCount   = 4
	recordsPerSymbol = 64
	hashSize         = 8
)

// exchangeStep is the first byte of a request and of its answer.
type exchangeStep uint8

const (
	stepSummary exchangeStep = iota
	stepSymbols
	stepListedRecords
	// stepOmittedRecords transfers every record that the summary omitted, and so needs no basis.
	stepOmittedRecords
)

// Request is one step of a delta exchange. The zero value is the first.
type Request struct {
	step exchangeStep
	// stepSymbols requests the symbols from firstSymbol up to but excluding endSymbol.
	firstSymbol, endSymbol int
	// stepListedRecords requests the records with these hashes, which are sorted.
	hashes []uint64
}

// IsFirst reports whether r starts the exchange of a chunk.
func (r *Request) IsFirst() bool { return r.step == stepSummary }

// AppendRequest encodes request.
func AppendRequest(buffer []byte, request *Request) []byte {
	buffer = codec.AppendUvarint(append(buffer, byte(request.step)), request.firstSymbol)
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, request.endSymbol), len(request.hashes))
	for _, hash := range request.hashes {
		buffer = codec.AppendUint64(buffer, hash)
	}
	return buffer
}

// ReadRequest decodes and validates the output of AppendRequest.
func ReadRequest(reader *codec.Reader) *Request {
	step, first, end := exchangeStep(reader.ReadUint8()), reader.ReadUvarint(), reader.ReadUvarint()
	if step > stepOmittedRecords || first > end || end > maxSymbolCount {
		reader.Fail()
		return &Request{}
	}
	request := &Request{step: step, firstSymbol: int(first), endSymbol: int(end)}
	for range reader.ReadCount() {
		request.hashes = append(request.hashes, reader.ReadUint64())
	}
	return request
}

// Chunk is the sender's image chunk.
type Chunk struct {
	// Prefix precedes the records in the encoded chunk, and Checksum ends it.
	Prefix, Checksum []byte
	// A summary has Literals whole, References with the hash of their value, and only a sketch of Older.
	Literals, References, Older []schema.ChunkRecord
}

// AnswerRequest returns the input of Rebuilder.AddAnswer. It changes c, which cannot be used again.
func (c *Chunk) AnswerRequest(request *Request) []byte {
	answer := []byte{byte(request.step)}
	literals, references, older := c.Literals, c.References, c.Older
	switch request.step {
	case stepSummary:
		answer = codec.AppendBytes(answer, c.Prefix)
		answer = append(answer, c.Checksum...)
		answer = codec.AppendUvarint(codec.AppendUvarint(answer, len(older)), sumRecordSizes(older))
		symbolCount := min(minSymbolCount+len(older)/recordsPerSymbol, len(older))
		answer = sketch.AppendSymbols(answer, sketch.ComputeSymbols(hashRecords(older), symbolCount))
		for index := range references {
			references[index].Value = codec.AppendUint64(nil, computeHash(references[index]))
		}
		answer = appendRecords(appendRecords(answer, references), literals)
	case stepSymbols:
		symbols := sketch.ComputeSymbols(hashRecords(older), request.endSymbol)
		answer = sketch.AppendSymbols(answer, symbols[request.firstSymbol:])
	case stepListedRecords:
		answer = appendRecords(answer, slices.DeleteFunc(append(older, references...), func(record schema.ChunkRecord) bool {
			_, isListed := slices.BinarySearch(request.hashes, computeHash(record))
			return !isListed
		}))
	case stepOmittedRecords:
		answer = appendRecords(answer, append(older, references...))
	}
	return answer
}

func computeHash(r schema.ChunkRecord) uint64 {
	digest := xxhash.NewWithSeed(uint64(len(r.Key))<<8 | uint64(r.Kind))
	_, _ = digest.Write(r.Key)
	_, _ = digest.Write(r.Value)
	return digest.Sum64()
}

func hashRecords(records []schema.ChunkRecord) []uint64 {
	hashes := make([]uint64, len(records))
	for index := range records {
		hashes[index] = computeHash(records[index])
	}
	return hashes
}

func sumRecordSizes(records []schema.ChunkRecord) (size int) {
	for _, record := range records {
		size += len(record.Key) + len(record.Value)
	}
	return size
}

// appendRecords appends the input of schema.ReadChunkRecords.
func appendRecords(buffer []byte, records []schema.ChunkRecord) []byte {
	for _, record := range records {
		buffer = schema.AppendChunkRecord(buffer, record.Kind, record.Key, record.Value)
	}
	return append(buffer, 0)
}
