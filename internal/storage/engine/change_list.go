package engine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

type changeKind uint8

const (
	changeSet changeKind = iota
	changeDelete
	// changeDeleteRange has the end of the range as its value.
	changeDeleteRange
)

type change struct {
	keyStart, valueStart, end int
	// prefix holds the first eight bytes of the key, so that most comparisons do not read the key.
	prefix       uint64
	kind         changeKind
	isSuperseded bool
}

// ChangeList is a sequence of changes that can be searched by key. Appending touches only its end.
type ChangeList struct {
	data    []byte
	changes []change
	// lastByKey and rangeIndexes cover changes[:indexedCount].
	lastByKey    changeIndex
	rangeIndexes []int
	indexedCount int
	// prefetchSum has no meaning. It keeps loads whose only purpose is to fill the processor's cache.
	prefetchSum uint64
}

const (
	// prefetchCount is the number of changes whose cache misses overlap.
	prefetchCount   = 32
	cacheLineSize   = 64
	maxPrefetchSize = 4 * cacheLineSize
)

func computePrefix(key []byte) uint64 {
	var prefix [8]byte
	copy(prefix[:], key)
	return binary.BigEndian.Uint64(prefix[:])
}

func (l *ChangeList) add(kind changeKind, key, header, body []byte) {
	start := len(l.data)
	l.data = append(append(append(l.data, key...), header...), body...)
	l.changes = append(l.changes, change{kind: kind, keyStart: start, valueStart: start + len(key), end: len(l.data), prefix: computePrefix(key)})
}

// Set implements Writer.
func (l *ChangeList) Set(key, header, body []byte) { l.add(changeSet, key, header, body) }

// Delete implements Writer.
func (l *ChangeList) Delete(key []byte) { l.add(changeDelete, key, nil, nil) }

// DeleteRange implements Writer.
func (l *ChangeList) DeleteRange(start, end []byte) { l.add(changeDeleteRange, start, end, nil) }

func (l *ChangeList) getKey(c *change) []byte   { return l.data[c.keyStart:c.valueStart] }
func (l *ChangeList) getValue(c *change) []byte { return l.data[c.valueStart:c.end] }

func (l *ChangeList) copyChange(c *change, target Writer) {
	switch c.kind {
	case changeSet:
		target.Set(l.getKey(c), l.getValue(c), nil)
	case changeDelete:
		target.Delete(l.getKey(c))
	case changeDeleteRange:
		target.DeleteRange(l.getKey(c), l.getValue(c))
	}
}

func (l *ChangeList) copyTo(target Writer) {
	for index := range l.changes {
		l.copyChange(&l.changes[index], target)
	}
}

type sortItem struct {
	prefix uint64
	index  int
}

// copySortedTo has the effect of copyTo. It omits superseded changes, and sorts those between two range
// deletions by prefix. All changes must be indexed. It returns scratch for reuse.
func (l *ChangeList) copySortedTo(target Writer, scratch []sortItem) []sortItem {
	copyRun := func() {
		slices.SortFunc(scratch, func(a, b sortItem) int {
			if a.prefix != b.prefix {
				return cmp.Compare(a.prefix, b.prefix)
			}
			return a.index - b.index
		})
		for group := range slices.Chunk(scratch, prefetchCount) {
			for _, item := range group {
				c := &l.changes[item.index]
				for offset := c.keyStart; offset < min(c.end, c.keyStart+maxPrefetchSize); offset += cacheLineSize {
					l.prefetchSum += uint64(l.data[offset])
				}
			}
			for _, item := range group {
				l.copyChange(&l.changes[item.index], target)
			}
		}
		scratch = scratch[:0]
	}
	for index := range l.changes {
		if c := &l.changes[index]; c.kind == changeDeleteRange {
			copyRun()
			l.copyChange(c, target)
		} else if !c.isSuperseded {
			scratch = append(scratch, sortItem{c.prefix, index})
		}
	}
	copyRun()
	return scratch
}

// UpdateIndex makes all changes visible to Find.
func (l *ChangeList) UpdateIndex() {
	l.lastByKey.reserve(len(l.changes))
	for group := range slices.Chunk(l.changes[l.indexedCount:], prefetchCount) {
		var hashes [prefetchCount]uint32
		for i := range group {
			hashes[i] = hashKey(l.getKey(&group[i]))
		}
		for _, hash := range hashes[:len(group)] {
			l.prefetchSum += uint64(l.lastByKey.getFirstSlot(hash).hash)
		}
		for i := range group {
			if c := &group[i]; c.kind == changeDeleteRange {
				l.rangeIndexes = append(l.rangeIndexes, l.indexedCount)
			} else {
				slot := l.findSlot(l.getKey(c), hashes[i])
				if slot.position != 0 {
					l.changes[slot.position-1].isSuperseded = true
				}
				*slot = indexSlot{hash: hashes[i], position: uint32(l.indexedCount + 1)}
			}
			l.indexedCount++
		}
	}
}

func (l *ChangeList) findSlot(key []byte, hash uint32) *indexSlot {
	return l.lastByKey.findSlot(hash, func(position uint32) bool {
		c := &l.changes[position-1]
		return c.valueStart-c.keyStart == len(key) && c.prefix == computePrefix(key) && (len(key) <= 8 || bytes.Equal(l.getKey(c), key))
	})
}

// Find reports whether an indexed change affects key, and if so whether key exists afterwards.
func (l *ChangeList) Find(key []byte) (value []byte, exists, isChanged bool) {
	if l.indexedCount == 0 {
		return nil, false, false
	}
	index := int(l.findSlot(key, hashKey(key)).position) - 1
	for _, rangeIndex := range slices.Backward(l.rangeIndexes) {
		if c := &l.changes[rangeIndex]; rangeIndex < index {
			break
		} else if bytes.Compare(l.getKey(c), key) <= 0 && bytes.Compare(key, l.getValue(c)) < 0 {
			return nil, false, true
		}
	}
	if index < 0 {
		return nil, false, false
	}
	return l.getValue(&l.changes[index]), l.changes[index].kind == changeSet, true
}

// FindChange is Find for all changes. It returns no value for a deleted key.
func (l *ChangeList) FindChange(key []byte) (value []byte, isChanged bool) {
	l.UpdateIndex()
	value, _, isChanged = l.Find(key)
	return value, isChanged
}

// Reset removes all changes and keeps the memory.
func (l *ChangeList) Reset() {
	l.lastByKey.reset(l.indexedCount)
	l.data, l.changes, l.rangeIndexes, l.indexedCount = l.data[:0], l.changes[:0], l.rangeIndexes[:0], 0
}
