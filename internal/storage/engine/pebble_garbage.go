package engine

import (
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// bucketSize is the length of the key prefix that garbage is attributed to.
	bucketSize = 5
	// The first exactCount changes of each kind in a round are measured, and as many again each time their number
	// has grown by a factor of e: about 250 of 40,000.
	exactCount = 32
	// The size of a deleted range is that of its first maxMeasuredKeyCount keys, plus Pebble's estimate of the rest.
	// That estimate alone would miss a few large values, because it divides a table's values evenly among its keys.
	maxMeasuredKeyCount = 512
)

// garbageEstimate holds the bytes that overwrites and deletions have made unreachable, by bucket.
type garbageEstimate struct {
	// round restarts the sampling when it changes.
	round atomic.Uint64

	mutex sync.Mutex
	sizes map[string]int64
}

func (g *garbageEstimate) addSize(bucket string, size int64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.sizes[bucket] += size
	if g.sizes[bucket] <= 0 {
		delete(g.sizes, bucket)
	}
}

func (g *garbageEstimate) getSizes() map[string]int64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return maps.Clone(g.sizes)
}

// changeSampler selects a logarithmic number of the changes in a round. The zero value selects the next change.
type changeSampler struct {
	seenCount int
	// The changes are divided into strata of growing size. The current one ends at stratumEnd, has stratumSize
	// changes, and is represented by the one at selectedIndex.
	stratumEnd, stratumSize, selectedIndex int
}

// takeWeight returns the number of changes that the next one represents, which is usually zero.
func (s *changeSampler) takeWeight() int {
	index := s.seenCount
	s.seenCount++
	if index == s.stratumEnd {
		s.stratumSize = 1 + index/exactCount
		s.stratumEnd, s.selectedIndex = index+s.stratumSize, index+rand.IntN(s.stratumSize)
	}
	if index != s.selectedIndex {
		return 0
	}
	return s.stratumSize
}

// sampleChange must be called before the change is committed. end is nil for a single key.
func (b *pebbleBatch) sampleChange(kind changeKind, start, end []byte) {
	if weight := b.samplers[kind].takeWeight(); weight > 0 {
		size := b.engine.measureKeys(start, end)
		b.engine.reclaim.garbage.addSize(string(start[:min(len(start), bucketSize)]), int64(weight)*size)
	}
}

// measureKeys reads no blob file. After an error its result is too low, which only delays a compaction.
func (e *pebbleEngine) measureKeys(start, end []byte) (size int64) {
	if end == nil && !e.filter.mayContain(start) {
		return 0
	}
	iterator, err := e.db.NewIter(&pebble.IterOptions{UpperBound: end})
	if err != nil {
		return 0
	}
	defer iterator.Close()
	measureItem := func() int64 {
		value := iterator.LazyValue()
		return int64(len(iterator.Key()) + value.Len())
	}
	if end == nil {
		if iterator.SeekPrefixGE(start) {
			return measureItem()
		}
		return 0
	}
	isValid := iterator.SeekGE(start)
	for count := 0; isValid && count < maxMeasuredKeyCount; count++ {
		size += measureItem()
		isValid = iterator.Next()
	}
	if isValid {
		remainingSize, _ := e.EstimateSize(iterator.Key(), end)
		size += remainingSize
	}
	return size
}
