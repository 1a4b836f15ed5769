package engine

import (
	"slices"
	"sync"
)

// keyFilter proves that a key is absent from Pebble, with one cache miss for each level and no use of the block
// cache (journal/key-filter.md). It is safe for concurrent use.
//
// Invariant: each key that Pebble holds, and the writeBuffer does not, matches tables or one of sources. Nothing requires
// the reverse, so tables may describe files that compactions have replaced since. A source is dropped only together with
// a new listing of tables that began after all keys of the source had reached tables.
type keyFilter struct {
	mutex  sync.RWMutex
	tables tableFilters
	// sources describe the keys that tables may lack.
	sources []*keySource
}

// keySource describes keys on their way into tables. keyFilter.mutex guards its fields.
type keySource struct {
	// Every key in bounds matches.
	bounds KeyRange
	// isInTables is set once every key has reached a table.
	isInTables bool
}

// newKeyFilter returns a filter that matches every key until the first replaceTables.
func newKeyFilter() *keyFilter {
	return &keyFilter{sources: []*keySource{{bounds: allKeys, isInTables: true}}}
}

// markPossibleKeys sets isPossible[i] unless keys[i] is proven to be absent.
func (f *keyFilter) markPossibleKeys(keys [][]byte, isPossible []bool) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	for _, source := range f.sources {
		for index, key := range keys {
			isPossible[index] = isPossible[index] || source.bounds.Contains(key)
		}
	}
	f.tables.markPossibleKeys(keys, isPossible)
}

func (f *keyFilter) mayContain(key []byte) bool {
	var isPossible [1]bool
	f.markPossibleKeys([][]byte{key}, isPossible[:])
	return isPossible[0]
}

func (f *keyFilter) getResidentSize() int64 {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return f.tables.totalSize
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
