// Package hashfilter is a Bloom filter of 64-bit hashes. A hash sets one bit in each word of one cache line, so an
// operation costs one cache miss. Filters are stored in files, so their layout must not change.
package hashfilter

import (
	"encoding/binary"
	"math/bits"
)

const (
	// PreciseBitCount is the number of bits per hash that gives 0.09% false positives. Ten give 1%.
	PreciseBitCount = 16
	// LineSize divides the size of every Filter.
	LineSize = 8 * wordSize

	wordSize = 8
	// bitIndexMultiplier makes the bits that a hash sets independent of the line that it selects.
	bitIndexMultiplier = 0x9e3779b97f4a7c15
	// bitIndexWidth is the width of the index of a bit in a word.
	bitIndexWidth = 6
)

// Filter is a sequence of at least one line, each of eight little-endian words. More hashes than its capacity only
// raise its rate of false positives.
type Filter []byte

// MakeFilter returns an empty Filter with at least bitCount bits for each of capacity hashes.
func MakeFilter(capacity, bitCount int) Filter { return make(Filter, ComputeSize(capacity, bitCount)) }

// ComputeSize returns the length of MakeFilter(capacity, bitCount).
func ComputeSize(capacity, bitCount int) int64 {
	return int64(max(1, (capacity*bitCount+8*LineSize-1)/(8*LineSize))) * LineSize
}

// AddHash makes MayContain(hash) true.
func (f Filter) AddHash(hash uint64) {
	line, bitIndexes := f.getLine(hash), hash*bitIndexMultiplier
	for offset := 0; offset < LineSize; offset += wordSize {
		binary.LittleEndian.PutUint64(line[offset:], binary.LittleEndian.Uint64(line[offset:])|1<<(bitIndexes>>(64-bitIndexWidth)))
		bitIndexes <<= bitIndexWidth
	}
}

// MayContain returns false only if hash was never added.
func (f Filter) MayContain(hash uint64) bool {
	line, bitIndexes, missingBits := f.getLine(hash), hash*bitIndexMultiplier, uint64(0)
	for offset := 0; offset < LineSize; offset += wordSize {
		missingBits |= 1 << (bitIndexes >> (64 - bitIndexWidth)) &^ binary.LittleEndian.Uint64(line[offset:])
		bitIndexes <<= bitIndexWidth
	}
	return missingBits == 0
}

// LoadLine brings the line of hash into the processor's cache, and returns its first byte.
func (f Filter) LoadLine(hash uint64) byte { return f.getLine(hash)[0] }

func (f Filter) getLine(hash uint64) *[LineSize]byte {
	index, _ := bits.Mul64(hash, uint64(len(f)/LineSize))
	return (*[LineSize]byte)(f[index*LineSize:])
}
