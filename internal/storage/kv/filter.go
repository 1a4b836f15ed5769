package kv

import (
	"sync/atomic"

	"github.com/puvela/twinkv/internal/storage/hashfilter"
)

const (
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
// layers. A test costs one cache miss per layer.
type requestFilter struct {
	// layers share one array, so a test follows no pointer. Each is filterGrowth times as large as the one before it.
	layers []byte
	// newestSize is that of the last layer, which has room for freeCount more hashes.
	newestSize, freeCount uint32
	// expectedCount sizes the first layer.
	expectedCount uint32
	state         filterState
	nextRequestID string
}

// iterateLayers yields the layers from the newest to the oldest.
func (f *requestFilter) iterateLayers(yield func(hashfilter.Filter) bool) {
	for end, size := len(f.layers), int(f.newestSize); end > 0 && yield(f.layers[end-size:end]); {
		end, size = end-size, size/filterGrowth
	}
}

func (f *requestFilter) mayContain(hash uint64) bool {
	if f.state != filterComplete {
		return true
	}
	for layer := range f.iterateLayers {
		if layer.MayContain(hash) {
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
		size := int64(f.newestSize) * filterGrowth
		if size == 0 {
			size = hashfilter.ComputeSize(max(minFilterCapacity, int(f.expectedCount)*5/4), hashfilter.PreciseBitCount)
		}
		if budget.remainingSize.Add(-size) < 0 {
			budget.remainingSize.Add(size)
			f.release(budget)
			return
		}
		grown := make([]byte, int64(len(f.layers))+size)
		copy(grown, f.layers)
		f.layers, f.newestSize, f.freeCount = grown, uint32(size), uint32(size*8/hashfilter.PreciseBitCount)
	}
	hashfilter.Filter(f.layers[len(f.layers)-int(f.newestSize):]).AddHash(hash)
	f.freeCount--
}

// release returns the filter's memory to budget and disables it.
func (f *requestFilter) release(budget *filterBudget) {
	budget.remainingSize.Add(int64(len(f.layers)))
	*f = requestFilter{state: filterDisabled}
}
