package engine

import (
	"bytes"
	"runtime"
	"slices"
	"sort"
)

// runID identifies a run within one process, also while a merge changes its tables.
type runID uint64

// run is a sorted sequence of records with distinct keys. A run in a version is immutable.
type run struct {
	id runID
	// tier is the number of merges that its records have passed.
	tier int
	// tables are in key order. There is at least one, and only the last may have no records.
	tables []*keyTable
	// start hides the lower keys, which a merge has moved to another run.
	start []byte
}

func (r *run) getDeletions() RangeSet { return r.tables[len(r.tables)-1].deletions }

// listTablesFrom returns the tables that may have key or a higher one.
func (r *run) listTablesFrom(key []byte) []*keyTable {
	tables := r.tables
	if tables[len(tables)-1].recordCount == 0 {
		tables = tables[:len(tables)-1]
	}
	return tables[sort.Search(len(tables), func(index int) bool { return bytes.Compare(key, tables[index].index.GetEnd()) < 0 }):]
}

// findTable returns the only table that may have key, or nil.
func (r *run) findTable(key []byte) *keyTable {
	tables := r.tables
	if len(tables) > 1 {
		tables = r.listTablesFrom(key)
	}
	if len(tables) == 0 || len(r.start) > 0 && bytes.Compare(key, r.start) < 0 {
		return nil
	}
	return tables[0]
}

// runList is ordered from the newest run to the oldest. The first record of a key decides.
type runList []*run

// findRecord returns the record of key, which is valid until the next use of reader.
func (l runList) findRecord(reader *blockReader, key []byte) (Record, error) {
	return l.searchRuns(func(int) *blockReader { return reader }, key)
}

// searchRuns is findRecord with a reader for each index of a run.
func (l runList) searchRuns(getReader func(runIndex int) *blockReader, key []byte) (Record, error) {
	hash := hashStoredKey(key)
	for runIndex, r := range l {
		if t := r.findTable(key); t != nil && t.mayContain(hash) {
			reader := getReader(runIndex)
			reader.file.handle = t.file.handle
			found, err := reader.FindKey(&reader.file, &t.index, key)
			if err != nil {
				return nil, t.classifyBlockError(key, err)
			}
			if found {
				return reader.Value, nil
			}
		}
		if r.getDeletions().ContainsKey(key) {
			break
		}
	}
	return nil, nil
}

// mayContain returns false only if no run has a record of key, which has that hash. It does no I/O.
func (l runList) mayContain(key []byte, hash uint64) bool {
	for _, r := range slices.Backward(l) { // The oldest run has most keys.
		if t := r.findTable(key); t != nil && t.mayContain(hash) {
			return true
		}
	}
	return false
}

// markPossibleKeys sets isPossible[i] if mayContain accepts keys[i]. It takes up to prefetchCount keys. If they have
// ascending IDs, such as counters or timestamps, the summaries exclude most tables without a cache miss in their filters.
func (l runList) markPossibleKeys(kind *Kind, keys [][]byte, isPossible []bool) {
	var hashes [prefetchCount]uint64
	var tables [prefetchCount]*keyTable
	var prefetchSum byte
	lowest, highest := keys[0][kind.SummaryOffset:], keys[0][kind.SummaryOffset:]
	for index, key := range keys {
		hashes[index] = hashStoredKey(key)
		if suffix := key[kind.SummaryOffset:]; bytes.Compare(suffix, lowest) < 0 {
			lowest = suffix
		} else {
			highest = selectHigherKey(highest, suffix)
		}
	}
	var endBuffer [128]byte
	end := append(append(endBuffer[:0], highest...), 0)
	for _, r := range l {
		if kind.SummaryOffset > 0 && !slices.ContainsFunc(r.tables, func(t *keyTable) bool { return t.summary.mayHaveSuffix(lowest, end) }) {
			continue
		}
		for index, key := range keys {
			if tables[index] = nil; !isPossible[index] {
				tables[index] = r.findTable(key)
			}
		}
		for index, t := range tables[:len(keys)] {
			if t != nil && t.filter != nil {
				prefetchSum += t.filter.LoadLine(hashes[index])
			}
		}
		for index, t := range tables[:len(keys)] {
			isPossible[index] = isPossible[index] || t != nil && t.mayContain(hashes[index])
		}
	}
	runtime.KeepAlive(prefetchSum)
}

func (l runList) estimateRecordCount(bounds KeyRange) (total int64) {
	for _, r := range l {
		visible := KeyRange{selectHigherKey(bounds.Start, r.start), bounds.End}
		for _, t := range r.listTablesFrom(visible.Start) {
			if visible.isEmpty() || bytes.Compare(t.index.GetBoundary(0), visible.End) >= 0 {
				break
			}
			total += int64(t.estimateShare(visible) * float64(t.recordCount))
		}
	}
	return total
}

// runTotals are sums over tables.
type runTotals struct {
	size, recordCount, hiddenCount int64
	hasDamagedFile                 bool
}

func (l runList) sumTables() (totals runTotals) {
	for _, r := range l {
		for _, t := range r.tables {
			totals.size += t.info.size
			totals.recordCount += t.recordCount
			totals.hiddenCount += t.hiddenCount
			totals.hasDamagedFile = totals.hasDamagedFile || t.file.isDamaged.Load()
		}
	}
	return totals
}

// listDamagedRanges returns the parts of unreadable blocks that no newer run has deleted. intactCount is the number of
// runs before the first one that has any.
func (l runList) listDamagedRanges() (ranges []KeyRange, intactCount int) {
	if !l.sumTables().hasDamagedFile {
		return nil, len(l)
	}
	var deleted RangeSet
	for _, r := range l {
		for _, t := range r.tables {
			for _, damaged := range t.getDamagedRanges() {
				ranges = append(ranges, deleted.listGaps(KeyRange{selectHigherKey(damaged.Start, r.start), damaged.End})...)
			}
		}
		if len(ranges) == 0 {
			intactCount++
		}
		deleted = deleted.AddRanges(r.getDeletions()...)
	}
	return ranges, intactCount
}
