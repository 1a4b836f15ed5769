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
	lines     hashfilter.Filter // the newest layer
	freeCount int               // its remaining capacity
	older     *requestFilter
	// expectedCount sizes the first layer.
	expectedCount uint32
	state         filterState
	nextRequestID string
}

func (f *requestFilter) mayContain(hash uint64) bool {
	if f.state != filterComplete {
		return true
	}
	for layer := f; layer != nil && layer.lines != nil; layer = layer.older {
		if layer.lines.MayContain(hash) {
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
		capacity := max(minFilterCapacity, int(f.expectedCount)*5/4, len(f.lines)*8/hashfilter.PreciseBitCount*filterGrowth)
		if size := hashfilter.ComputeSize(capacity, hashfilter.PreciseBitCount); budget.remainingSize.Add(-size) < 0 {
			budget.remainingSize.Add(size)
			f.release(budget)
			return
		}
		if f.lines != nil {
			f.older = &requestFilter{lines: f.lines, older: f.older}
		}
		f.lines, f.freeCount = hashfilter.MakeFilter(capacity, hashfilter.PreciseBitCount), capacity
	}
	f.lines.AddHash(hash)
	f.freeCount--
}

// release returns the filter's memory to budget and disables it.
func (f *requestFilter) release(budget *filterBudget) {
	for layer := f; layer != nil; layer = layer.older {
		budget.remainingSize.Add(int64(len(layer.lines)))
	}
	*f = requestFilter{state: filterDisabled}
}
