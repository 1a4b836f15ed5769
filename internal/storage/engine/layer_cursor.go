package engine

import "bytes"

// layerCursor visits the keys within bounds that a layer has changed, in order.
type layerCursor struct {
	// log starts with the changeCount changes of the layer.
	log         changeLog
	changeCount int
	// runs have the remaining changes. They may include positions beyond changeCount.
	runs [][]sortItem
	// deletions are those of the layer that overlap the bounds.
	deletions []rangeDeletion
	// key is the result of the last moveCursor.
	key []byte
}

// openLayer returns the ranges that l has deleted within bounds. It sorts the changes that no earlier scan has sorted.
// Commits do not wait for that.
func (c *layerCursor) openLayer(buffer *writeBuffer, l layer, bounds KeyRange) (deleted []KeyRange) {
	var deletions []rangeDeletion
	log, runs := l.segment.order[getKindSlot(bounds.Start)].listRuns(bounds.Start[0], func() changeLog {
		buffer.mutex.RLock()
		defer buffer.mutex.RUnlock()
		deletions = l.segment.listRangeDeletions(bounds.Start, l.changeCount)
		return l.segment.changeLog
	})
	*c = layerCursor{log: log, changeCount: l.changeCount, runs: c.runs[:0], deletions: c.deletions[:0]}
	for _, run := range runs {
		if items := log.selectItems(run, bounds); len(items) > 0 {
			c.runs = append(c.runs, items)
		}
	}
	startPrefix, endPrefix := computePrefix(bounds.Start), computePrefix(bounds.End)
	for _, deletion := range deletions {
		if deletion.startPrefix <= endPrefix && startPrefix <= deletion.endPrefix && log.getRange(deletion).Overlaps(bounds) {
			c.deletions, deleted = append(c.deletions, deletion), append(deleted, log.getRange(deletion))
		}
	}
	return deleted
}

// moveCursor returns the last change of the lowest key from target on, or of the next key if target is nil. It returns
// a nil key at the end.
func (c *layerCursor) moveCursor(target []byte) ([]byte, Record) {
	var next sortItem
	for index, run := range c.runs {
		if target != nil {
			run = c.dropItemsBelow(run, target)
		}
		for len(run) > 0 && (int(run[0].position) > c.changeCount || bytes.Equal(c.log.getItemKey(run[0]), c.key)) {
			run = run[1:]
		}
		if c.runs[index] = run; len(run) > 0 && (next.position == 0 || c.log.compareItems(run[0], next) < 0) {
			next = run[0]
		}
	}
	if next.position == 0 {
		return nil, nil
	}
	if c.key = c.log.getItemKey(next); c.log.isDeletedAfter(c.deletions, c.key, next.position) {
		return c.key, nil
	}
	return c.key, c.log.getRecord(&c.log.changes[next.position-1])
}

// dropItemsBelow is an exponential search, because a scan mostly skips few of the items.
func (c *layerCursor) dropItemsBelow(sorted []sortItem, target []byte) []sortItem {
	count := 1
	for ; count <= len(sorted) && c.log.countItemsBelow(sorted[count-1:count], target) == 1; count *= 2 {
		sorted = sorted[count:]
	}
	return sorted[c.log.countItemsBelow(sorted[:min(count-1, len(sorted))], target):]
}
