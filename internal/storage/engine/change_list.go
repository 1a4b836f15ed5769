package engine

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/invariants"
)

type changeKind uint8

const (
	changeSet changeKind = iota
	changeDelete
	// changeDeleteRange has the end of the range as its value.
	changeDeleteRange
)

// A position is one more than the index of a change. Zero means no change.
type change struct {
	// prefix holds the first eight bytes of the key, so that most comparisons do not read the key.
	prefix                    uint64
	keyStart, valueStart, end uint32
	// previous and next are the positions of the adjacent changes of the same key, not counting range deletions.
	previous, next uint32
	kind           changeKind
}

// rangeDeletion repeats the prefixes of the bounds of a changeDeleteRange, so that a search reads few keys.
type rangeDeletion struct {
	startPrefix, endPrefix uint64
	position               uint32
}

// changeLog is a sequence of changes. Its arrays are only appended to, except for change.next. So a copy of it stays
// readable without a lock while the original grows.
type changeLog struct {
	data           []byte
	changes        []change
	rangeDeletions []rangeDeletion
}

// ChangeList is a sequence of changes that can be searched by key. Appending touches only its end.
type ChangeList struct {
	changeLog
	// lastByKey, rangeDeletions and the links between changes cover changes[:indexedCount].
	lastByKey    changeIndex
	indexedCount int
	// prefetchSum has no meaning. It keeps loads whose only purpose is to fill the processor's cache.
	prefetchSum uint64
}

const (
	// prefetchCount is the number of changes whose cache misses overlap.
	prefetchCount = 32
	cacheLineSize = 64
)

func computePrefix(key []byte) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	var prefix [8]byte
	copy(prefix[:], key)
	return binary.BigEndian.Uint64(prefix[:])
}

func (l *changeLog) getKey(c *change) []byte   { return l.data[c.keyStart:c.valueStart:c.valueStart] }
func (l *changeLog) getValue(c *change) []byte { return l.data[c.valueStart:c.end:c.end] }

func (l *changeLog) getRange(deletion rangeDeletion) KeyRange {
	c := &l.changes[deletion.position-1]
	return KeyRange{l.getKey(c), l.getValue(c)}
}

// getHead returns the first count changes.
func (l *changeLog) getHead(count int) changeLog {
	deletions := l.rangeDeletions
	for len(deletions) > 0 && int(deletions[len(deletions)-1].position) > count {
		deletions = deletions[:len(deletions)-1]
	}
	return changeLog{l.data, l.changes[:count], deletions}
}

// findDeletionEnd returns the end of a range that contains key and was deleted after position, or nil.
func (l *changeLog) findDeletionEnd(key []byte, position uint32) []byte {
	prefix := computePrefix(key)
	for _, deletion := range slices.Backward(l.rangeDeletions) {
		if deletion.position < position {
			break
		}
		if deletion.startPrefix <= prefix && prefix <= deletion.endPrefix && l.getRange(deletion).Contains(key) {
			return l.getRange(deletion).End
		}
	}
	return nil
}

// resolveKey reports whether a change affects key, and if so whether key exists afterwards. position is that of the
// last change of key, not counting range deletions.
func (l *changeLog) resolveKey(key []byte, position uint32) (value []byte, exists, isChanged bool) {
	if l.findDeletionEnd(key, position) != nil {
		return nil, false, true
	}
	if position == 0 {
		return nil, false, false
	}
	c := &l.changes[position-1]
	return l.getValue(c), c.kind == changeSet, true
}

func (l *ChangeList) add(kind changeKind, key, header, body []byte) {
	start := uint32(len(l.data))
	l.data = append(append(append(l.data, key...), header...), body...)
	invariants.Assert(len(l.data) <= math.MaxUint32, "a change list exceeds 4 GiB")
	l.changes = append(l.changes, change{
		kind: kind, prefix: computePrefix(key), keyStart: start, valueStart: start + uint32(len(key)), end: uint32(len(l.data)),
	})
}

// Set implements Writer.
func (l *ChangeList) Set(key, header, body []byte) { l.add(changeSet, key, header, body) }

// Delete implements Writer.
func (l *ChangeList) Delete(key []byte) { l.add(changeDelete, key, nil, nil) }

// DeleteRange implements Writer.
func (l *ChangeList) DeleteRange(start, end []byte) { l.add(changeDeleteRange, start, end, nil) }

func (l *ChangeList) appendChanges(source *changeLog) {
	for index := range source.changes {
		c := &source.changes[index]
		l.add(c.kind, source.getKey(c), source.getValue(c), nil)
	}
}

// updateIndex makes all changes visible to findInHead.
func (l *ChangeList) updateIndex() {
	l.lastByKey.reserve(len(l.changes))
	for l.indexedCount < len(l.changes) {
		group := l.changes[l.indexedCount:min(l.indexedCount+prefetchCount, len(l.changes))]
		var hashes [prefetchCount]uint32
		for i := range group {
			hashes[i] = hashKey(l.getKey(&group[i]))
		}
		for _, hash := range hashes[:len(group)] {
			l.prefetchSum += uint64(l.lastByKey.getFirstSlot(hash).hash)
		}
		for i := range group {
			l.indexNextChange(hashes[i])
		}
	}
}

func (l *ChangeList) indexNextChange(hash uint32) {
	c := &l.changes[l.indexedCount]
	l.indexedCount++
	position := uint32(l.indexedCount)
	if c.kind == changeDeleteRange {
		l.rangeDeletions = append(l.rangeDeletions, rangeDeletion{c.prefix, computePrefix(l.getValue(c)), position})
		return
	}
	slot := l.findSlot(l.getKey(c), hash)
	if slot.position != 0 {
		c.previous, l.changes[slot.position-1].next = slot.position, position
	}
	*slot = indexSlot{hash: hash, position: position}
}

func (l *ChangeList) findSlot(key []byte, hash uint32) *indexSlot {
	return l.lastByKey.findSlot(hash, func(position uint32) bool { return bytes.Equal(l.getKey(&l.changes[position-1]), key) })
}

// findInHead is resolveKey for the first count changes, which must be indexed.
func (l *ChangeList) findInHead(key []byte, count int) (value []byte, exists, isChanged bool) {
	if count == 0 {
		return nil, false, false
	}
	position := l.findSlot(key, hashKey(key)).position
	for int(position) > count {
		position = l.changes[position-1].previous
	}
	head := l.getHead(count)
	return head.resolveKey(key, position)
}

// FindChange reports whether a change affects key, and returns the value that it leaves, if any.
func (l *ChangeList) FindChange(key []byte) (value []byte, isChanged bool) {
	l.updateIndex()
	value, _, isChanged = l.findInHead(key, len(l.changes))
	return value, isChanged
}

// GetSize implements WriteBatch.
func (l *ChangeList) GetSize() int { return len(l.data) }

// Reset removes all changes and keeps the memory.
func (l *ChangeList) Reset() {
	l.lastByKey.reset(l.indexedCount)
	l.changeLog, l.indexedCount = changeLog{l.data[:0], l.changes[:0], l.rangeDeletions[:0]}, 0
}
