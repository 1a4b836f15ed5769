package engine

import (
	"hash/maphash"
	"slices"
	"sync"

	"github.com/puvela/twinkv/internal/storage/hashfilter"
)

const (
	// A keySource's layers start at minLayerCapacity keys and grow by layerGrowth.
	minLayerCapacity = 64 << 10
	layerGrowth      = 4
	// addStepCount bounds the hashes that are added while lookups wait.
	addStepCount = 512
)

// keyFilter proves that a key is absent from Pebble, with one cache miss for each level and no use of the block
// cache (journal/key-filter.md). It is safe for concurrent use.
//
// Invariant: each key that Pebble holds matches tables or one of sources. Nothing requires the reverse, so tables
// may describe files that compactions have replaced since. A source is dropped only together with a new listing of
// tables that began after all keys of the source had reached tables.
type keyFilter struct {
	mutex  sync.RWMutex
	tables tableFilters
	// sources describe the keys that tables may lack. The last one receives the hashes of addHashes.
	sources []*keySource
}

// keySource describes keys on their way into tables. keyFilter.mutex guards its fields.
type keySource struct {
	// Every key in bounds matches, and every key whose hash is in one of layers.
	bounds KeyRange
	layers []hashfilter.Filter
	// hashCount covers all layers. freeCount is the remaining capacity of the last, and expectedCount sizes the first.
	hashCount, freeCount, expectedCount int
	// isInTables is set once every key has reached a table.
	isInTables bool
}

// newKeyFilter returns a filter that matches every key until the first replaceTables.
func newKeyFilter() *keyFilter {
	return &keyFilter{sources: []*keySource{{bounds: allKeys, isInTables: true}, {}}}
}

func computeFilterHash(key []byte) uint64 { return maphash.Bytes(keySeed, key) }

func (f *keyFilter) mayContain(key []byte) bool {
	hash := computeFilterHash(key)
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	for _, source := range f.sources {
		if source.bounds.Contains(key) {
			return true
		}
		for _, layer := range source.layers {
			if layer.MayContain(hash) {
				return true
			}
		}
	}
	return f.tables.mayContain(key)
}

// addHashes must follow the commit of the keys to a memtable, so that a flush after sealSource includes them. Until it
// returns, lookups must find the keys elsewhere.
func (f *keyFilter) addHashes(hashes []uint64) {
	for step := range slices.Chunk(hashes, addStepCount) {
		f.mutex.Lock()
		f.sources[len(f.sources)-1].addHashes(step)
		f.mutex.Unlock()
	}
}

func (s *keySource) addHashes(hashes []uint64) {
	if s.freeCount < len(hashes) {
		s.freeCount = max(minLayerCapacity, s.expectedCount, s.hashCount*(layerGrowth-1))
		s.layers = append(s.layers, hashfilter.MakeFilter(s.freeCount))
	}
	layer := s.layers[len(s.layers)-1]
	for _, hash := range hashes {
		layer.AddHash(hash)
	}
	s.hashCount += len(hashes)
	s.freeCount -= len(hashes)
}

// sealSource precedes a flush. It returns the source of the hashes that were added since the previous call.
func (f *keyFilter) sealSource() *keySource {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	sealed := f.sources[len(f.sources)-1]
	f.sources = append(f.sources, &keySource{expectedCount: 2 * sealed.hashCount})
	return sealed
}

// addRangeSource precedes the ingestion of keys within bounds.
func (f *keyFilter) addRangeSource(bounds KeyRange) *keySource {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.sources = slices.Insert(f.sources, 0, &keySource{bounds: bounds})
	return f.sources[0]
}

// finishSource follows the flush or the ingestion of the keys of source.
func (f *keyFilter) finishSource(source *keySource) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	source.isInTables = true
}

// replaceTables calls listTables if that can make the filter more selective. listTables must describe all tables of one
// instant during its call. Calls of replaceTables must not overlap.
func (f *keyFilter) replaceTables(listTables func(previous tableFilters) (tableFilters, error)) error {
	f.mutex.RLock()
	previous := f.tables
	covered := slices.DeleteFunc(slices.Clone(f.sources), func(source *keySource) bool { return !source.isInTables })
	f.mutex.RUnlock()
	if len(covered) == 0 && !previous.hasDeletedFile {
		return nil
	}
	tables, err := listTables(previous)
	if err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.tables = tables
	f.sources = slices.DeleteFunc(f.sources, func(source *keySource) bool { return slices.Contains(covered, source) })
	return nil
}
