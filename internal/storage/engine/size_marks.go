package engine

import (
	"bytes"
	"sort"

	"github.com/puvela/twinkv/internal/core/codec"
)

const (
	// A sizeMark covers the keys that agree in their Kind, their shard and the next byte.
	markShift = 8 * (8 - ShardPrefixSize - 1)
	// Keys with less than minMarkedSize count for the next mark.
	minMarkedSize = 8 << 10
)

// sizeMark has the size of a table's records up to and including those with prefix, with their separated bodies.
type sizeMark struct {
	prefix    uint64
	totalSize int64
}

// sizeMarks are sorted. Blocks could not replace them: one block may refer to gigabytes of values, of many shards.
type sizeMarks []sizeMark

func (m sizeMarks) addRecord(key []byte, size int) sizeMarks {
	prefix, last := computePrefix(key)>>markShift, len(m)-1
	next := sizeMark{prefix, m.getTotalSize() + int64(size)}
	if last >= 0 && (m[last].prefix == prefix || m.getTotalSize()-m[:last].getTotalSize() < minMarkedSize) {
		m = m[:last]
	}
	return append(m, next)
}

func (m sizeMarks) getTotalSize() int64 {
	if len(m) == 0 {
		return 0
	}
	return m[len(m)-1].totalSize
}

func (m sizeMarks) estimateSizeBelow(key []byte) int64 {
	prefix := computePrefix(key) >> markShift
	return m[:sort.Search(len(m), func(index int) bool { return m[index].prefix >= prefix })].getTotalSize()
}

func (m sizeMarks) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(buffer, len(m))
	var previous sizeMark
	for _, mark := range m {
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, mark.prefix-previous.prefix), mark.totalSize-previous.totalSize)
		previous = mark
	}
	return buffer
}

func readSizeMarks(reader *codec.Reader) sizeMarks {
	m := make(sizeMarks, reader.ReadCount())
	var mark sizeMark
	for index := range m {
		mark = sizeMark{mark.prefix + reader.ReadUvarint(), mark.totalSize + int64(reader.ReadUvarint())}
		m[index] = mark
	}
	return m
}

func (d *database) EstimateSize(start, end []byte) (size int64) {
	current := d.buffer.acquireVersion()
	defer current.releaseReader()
	for index := range current.trees {
		if !d.options.Kinds[index].getRange().Overlaps(KeyRange{start, end}) {
			continue
		}
		for _, r := range current.trees[index].runs {
			for _, t := range r.listTablesFrom(start) {
				if bytes.Compare(t.index.GetBoundary(0), end) >= 0 {
					break
				}
				size += max(t.sizes.estimateSizeBelow(end)-t.sizes.estimateSizeBelow(selectHigherKey(start, r.start)), 0)
			}
		}
	}
	return size
}
