package engine

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/invariants"
)

// change has a key and a Record, or the start and the end of a deleted range within one Kind.
//
// A position is one more than the index of a change. Zero means no change.
type change struct {
	// prefix holds the first eight bytes of the key, so that most comparisons do not read the key.
	prefix                     uint64
	keyStart, recordStart, end uint32
	// previous is the position of the preceding change of the same key, not counting range deletions.
	previous uint32
	// hash is the result of hashKey, or zero before computeHashes.
	hash uint32
	// isReplaced is set once a later change has this one as its previous.
	isReplaced      bool
	isRangeDeletion bool
}

// rangeDeletion repeats the prefixes of the bounds of a deleted range, so that a search reads few keys.
type rangeDeletion struct {
	startPrefix, endPrefix uint64
	position               uint32
}

// changeLog is a sequence of changes. Its arrays are only appended to, except for change.isReplaced. So a copy of it
// stays readable without a lock while the original grows.
type changeLog struct {
	data    []byte
	changes []change
}

// ChangeList is a sequence of changes that can be searched by key. Appending touches only its end.
type ChangeList struct {
	changeLog
	// lastByKey, rangeDeletions and the links between changes cover changes[:indexedCount].
	lastByKey      changeIndex
	rangeDeletions [kindSlotCount][]rangeDeletion
	indexedCount   int
	// kindSlots has a bit for the result of getKindSlot of each of those changes.
	kindSlots uint32
	// prefetchSum has no meaning. It keeps loads whose only purpose is to fill the processor's cache.
	prefetchSum uint64
}

const (
	// prefetchCount is the number of changes whose cache misses overlap.
	prefetchCount = 32
	// kindSlotCount gives each lowercase letter its own remainder.
	kindSlotCount = 32
)

func getKindSlot(key []byte) byte { return key[0] % kindSlotCount }

func computePrefix(key []byte) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	var prefix [8]byte
	copy(prefix[:], key)
	return binary.BigEndian.Uint64(prefix[:])
}

func (l *changeLog) getKey(c *change) []byte    { return l.data[c.keyStart:c.recordStart:c.recordStart] }
func (l *changeLog) getRecord(c *change) Record { return l.data[c.recordStart:c.end:c.end] }

func (l *changeLog) getRange(deletion rangeDeletion) KeyRange {
	c := &l.changes[deletion.position-1]
	return KeyRange{l.getKey(c), l.getRecord(c)}
}

// isDeletedAfter reports whether one of deletions contains key, and follows position.
func (l *changeLog) isDeletedAfter(deletions []rangeDeletion, key []byte, position uint32) bool {
	prefix := computePrefix(key)
	for _, deletion := range slices.Backward(deletions) {
		if deletion.position < position {
			break
		}
		if deletion.startPrefix <= prefix && prefix <= deletion.endPrefix && l.getRange(deletion).Contains(key) {
			return true
		}
	}
	return false
}

// listRangeDeletions returns those of the first count changes that have the Kind of key.
func (l *ChangeList) listRangeDeletions(key []byte, count int) []rangeDeletion {
	deletions := l.rangeDeletions[getKindSlot(key)]
	for len(deletions) > 0 && int(deletions[len(deletions)-1].position) > count {
		deletions = deletions[:len(deletions)-1]
	}
	return deletions
}

// addChange makes a change of the data from start on.
func (l *ChangeList) addChange(start, keySize int, isRangeDeletion bool) {
	invariants.Assert(len(l.data) <= math.MaxUint32, "a change list exceeds 4 GiB")
	l.changes = append(l.changes, change{
		prefix: computePrefix(l.data[start : start+keySize]), isRangeDeletion: isRangeDeletion,
		keyStart: uint32(start), recordStart: uint32(start + keySize), end: uint32(len(l.data)),
	})
}

// SetRecord appends a change that gives key the record.
func (l *ChangeList) SetRecord(key []byte, record Record) {
	start := len(l.data)
	l.data = append(append(l.data, key...), record...)
	l.addChange(start, len(key), false)
}

