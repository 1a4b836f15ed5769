package kv

import (
	"math/bits"
	"sync/atomic"
)

const (
	// filterKeysPerWord gives 16 bits per key, and about 0.5% false positives in a full layer.
	filterKeysPerWord = 4
	minFilterCapacity = 64
	filterGrowth      = 3
	wordSize          = 8
)

type filterState uint8

const (
	filterComplete filterState = iota
	// filterIncomplete lacks the stored records from nextRequestID on.
	filterIncomplete
	// filterDisabled was dropped because the budget was exhausted.
	filterDisabled
)

// filterBudget is the memory that the filters of all shards share.
type filterBudget struct{ remainingSize atomic.Int64 }

// requestFilter is a Bloom filter of the request IDs of one period of one shard. It grows by adding
// layers. All bits of a key are in one word, so a test costs one cache miss per layer.
type requestFilter struct {
	words     []uint64 // the newest layer
	freeCount int      // its remaining capacity
	older     *requestFilter
	// expectedCount sizes the first layer.
	expectedCount uint32
	state         filterState
	nextRequestID string
}

func computeFilterMask(hash uint64) uint64 {
	return 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63) | 1<<(hash>>30&63)
}

func (f *requestFilter) getWord(hash uint64) *uint64 {
	index, _ := bits.Mul64(hash, uint64(len(f.words)))
	return &f.words[index]
}

func (f *requestFilter) mayContain(hash uint64) bool {
	if f.state != filterComplete {
		return true
	}
	mask := computeFilterMask(hash)
	for layer := f; layer != nil && layer.words != nil; layer = layer.older {
		if *layer.getWord(hash)&mask == mask {
			return true
		}
	}
	return false
}

func (f *requestFilter) add(hash uint64, budget *filterBudget) {
	if f.state == filterDisabled {
		return
	}
	if f.freeCount == 0 {
		capacity := max(minFilterCapacity, int(f.expectedCount)*5/4, len(f.words)*filterKeysPerWord*filterGrowth)
		wordCount := capacity / filterKeysPerWord
		if size := int64(wordCount * wordSize); budget.remainingSize.Add(-size) < 0 {
			budget.remainingSize.Add(size)
			f.release(budget)
			return
		}
		if f.words != nil {
			f.older = &requestFilter{words: f.words, older: f.older}
		}
		f.words, f.freeCount = make([]uint64, wordCount), capacity
	}
	*f.getWord(hash) |= computeFilterMask(hash)
	f.freeCount--
}

// release returns the filter's memory to budget and disables it.
func (f *requestFilter) release(budget *filterBudget) {
	for layer := f; layer != nil; layer = layer.older {
		budget.remainingSize.Add(int64(len(layer.words) * wordSize))
	}
	*f = requestFilter{state: filterDisabled}
}
