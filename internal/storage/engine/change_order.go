package engine

import (
	"bytes"
	"cmp"
	"runtime"
	"slices"
	"sort"
	"sync"
)

// sortItem refers to a change that is not a range deletion.
type sortItem struct {
	prefix uint64
	// keyStart and keyEnd repeat the location of the key, which saves a cache miss.
	keyStart, keyEnd uint32
	position         uint32
}

func (l *changeLog) makeItem(index int) sortItem {
	c := &l.changes[index]
	return sortItem{c.prefix, c.keyStart, c.recordStart, uint32(index + 1)}
}

func (l *changeLog) getItemKey(item sortItem) []byte {
	return l.data[item.keyStart:item.keyEnd:item.keyEnd]
}

// compareItems orders by key, and the changes of one key from the last to the first.
func (l *changeLog) compareItems(a, b sortItem) int {
	if a.prefix != b.prefix {
		return cmp.Compare(a.prefix, b.prefix)
	}
	if order := bytes.Compare(l.getItemKey(a), l.getItemKey(b)); order != 0 {
		return order
	}
	return cmp.Compare(b.position, a.position)
}

// itemSorter keeps its arrays between uses.
type itemSorter struct {
	items, spare []sortItem
	// job, unless it is nil, may end its step during a sort. The caller checks job.err afterwards.
	job *job
}

const (
	// A pass over the items costs 1 for each, and is charged every passChunkLength items.
	passChunkLength = 8 << 10
	// keyOrderCost is the cost of ordering one item among those with its prefix.
	keyOrderCost = 16
)

func (s *itemSorter) addCost(cost int) {
	if s.job != nil {
		_ = s.job.addCost(cost)
	}
}

// sortItems puts s.items into the order of compareItems. It reads keys only to order the items with equal prefixes.
func (s *itemSorter) sortItems(log *changeLog) {
	s.sortByPrefix()
	var prefetchSum byte
	for start, loadedCount := 0, 0; start < len(s.items); {
		end := start + 1
		for end < len(s.items) && s.items[end].prefix == s.items[start].prefix {
			end++
		}
		s.addCost((end - start) * keyOrderCost)
		if loadedCount < end {
			for ; loadedCount < min(end+prefetchCount, len(s.items)); loadedCount++ {
				prefetchSum += log.data[s.items[loadedCount].keyStart] + log.data[s.items[loadedCount].keyEnd-1]
			}
		}
		log.sortEqualPrefixes(s.items[start:end])
		start = end
	}
	runtime.KeepAlive(prefetchSum)
}

// minRefinedCount is the number of items from which sortEqualPrefixes saves more comparisons of keys than it adds.
const minRefinedCount = 8

// sortEqualPrefixes sorts items that have one prefix. Meanwhile it gives each the eight bytes after those that all share.
func (l *changeLog) sortEqualPrefixes(items []sortItem) {
	prefix := items[0].prefix
	if len(items) >= minRefinedCount {
		shared := l.getItemKey(items[0])
		for _, item := range items[1:] {
			for key := l.getItemKey(item); !bytes.HasPrefix(key, shared); {
				shared = shared[:min(len(shared)-1, len(key))]
			}
		}
		for index := range items {
			items[index].prefix = computePrefix(l.getItemKey(items[index])[len(shared):])
		}
	}
	slices.SortFunc(items, l.compareItems)
	for index := range items {
		items[index].prefix = prefix
	}
}

// sortByPrefix is a radix sort that skips the bytes in which no two prefixes differ.
func (s *itemSorter) sortByPrefix() {
	var differingBits uint64
	for _, item := range s.items {
		differingBits |= item.prefix ^ s.items[0].prefix
	}
	s.spare = slices.Grow(s.spare[:0], len(s.items))[:len(s.items)]
	for shift := 0; shift < 64; shift += 8 {
		if byte(differingBits>>shift) == 0 {
			continue
		}
		var offsets [256]int
		for _, item := range s.items {
			offsets[byte(item.prefix>>shift)]++
		}
		total := 0
		for digit, count := range &offsets {
			offsets[digit], total = total, total+count
		}
		for chunk := range slices.Chunk(s.items, passChunkLength) {
			s.addCost(len(chunk))
			for _, item := range chunk {
				offset := &offsets[byte(item.prefix>>shift)]
				s.spare[*offset] = item
				*offset++
			}
		}
		s.items, s.spare = s.spare, s.items
	}
}

