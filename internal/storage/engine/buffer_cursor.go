package engine

import (
	"bytes"
	"slices"
)

// bufferCursor visits the keys within bounds that a writeBuffer has changed up to one sequence, in order.
type bufferCursor struct {
	buffer *writeBuffer
	bounds KeyRange
	// layers are ordered from the newest segment to the oldest.
	layers []cursorLayer
	// key is nil after the last key. exists is false if the buffer has deleted it.
	key, value []byte
	exists     bool
	// isSorted is set once the layers have allRuns.
	isSorted bool
}

type cursorLayer struct {
	segment *segment
	// head has the visible changes of segment. Of its range deletions, seekFirst keeps those that overlap the bounds.
	head changeLog
	// runs have the remaining changes. They may include positions beyond head.
	runs [][]sortItem
	// allRuns order the changes of sorted, which starts with head. allDeletions are all range deletions of head.
	sorted       changeLog
	allRuns      [][]sortItem
	allDeletions []rangeDeletion
}

// openCursor calls openTables while no segment is sealed or released, so that the tables and the cursor together have
// every change up to at. The caller must call seekFirst before it reads the cursor, and release afterwards.
func (b *writeBuffer) openCursor(at sequence, bounds KeyRange, openTables func()) *bufferCursor {
	c := &bufferCursor{buffer: b, bounds: bounds}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if at == latestSequence {
		b.storeDeferredRecords()
	}
	for _, s := range [...]*segment{b.active, b.sealed} {
		if count := s.countChangesAt(at); count > 0 {
			s.scanCount.Add(1)
			c.layers = append(c.layers, cursorLayer{segment: s, head: s.getHead(count)})
		}
	}
	openTables()
	return c
}

func (c *bufferCursor) release() {
	for _, layer := range c.layers {
		layer.segment.scanCount.Add(-1)
	}
}

// sortLayers sorts the changes that no earlier scan has sorted. Commits do not wait for it.
func (c *bufferCursor) sortLayers() {
	for index := range c.layers {
		layer := &c.layers[index]
		layer.allDeletions = layer.head.rangeDeletions
		layer.sorted, layer.allRuns = layer.segment.order.listRuns(func() changeLog {
			c.buffer.mutex.RLock()
			defer c.buffer.mutex.RUnlock()
			return layer.segment.changeLog
		})
	}
	c.isSorted = true
}

// seekFirst moves to the lowest key within c.bounds, which may have changed since the previous call.
func (c *bufferCursor) seekFirst() {
	if !c.isSorted {
		c.sortLayers()
	}
	c.key = nil
	startPrefix, endPrefix := computePrefix(c.bounds.Start), computePrefix(c.bounds.End)
	for index := range c.layers {
		layer := &c.layers[index]
		layer.runs = layer.runs[:0]
		for _, run := range layer.allRuns {
			if items := layer.sorted.selectItems(run, c.bounds); len(items) > 0 {
				layer.runs = append(layer.runs, items)
			}
		}
		var overlapping []rangeDeletion
		for _, deletion := range layer.allDeletions {
			isNear := deletion.startPrefix <= endPrefix && startPrefix <= deletion.endPrefix
			if isNear && layer.head.getRange(deletion).Overlaps(c.bounds) {
				overlapping = append(overlapping, deletion)
			}
		}
		layer.head.rangeDeletions = overlapping
	}
	c.advanceKey()
}

// advanceKey moves to the lowest key above c.key.
func (c *bufferCursor) advanceKey() {
	previousKey := c.key
	c.key = nil
	for index := range c.layers {
		layer := &c.layers[index]
		item, found := layer.findNextItem(previousKey)
		if !found {
			continue
		}
		if key := layer.head.getItemKey(item); c.key == nil || bytes.Compare(key, c.key) < 0 {
			c.key = key
			c.value, c.exists, _ = layer.head.resolveKey(key, item.position)
			c.exists = c.exists && findDeletionEnd(c.layers[:index], key) == nil
		}
	}
}

// findNextItem drops the changes of skippedKey, and returns the last change of the lowest remaining key.
func (l *cursorLayer) findNextItem(skippedKey []byte) (next sortItem, found bool) {
	isRemaining := func(item sortItem) bool {
		return int(item.position) <= len(l.head.changes) && !bytes.Equal(l.head.getItemKey(item), skippedKey)
	}
	for index, run := range l.runs {
		first := slices.IndexFunc(run, isRemaining)
		if first < 0 {
			l.runs[index] = nil
			continue
		}
		l.runs[index] = run[first:]
		if !found || l.head.compareItems(run[first], next) < 0 {
			next, found = run[first], true
		}
	}
	return next, found
}

// findDeletionEnd returns the end of a range that contains key and that one of layers deletes, or nil.
func findDeletionEnd(layers []cursorLayer, key []byte) []byte {
	for index := range layers {
		if end := layers[index].head.findDeletionEnd(key, 0); end != nil {
			return end
		}
	}
	return nil
}

// visitThrough passes the existing keys up to and including last to visit, or all of them if last is nil. It reports
// whether the buffer changes last, and whether visit has accepted all keys.
func (c *bufferCursor) visitThrough(last []byte, visit func(key, value []byte) bool) (isChanged, proceed bool) {
	for c.key != nil && (last == nil || bytes.Compare(c.key, last) <= 0) {
		if c.exists && !visit(c.key, c.value) {
			return false, false
		}
		isChanged = bytes.Equal(c.key, last)
		c.advanceKey()
	}
	return isChanged, true
}

// changesRange reports whether a buffered change affects a key within bounds.
func (b *writeBuffer) changesRange(bounds KeyRange) bool {
	c := b.openCursor(latestSequence, bounds, func() {})
	defer c.release()
	c.seekFirst()
	return c.key != nil || slices.ContainsFunc(c.layers, func(l cursorLayer) bool { return len(l.head.rangeDeletions) > 0 })
}
