package engine

import (
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// These constants and computeLineHash define a stored format. A change needs a new lineFilterName.
const (
	lineFilterName = "twinkv.LineFilter1"
	// A filter is a sequence of lines, each of eight little-endian 64-bit words.
	filterWordSize = 8
	filterLineSize = 8 * filterWordSize
	// bitIndexMultiplier makes the bits that a hash sets independent of the line that it selects.
	bitIndexMultiplier = 0x9e3779b97f4a7c15
	// bitIndexWidth is the width of the index of a bit in a word.
	bitIndexWidth = 6
)

// builtinFilterPolicy reads the filters of the first release's tables.
const builtinFilterPolicy = bloom.FilterPolicy(10)

// lineFilterPolicy is a pebble.FilterPolicy with that number of bits for each key. A key sets one bit in each word of
// one cache line. At 16 bits it has fewer false positives than builtinFilterPolicy, and one hash of a key locates its
// line in all tables, so that their cache misses can overlap (journal/key-filter.md).
type lineFilterPolicy int

func (lineFilterPolicy) Name() string { return lineFilterName }

func (lineFilterPolicy) MayContain(_ pebble.FilterType, filter, key []byte) bool {
	// Pebble stores an empty filter for a table without point keys, and does not call the writer for it.
	return len(filter) > 0 && lineFilter(filter).mayContain(computeLineHash(key))
}

func (p lineFilterPolicy) NewWriter(pebble.FilterType) pebble.FilterWriter {
	return &lineFilterWriter{bitsPerKey: int(p)}
}

// lastLevelFilterPolicy writes smaller filters once the resident ones of filter have maxPreciseSize bytes.
type lastLevelFilterPolicy struct {
	lineFilterPolicy
	filter         *keyFilter
	maxPreciseSize int64
}

func (p lastLevelFilterPolicy) NewWriter(filterType pebble.FilterType) pebble.FilterWriter {
	if p.filter.getResidentSize() < p.maxPreciseSize {
		return preciseFilterPolicy.NewWriter(filterType)
	}
	return compactFilterPolicy.NewWriter(filterType)
}

func computeLineHash(key []byte) uint64 { return xxhash.Sum64(key) }

// lineFilter has at least one line.
type lineFilter []byte

func (f lineFilter) getLine(hash uint64) *[filterLineSize]byte {
	index, _ := bits.Mul64(hash, uint64(len(f)/filterLineSize))
	return (*[filterLineSize]byte)(f[index*filterLineSize:])
}

// computeWordMask returns the bit that hash sets in the word at offset in its line.
func computeWordMask(hash uint64, offset int) uint64 {
	bitIndexes := hash * bitIndexMultiplier << (offset / filterWordSize * bitIndexWidth)
	return 1 << (bitIndexes >> (64 - bitIndexWidth))
}

func (f lineFilter) addHash(hash uint64) {
	line := f.getLine(hash)
	for offset := 0; offset < filterLineSize; offset += filterWordSize {
		binary.LittleEndian.PutUint64(line[offset:], binary.LittleEndian.Uint64(line[offset:])|computeWordMask(hash, offset))
	}
}

func (f lineFilter) mayContain(hash uint64) bool {
	line, missingBits := f.getLine(hash), uint64(0)
	for offset := 0; offset < filterLineSize; offset += filterWordSize {
		missingBits |= computeWordMask(hash, offset) &^ binary.LittleEndian.Uint64(line[offset:])
	}
	return missingBits == 0
}

type lineFilterWriter struct {
	bitsPerKey int
	hashes     []uint64
}

func (w *lineFilterWriter) AddKey(key []byte) {
	// The versions of one key are consecutive.
	if hash := computeLineHash(key); len(w.hashes) == 0 || w.hashes[len(w.hashes)-1] != hash {
		w.hashes = append(w.hashes, hash)
	}
}

func (w *lineFilterWriter) Finish(buffer []byte) []byte {
	start, lineCount := len(buffer), 1+len(w.hashes)*w.bitsPerKey/(8*filterLineSize)
	buffer = append(buffer, make([]byte, lineCount*filterLineSize)...)
	for _, hash := range w.hashes {
		lineFilter(buffer[start:]).addHash(hash)
	}
	w.hashes = w.hashes[:0]
	return buffer
}