// listFinalChanges returns, in key order, the changes of kind that no later change replaces. It omits the range deletions, and each
// key that list both sets and deletes, unless older may have it. list must no longer grow. The result is valid until the next call.
func (s *itemSorter) listFinalChanges(list *ChangeList, kind *Kind, older runList) []sortItem {
	s.items = s.items[:0]
	if list.kindSlots&(1<<getKindSlot(kind.getRange().Start)) == 0 {
		return nil
	}
	for index := range list.changes {
		if index%passChunkLength == passChunkLength-1 {
			s.addCost(passChunkLength)
		}
		c := &list.changes[index]
		if byte(c.prefix>>56) != kind.Prefix || c.isReplaced || c.isRangeDeletion {
			continue
		}
		if key := list.getKey(c); c.previous == 0 || list.getRecord(c).Exists() || older.mayContain(key, hashStoredKey(key)) {
			s.items = append(s.items, list.makeItem(index))
		}
	}
	s.sortItems(&list.changeLog)
	for _, deletion := range list.listRangeDeletions(kind.getRange().Start, len(list.changes)) {
		covered := list.selectItems(s.items, list.getRange(deletion))
		for index := range covered {
			if covered[index].position < deletion.position {
				covered[index].position = 0
			}
		}
	}
	return slices.DeleteFunc(s.items, func(item sortItem) bool { return item.position == 0 })
}

// selectItems returns the part of sorted whose keys are within bounds.
func (l *changeLog) selectItems(sorted []sortItem, bounds KeyRange) []sortItem {
	sorted = sorted[l.countItemsBelow(sorted, bounds.Start):]
	if l.countItemsBelow(sorted[:min(len(sorted), 1)], bounds.End) == 0 {
		return nil // This common case needs no second search.
	}
	return sorted[:l.countItemsBelow(sorted, bounds.End)]
}

func (l *changeLog) countItemsBelow(sorted []sortItem, key []byte) int {
	prefix := computePrefix(key)
	return sort.Search(len(sorted), func(index int) bool {
		if sorted[index].prefix != prefix {
			return sorted[index].prefix > prefix
		}
		return bytes.Compare(l.getItemKey(sorted[index]), key) >= 0
	})
}

// sortedRuns order the changes of one Kind in a growing list for scans. They are built on demand, so they cost nothing while there
// is no scan. The zero value is empty. It is safe for concurrent use.
type sortedRuns struct {
	mutex sync.Mutex
	// runs cover the first sortedCount changes. Each is immutable, and more than twice as long as the next.
	runs        [][]sortItem
	sortedCount int
}

// listRuns returns the current contents of the list, which it reads with getLog, and the runs of its changes of kind.
func (r *sortedRuns) listRuns(kind byte, getLog func() changeLog) (changeLog, [][]sortItem) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	log := getLog()
	var sorter itemSorter
	for ; r.sortedCount < len(log.changes); r.sortedCount++ {
		if c := &log.changes[r.sortedCount]; !c.isRangeDeletion && byte(c.prefix>>56) == kind {
			sorter.items = append(sorter.items, log.makeItem(r.sortedCount))
		}
	}
	if len(sorter.items) > 0 {
		sorter.sortItems(&log)
		r.addRun(&log, sorter.items)
	}
	return log, slices.Clone(r.runs)
}

func (r *sortedRuns) addRun(log *changeLog, run []sortItem) {
	for last := len(r.runs) - 1; last >= 0 && len(r.runs[last]) <= 2*len(run); last-- {
		run = log.mergeRuns(r.runs[last], run)
		r.runs = slices.Delete(r.runs, last, last+1)
	}
	r.runs = append(r.runs, run)
}

func (l *changeLog) mergeRuns(a, b []sortItem) []sortItem {
	// With ascending keys, b follows most of a.
	lowerCount, _ := slices.BinarySearchFunc(a, b[0], l.compareItems)
	merged := append(make([]sortItem, 0, len(a)+len(b)), a[:lowerCount]...)
	a = a[lowerCount:]
	for len(a) > 0 && len(b) > 0 {
		if l.compareItems(a[0], b[0]) > 0 {
			a, b = b, a
		}
		merged, a = append(merged, a[0]), a[1:]
	}
	return append(append(merged, a...), b...)
}
