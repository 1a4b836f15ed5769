package engine

import (
	"maps"
	"math/rand/v2"
	"sync"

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

// garbageSampler is the state of sampleChanges.
type garbageSampler struct {
	// byKind is indexed by changeKind, and belongs to one round of reclaimSpace.
	byKind [changeDeleteRange + 1]changeSampler
	// sampledEnd is the sequence up to which the changes have been offered to byKind.
	sampledEnd sequence
}

// sampleChanges adds the garbage that the new changes of log produce in the tables. log starts at the sequence start,
// and Pebble must hold all earlier changes and none of these. It requires flush.mutex.
func (e *pebbleEngine) sampleChanges(log *changeLog, start sequence) {
	sampler := &e.flush.sampler
	for index := int(sampler.sampledEnd - start); index < len(log.changes); index++ {
		c := &log.changes[index]
		if c.previous != 0 {
			continue // The replaced value never reaches a table.
		}
		if weight := sampler.byKind[c.kind].takeWeight(); weight > 0 {
			key, end := log.getKey(c), []byte(nil)
			if c.kind == changeDeleteRange {
				end = log.getValue(c)
			}
			e.reclaim.garbage.addSize(string(key[:min(len(key), bucketSize)]), int64(weight)*e.measureKeys(key, end))
		}
	}
	sampler.sampledEnd = start + sequence(len(log.changes))
}

// finishSamplingRound brings the garbage estimate up to date without a flush.
func (e *pebbleEngine) finishSamplingRound() {
	e.flush.mutex.Lock()
	defer e.flush.mutex.Unlock()
	log, start := e.buffer.getActiveChanges()
	e.sampleChanges(&log, start)
	clear(e.flush.sampler.byKind[:])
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
