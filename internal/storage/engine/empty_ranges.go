package engine

import (
	"bytes"
)

// A consumer of a queue scans from its start, and deletes what it finds. Until a merge, each such scan would pass the
// tombstones of all earlier ones. So a scan that has passed many tells the write buffer that their range is empty, and
// later scans jump over it. The ranges are forgotten after a version without a new one, so commits check them only while
// scans need them.
// A Kind with deferred records has none, because those enter a segment after their commit.
const (
	minEmptyRangeTombstoneCount = 64
	maxEmptyRangeCount          = 1024
)

// skipTombstones moves records, which is at a tombstone, to the next key that exists. end is that of its bounds.
func (s *state) skipTombstones(records *iterator, end []byte) {
	var startBuffer [64]byte
	start, count := append(startBuffer[:0], records.getKey()...), 0
	for ; records.isValid() && !records.getRecord().Exists(); count++ {
		if s.emptyRanges.ContainsKey(records.getKey()) {
			records.seekKey(s.emptyRanges.dropBelow(records.getKey())[0].End)
		} else {
			records.advanceKey()
		}
	}
	mayHaveOmittedKeys := records.err != nil || s.database.base != nil || records.options.epoch != 0
	if count < minEmptyRangeTombstoneCount || mayHaveOmittedKeys || s.database.getKind(start).IsDeferred {
		return
	}
	if records.isValid() {
		end = records.getKey()
	}
	s.database.buffer.addEmptyRange(KeyRange{bytes.Clone(start), bytes.Clone(end)}, s.activeID, s.layers[0].changeCount)
}

// addEmptyRange records that empty had no key after the first changeCount changes of the segment with id.
func (b *writeBuffer) addEmptyRange(empty KeyRange, id FlushID, changeCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.active.id == id && len(b.emptyRanges) < maxEmptyRangeCount {
		b.emptyRanges, b.hasNewEmptyRange = b.emptyRanges.AddRanges(empty), true
		b.shortenEmptyRanges(changeCount)
	}
}

// shortenEmptyRanges ends each range before any key that the active segment sets from firstIndex on. It requires the
// mutex for writing.
func (b *writeBuffer) shortenEmptyRanges(firstIndex int) {
	for index := firstIndex; index < len(b.active.changes) && len(b.emptyRanges) > 0; index++ {
		c := &b.active.changes[index]
		if key := b.active.getKey(c); !c.isRangeDeletion && b.active.getRecord(c).Exists() && b.emptyRanges.ContainsKey(key) {
			b.emptyRanges = b.emptyRanges.SubtractRanges(RangeSet{{bytes.Clone(key), b.emptyRanges.dropBelow(key)[0].End}})
		}
	}
}
