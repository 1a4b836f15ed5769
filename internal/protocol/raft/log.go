package raft

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
)

// entryOverhead is added to each entry's size in message limits, so that empty entries count.
const entryOverhead = 16

// entryLog is the in-memory tail of a log. It never overwrites the slot of a committed entry, so slices
// of committed entries stay valid.
type entryLog struct {
	previous EntryID
	entries  []Entry
	// dataSize is the sum of len(Data) over entries.
	dataSize int
	// droppedCount is the number of compacted entries that the backing array may still reference.
	droppedCount int
}

func (l *entryLog) getLastIndex() base.LogIndex {
	return l.previous.Index + base.LogIndex(len(l.entries))
}

// getID returns the ID at index, which must be in [previous.Index, last index].
func (l *entryLog) getID(index base.LogIndex) EntryID {
	if index == l.previous.Index {
		return l.previous
	}
	return l.entries[index-l.previous.Index-1].GetID()
}

func (l *entryLog) getLastID() EntryID { return l.getID(l.getLastIndex()) }

func (l *entryLog) hasIndex(index base.LogIndex) bool {
	return index >= l.previous.Index && index <= l.getLastIndex()
}

func (l *entryLog) hasEntry(id EntryID) bool { return l.hasIndex(id.Index) && l.getID(id.Index) == id }

// getRange returns the entries in (after, through]. Both bounds must satisfy hasIndex.
func (l *entryLog) getRange(after, through base.LogIndex) []Entry {
	return slices.Clip(l.entries[after-l.previous.Index : through-l.previous.Index])
}

// findPossibleMatch returns the highest index at which this log can match a log that holds bound. The
// result is below previous.Index if no index in memory can.
func (l *entryLog) findPossibleMatch(bound EntryID) base.LogIndex {
	index := min(bound.Index, l.getLastIndex())
	for index > 0 && l.hasIndex(index) && l.getID(index).Term > bound.Term {
		index--
	}
	return index
}

func (l *entryLog) appendEntries(entries ...Entry) {
	l.entries = append(l.entries, entries...)
	l.dataSize += sumDataSize(entries)
}

func (l *entryLog) truncateAfter(index base.LogIndex) {
	count := index - l.previous.Index
	l.dataSize -= sumDataSize(l.entries[count:])
	clear(l.entries[count:])
	l.entries = l.entries[:count]
}

func (l *entryLog) compactThrough(index base.LogIndex) {
	count := int(index - l.previous.Index)
	l.previous = l.getID(index)
	l.dataSize -= sumDataSize(l.entries[:count])
	l.entries = l.entries[count:]
	l.droppedCount += count
	if l.droppedCount >= len(l.entries) {
		l.entries, l.droppedCount = append([]Entry(nil), l.entries...), 0
	}
}

func sumDataSize(entries []Entry) int {
	size := 0
	for i := range entries {
		size += len(entries[i].Data)
	}
	return size
}

// limitSize returns the longest prefix of entries within maxBytes, but at least one entry, and its size.
func limitSize(entries []Entry, maxBytes int) ([]Entry, int) {
	size := 0
	for i := range entries {
		entrySize := len(entries[i].Data) + entryOverhead
		if i > 0 && size+entrySize > maxBytes {
			return entries[:i:i], size
		}
		size += entrySize
	}
	return entries, size
}
