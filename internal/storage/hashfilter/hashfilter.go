// Package hashfilter is a Bloom filter of 64-bit hashes. All bits of a hash are in one word, so an operation costs
// one cache miss.
package hashfilter

import "math/bits"

// hashesPerWord gives 16 bits per hash, and about 0.5% false positives in a full Filter.
const hashesPerWord = 4

// Filter has a fixed capacity. More hashes only raise its rate of false positives.
type Filter []uint64

// MakeFilter returns an empty Filter for at least capacity hashes, which must be positive.
func MakeFilter(capacity int) Filter { return make(Filter, countWords(capacity)) }

// ComputeSize returns the bytes that MakeFilter(capacity) allocates.
func ComputeSize(capacity int) int64 { return int64(countWords(capacity)) * 8 }

func countWords(capacity int) int { return (capacity + hashesPerWord - 1) / hashesPerWord }

// GetCapacity returns the number of hashes that f is sized for.
func (f Filter) GetCapacity() int { return len(f) * hashesPerWord }

// AddHash makes MayContain(hash) true.
func (f Filter) AddHash(hash uint64) { *f.getWord(hash) |= computeMask(hash) }

// MayContain returns false only if hash was never added.
func (f Filter) MayContain(hash uint64) bool {
	mask := computeMask(hash)
	return *f.getWord(hash)&mask == mask
}

// LoadWord brings the word of hash into the processor's cache, and returns it.
func (f Filter) LoadWord(hash uint64) uint64 { return *f.getWord(hash) }

func (f Filter) getWord(hash uint64) *uint64 {
	index, _ := bits.Mul64(hash, uint64(len(f)))
	return &f[index]
}

func computeMask(hash uint64) uint64 {
	return 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63) | 1<<(hash>>30&63)
}
