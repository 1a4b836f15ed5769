package engine

import (
	"encoding/binary"
	"sort"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/storage/table"
)

// extent is a file that holds the bodies of a range of addresses.
//
// In a log segment, and in a value file of a flush, a body is at the offset that its address names. A value file of the
// cleaner is indexed: it has the bodies of each shard together, in key order, and a table from the shard and the
// address of each to its offset. A body may be a part of another one, as a value is of its archived entry.
type extent struct {
	start, end address
	info       fileInfo
	file       *storedFile
	// valueSize is the size of all bodies in a value file, including those that are a part of another one.
	valueSize int64
	// index is nil, and indexSection zero, unless the file is indexed.
	index        *table.Index
	indexSection duplicateSection
	// isInLog is set while a later flush may find new addresses in this log segment. It is not stored.
	isInLog bool
	// garbageSince is when the extent was first seen to hold anything but live bodies, or zero.
	garbageSince timestamp
	// referencedSize is the size of the bodies that the version's tables refer to. It counts hidden records too, and a
	// body twice if two records refer to it. So it is an upper bound of what is live.
	referencedSize int64
	// temporarySize is the part of referencedSize that comes from the kinds with SeparateTemporary.
	temporarySize int64
}

func (e *extent) isLogSegment() bool { return e.info.fileType == fileLogSegment }

// getBodyCapacity returns an upper bound of the bytes that the bodies occupy.
func (e *extent) getBodyCapacity() int64 {
	if e.isLogSegment() {
		return e.info.size
	}
	return min(e.valueSize, e.info.size)
}

// estimateLiveSize returns an upper bound of the size of the bodies that the cleaner would copy.
func (e *extent) estimateLiveSize() int64 { return min(e.referencedSize, e.getBodyCapacity()) }

// estimateGarbageSize returns about the space that cleaning frees.
func (e *extent) estimateGarbageSize() int64 {
	if e.isLogSegment() {
		// Lasting bodies may be parts of temporary ones. That holds for half: a follower's values, and not a leader's.
		sharedSize := min(e.temporarySize, e.referencedSize-e.temporarySize) / 2
		return e.info.size - min(e.referencedSize-sharedSize, e.info.size)
	}
	return e.getBodyCapacity() - e.estimateLiveSize()
}

// loadExtent completes an extent that the manifest has given.
func (e *extent) loadExtent(files *fileSet) (err error) {
	e.isInLog = e.isLogSegment()
	if e.file, err = files.openFile(e.info); err != nil || e.indexSection[0].Size == 0 {
		return err
	}
	data, err := e.indexSection.readContents(e.file)
	if err != nil {
		return err
	}
	reader := codec.MakeReader(data)
	e.index = new(table.ReadIndex(&reader))
	return e.file.classifyError(reader.Finish())
}

// appendLocationKey appends the key of a body in the table of an indexed value file.
func appendLocationKey(buffer []byte, shard base.ShardID, body address) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(buffer, uint32(shard)), uint64(body))
}

// extentList is sorted by address. Its ranges are disjoint.
type extentList []extent

// countBelow returns the number of extents that end at or below target.
func (l extentList) countBelow(target address) int {
	return sort.Search(len(l), func(index int) bool { return l[index].end > target })
}

// findExtent returns the index of the extent with target, or -1.
func (l extentList) findExtent(target address) int {
	if index := l.countBelow(target); index < len(l) && l[index].start <= target {
		return index
	}
	return -1
}

// addReferences counts the sorted references of a table whose Kind has separation.
func (l extentList) addReferences(references []referenceTotal, separation Separation) {
	for _, total := range references {
		for len(l) > 0 && l[0].end <= total.start {
			l = l[1:]
		}
		if len(l) == 0 || l[0].start > total.start {
			continue
		}
		if l[0].referencedSize += total.size; separation == SeparateTemporary {
			l[0].temporarySize += total.size
		}
	}
}