// Delete appends a change that makes key absent.
func (l *ChangeList) Delete(key []byte) { l.SetRecord(key, nil) }

func (l *ChangeList) setInline(key, header, body []byte) {
	start := len(l.data)
	l.data = append(append(append(append(l.data, key...), tagInline), header...), body...)
	l.addChange(start, len(key), false)
}

// appendChanges appends consecutive changes of source.
func (l *ChangeList) appendChanges(source *changeLog, changes []change) {
	if len(changes) == 0 {
		return
	}
	shift := uint32(len(l.data)) - changes[0].keyStart
	l.data = append(l.data, source.data[changes[0].keyStart:changes[len(changes)-1].end]...)
	invariants.Assert(len(l.data) <= math.MaxUint32, "a change list exceeds 4 GiB")
	for index := range changes {
		c := &changes[index]
		l.changes = append(l.changes, change{
			prefix: c.prefix, hash: c.hash, isRangeDeletion: c.isRangeDeletion,
			keyStart: c.keyStart + shift, recordStart: c.recordStart + shift, end: c.end + shift,
		})
	}
}

// computeHashes sets the hash of each change that is not indexed.
func (l *ChangeList) computeHashes() {
	for index := l.indexedCount; index < len(l.changes); index++ {
		if c := &l.changes[index]; c.hash == 0 {
			c.hash = hashKey(l.getKey(c))
		}
	}
}

// updateIndex makes all changes visible to findInHead.
func (l *ChangeList) updateIndex() {
	l.computeHashes()
	l.lastByKey.reserve(len(l.changes))
	for l.indexedCount < len(l.changes) {
		group := l.changes[l.indexedCount:min(l.indexedCount+prefetchCount, len(l.changes))]
		for i := range group {
			l.prefetchSum += uint64(l.lastByKey.getFirstSlot(group[i].hash).hash)
		}
		for i := range group {
			l.indexNextChange(group[i].hash)
		}
	}
}

func (l *ChangeList) indexNextChange(hash uint32) {
	c := &l.changes[l.indexedCount]
	l.indexedCount++
	key, position := l.getKey(c), uint32(l.indexedCount)
	l.kindSlots |= 1 << getKindSlot(key)
	if c.isRangeDeletion {
		deletions := &l.rangeDeletions[getKindSlot(key)]
		*deletions = append(*deletions, rangeDeletion{c.prefix, computePrefix(l.getRecord(c)), position})
		return
	}
	slot := l.findSlot(key, hash)
	if slot.position != 0 {
		c.previous, l.changes[slot.position-1].isReplaced = slot.position, true
	}
	*slot = indexSlot{hash: hash, position: position}
}

func (l *ChangeList) findSlot(key []byte, hash uint32) *indexSlot {
	return l.lastByKey.findSlot(hash, func(position uint32) bool { return bytes.Equal(l.getKey(&l.changes[position-1]), key) })
}

// findInHead is FindChange for the first count changes, which must be indexed.
func (l *ChangeList) findInHead(key []byte, count int) (record Record, isChanged bool) {
	if count == 0 {
		return nil, false
	}
	position := l.findSlot(key, hashKey(key)).position
	for int(position) > count {
		position = l.changes[position-1].previous
	}
	if l.isDeletedAfter(l.listRangeDeletions(key, count), key, position) {
		return nil, true
	}
	if position == 0 {
		return nil, false
	}
	return l.getRecord(&l.changes[position-1]), true
}

// FindChange reports whether a change affects key, and returns the record that it leaves.
func (l *ChangeList) FindChange(key []byte) (record Record, isChanged bool) {
	l.updateIndex()
	return l.findInHead(key, len(l.changes))
}

// GetSize returns the bytes of all keys and records.
func (l *ChangeList) GetSize() int { return len(l.data) }

// Reset removes all changes and keeps the memory.
func (l *ChangeList) Reset() {
	l.lastByKey.reset(l.indexedCount)
	l.changeLog, l.indexedCount, l.kindSlots = changeLog{l.data[:0], l.changes[:0]}, 0, 0
	clear(l.rangeDeletions[:])
}
