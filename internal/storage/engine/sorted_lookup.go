package engine

import (
	"slices"
	"sync"
)

// sortedLookup keeps the last block that it has read of each run, so lookups of nearby keys share their reads. The zero
// value is ready for use.
type sortedLookup struct{ readers []blockReader }

var sortedLookupPool = sync.Pool{New: func() any { return &sortedLookup{} }}

func (l *sortedLookup) getReader(runIndex int) *blockReader {
	l.readers = append(l.readers, make([]blockReader, max(runIndex+1-len(l.readers), 0))...)
	return &l.readers[runIndex]
}

// returnLookup keeps no block, so which reads reach a file does not depend on the pool.
func (l *sortedLookup) returnLookup() {
	for index := range l.readers {
		l.readers[index].ForgetBlock()
	}
	sortedLookupPool.Put(l)
}

func (d *database) CollectRecords(keys [][]byte, records *ChangeList) {
	if d.base != nil {
		return
	}
	lookup := sortedLookupPool.Get().(*sortedLookup)
	defer lookup.returnLookup()
	for group := range slices.Chunk(keys, prefetchCount) {
		isChanged, current := d.buffer.markChangedKeys(group)
		for index, key := range group {
			if isChanged[index] {
				continue
			}
			if record, err := current.trees[d.getKindIndex(key)].runs.searchRuns(lookup.getReader, key); err == nil {
				records.SetRecord(key, record)
			}
		}
		current.releaseReader()
	}
}

// markChangedKeys takes up to prefetchCount keys. The caller must release rest, which has those that are not changed.
func (b *writeBuffer) markChangedKeys(keys [][]byte) (isChanged [prefetchCount]bool, rest *version) {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	for index, key := range keys {
		for _, s := range [...]*segment{b.active, b.sealed} {
			if _, isChanged[index] = s.findInHead(key, len(s.changes)); isChanged[index] {
				break
			}
		}
	}
	return isChanged, b.version.addReader()
}

// sortedReader is a Reader of a version, for one goroutine whose calls of Get have ascending keys.
type sortedReader struct {
	state
	lookup sortedLookup
}

func (r *sortedReader) Get(key, buffer []byte) ([]byte, bool, error) {
	record, err := r.version.trees[r.database.getKindIndex(key)].runs.searchRuns(r.lookup.getReader, key)
	if err != nil {
		return nil, false, err
	}
	return hookedReader{database: r.database}.completeValue(r.version, key, buffer, record, true)
}
