package engine

import (
	"bytes"
	"cmp"
)

// source is the position of an iterator in one layer or run.
type source struct {
	// key is nil after the last record.
	key    []byte
	record Record
	// prefix is that of key.
	prefix uint64
	// age orders the sources. The newest has zero.
	age int
	// hidden has the ranges that newer sources have deleted, except those that end below key.
	hidden RangeSet
	// isBuffered selects one of the two cursors.
	isBuffered bool
	buffered   layerCursor
	flushed    runCursor
}

// skipHiddenRange returns the lowest key from key on that no newer source has deleted. key must not decrease.
func (s *source) skipHiddenRange(key []byte) (visible []byte, isHidden bool) {
	if s.hidden = s.hidden.dropBelow(key); len(s.hidden) > 0 && bytes.Compare(s.hidden[0].Start, key) <= 0 {
		return s.hidden[0].End, true
	}
	return key, false
}

// moveSource moves to the first visible record from target on, or to the next one if target is nil.
func (s *source) moveSource(target []byte) (err error) {
	for {
		switch {
		case s.isBuffered:
			s.key, s.record = s.buffered.moveCursor(target)
		case target == nil:
			s.key, s.record, err = s.flushed.advanceCursor(s)
		default:
			s.key, s.record, err = s.flushed.seekCursor(s, target)
		}
		isHidden := false
		if s.key != nil && len(s.hidden) > 0 {
			target, isHidden = s.skipHiddenRange(s.key)
		}
		if !isHidden {
			s.prefix = computePrefix(s.key)
			return err
		}
	}
}

func (s *source) precedes(other *source) bool {
	if s.prefix != other.prefix {
		return s.prefix < other.prefix
	}
	order := bytes.Compare(s.key, other.key)
	return order < 0 || order == 0 && s.age < other.age
}

// iterator merges layers and runs of one Kind. For each key that no deleted range hides, it has the newest record,
// which may be a tombstone. It moves only forward. The zero value is ready for openSources.
type iterator struct {
	// sources[:sourceCount] are in use. The others keep their memory.
	sources     []*source
	sourceCount int
	// heap has the sources that have a key, and first the one that precedes all others.
	heap        []*source
	isStarted   bool
	previousKey []byte
	// deleted has the ranges that the layers have deleted.
	deleted RangeSet
	options cursorOptions
	// err ends the iteration.
	err error
}

// openSources must be followed by seekKey. buffer may be nil if there are no layers.
func (it *iterator) openSources(buffer *writeBuffer, kind *Kind, bounds KeyRange, layers []layer, runs runList) {
	it.sourceCount, it.heap, it.isStarted, it.err, it.options.epoch = 0, it.heap[:0], false, nil, 0
	var hidden RangeSet
	for _, l := range layers {
		if l.changeCount > 0 {
			hidden = hidden.AddRanges(it.addSource(hidden, true).buffered.openLayer(buffer, l, bounds)...)
		}
	}
	it.deleted = hidden
	for index, r := range runs {
		it.addSource(hidden, false).flushed.openRun(r, kind, bounds, &it.options)
		if index+1 < len(runs) {
			hidden = hidden.AddRanges(r.getDeletions().selectOverlapping(bounds)...)
		}
	}
}

func (it *iterator) addSource(hidden RangeSet, isBuffered bool) *source {
	if it.sourceCount == len(it.sources) {
		it.sources = append(it.sources, &source{age: it.sourceCount})
	}
	added := it.sources[it.sourceCount]
	it.sourceCount++
	added.hidden, added.isBuffered = hidden, isBuffered
	return added
}

// forgetSources drops every reference to a segment or a table.
func (it *iterator) forgetSources() {
	if it.sourceCount == 0 && !it.isStarted {
		return
	}
	for _, s := range it.sources {
		s.flushed.reader.ForgetBlock()
		*s = source{age: s.age, flushed: runCursor{reader: blockReader{Block: s.flushed.reader.Block}}}
	}
	it.sourceCount, it.isStarted, it.deleted, it.options = 0, false, nil, cursorOptions{}
}

func (it *iterator) isValid() bool     { return len(it.heap) > 0 && it.err == nil }
func (it *iterator) getKey() []byte    { return it.heap[0].key }
func (it *iterator) getRecord() Record { return it.heap[0].record }

// seekKey moves to the first key that is not below target.
func (it *iterator) seekKey(target []byte) {
	if it.isStarted {
		for it.isValid() && bytes.Compare(it.getKey(), target) < 0 {
			it.moveFirstSource(target)
		}
		return
	}
	it.isStarted = true
	for _, s := range it.sources[:it.sourceCount] {
		// After ErrNotCached, the other sources start to load their blocks too.
		if it.err = cmp.Or(it.err, s.moveSource(target)); s.key != nil {
			it.heap = append(it.heap, s)
		}
	}
	for index := len(it.heap)/2 - 1; index >= 0; index-- {
		it.siftDown(index)
	}
}

// advanceKey moves to the next key.
func (it *iterator) advanceKey() {
	it.previousKey = append(it.previousKey[:0], it.getKey()...)
	for it.moveFirstSource(nil); it.isValid() && bytes.Equal(it.getKey(), it.previousKey); {
		it.moveFirstSource(nil)
	}
}

func (it *iterator) moveFirstSource(target []byte) {
	if it.err = it.heap[0].moveSource(target); it.heap[0].key == nil {
		last := len(it.heap) - 1
		it.heap[0], it.heap = it.heap[last], it.heap[:last]
	}
	it.siftDown(0)
}

// siftDown is heap.Fix without its calls through an interface.
func (it *iterator) siftDown(index int) {
	heap := it.heap
	for child := 2*index + 1; child < len(heap); index, child = child, 2*child+1 {
		if child+1 < len(heap) && heap[child+1].precedes(heap[child]) {
			child++
		}
		if !heap[child].precedes(heap[index]) {
			return
		}
		heap[index], heap[child] = heap[child], heap[index]
	}
}
