package table

import (
	"bytes"
	"sort"

	"github.com/puvela/twinkv/internal/core/codec"
)

// Index locates the blocks of one table. Block i has the keys from boundary i up to but excluding boundary i+1. A
// finished Index is immutable.
type Index struct {
	blocks []Section
	// boundaryEnds has the offset in boundaries at which each boundary ends.
	boundaryEnds []uint32
	boundaries   []byte
}

func (x *Index) addBoundary(key []byte) {
	x.boundaries = append(x.boundaries, key...)
	x.boundaryEnds = append(x.boundaryEnds, uint32(len(x.boundaries)))
}

// GetBlockCount returns zero for a table without records.
func (x *Index) GetBlockCount() int { return len(x.blocks) }

// GetSection returns the position of a block in its file.
func (x *Index) GetSection(blockIndex int) Section { return x.blocks[blockIndex] }

// GetBoundary accepts a blockIndex from zero to GetBlockCount, inclusive.
func (x *Index) GetBoundary(blockIndex int) []byte {
	start, end := uint32(0), x.boundaryEnds[blockIndex]
	if blockIndex > 0 {
		start = x.boundaryEnds[blockIndex-1]
	}
	return x.boundaries[start:end:end]
}

// GetEnd returns the lowest key above all keys of the table.
func (x *Index) GetEnd() []byte { return x.GetBoundary(len(x.blocks)) }

// FindBlock returns the index of the first block that may have key or a higher one, or else GetBlockCount.
func (x *Index) FindBlock(key []byte) int {
	return sort.Search(len(x.blocks), func(blockIndex int) bool { return bytes.Compare(key, x.GetBoundary(blockIndex+1)) < 0 })
}

// AppendTo appends the encoding of x.
func (x *Index) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, len(x.blocks)), len(x.boundaries))
	for blockIndex, block := range x.blocks {
		buffer = codec.AppendBytes(block.AppendTo(buffer), x.GetBoundary(blockIndex))
	}
	return codec.AppendBytes(buffer, x.GetEnd())
}

// ReadIndex decodes what Index.AppendTo wrote. The result does not alias the input.
func ReadIndex(reader *codec.Reader) Index {
	blockCount := reader.ReadCount()
	x := Index{make([]Section, blockCount), make([]uint32, 0, blockCount+1), make([]byte, 0, reader.ReadCount())}
	for blockIndex := range x.blocks {
		x.blocks[blockIndex] = ReadSection(reader)
		x.addBoundary(reader.ReadBytes())
	}
	x.addBoundary(reader.ReadBytes())
	return x
}
