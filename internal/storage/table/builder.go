// Package table stores sorted records in checksummed blocks, and finds them through an index that stays in memory.
//
// A record consists of three varints (the bytes that its key shares with the previous key, the size of the rest of the
// key, and the size of the value), that rest, and the value. Every restartInterval-th record is a restart point, which
// shares nothing, so a search needs to decode only a few records. A block ends with the 16-bit offset of each restart
// point, their 16-bit count, and a CRC-32C. Blocks need not be adjacent in their file.
//
// A compressed block is the S2 encoding of all that without its checksum, followed by a count of zero and a CRC-32C.
package table

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/klauspost/compress/s2"

	"github.com/puvela/twinkv/internal/core/codec"
)

const (
	// A block accepts no further record at blockSize, or at boundaryRatio times the size of its boundary if that is more.
	// The index of long keys with a common prefix then stays small. maxBlockSize keeps restart offsets within 16 bits.
	blockSize       = 4000
	boundaryRatio   = 32
	maxBlockSize    = math.MaxUint16
	restartInterval = 16
	restartSize     = 2
	// maxCompressedBlockSize bounds the memory that decoding a block allocates.
	maxCompressedBlockSize = 1 << 20
)

// Output is the file of a Builder. Its size must stay below 4 GiB.
type Output interface {
	// AppendBytes returns the offset of data.
	AppendBytes(data []byte) int64
}

// Builder writes the blocks of one table.
type Builder struct {
	// ShouldCompress applies to the blocks that shrink by a quarter or more.
	ShouldCompress bool

	output Output
	index  Index
	// records and restarts are the parts of the open block, which has recordCount records.
	records, restarts []byte
	recordCount       int
	lastKey           []byte
	compressed        []byte
}

// MakeBuilder returns a Builder of an empty table.
func MakeBuilder(output Output) Builder { return Builder{output: output} }

// AddRecord adds a record whose key is above all earlier ones, and not empty.
func (b *Builder) AddRecord(key, value []byte) {
	sharedSize := countSharedBytes(b.lastKey, key)
	b.lastKey = append(b.lastKey[:sharedSize], key[sharedSize:]...)
	if b.recordCount == 0 {
		if len(b.index.blocks) == 0 {
			b.index.addBoundary(key)
		} else {
			b.index.addBoundary(key[:sharedSize+1]) // The shortest key above those of the previous block.
		}
	}
	if b.recordCount%restartInterval == 0 {
		sharedSize, b.restarts = 0, binary.LittleEndian.AppendUint16(b.restarts, uint16(len(b.records)))
	}
	records := codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(b.records, sharedSize), len(key)-sharedSize), len(value))
	b.records = append(append(records, key[sharedSize:]...), value...)
	b.recordCount++
	if len(b.records) >= blockSize && len(b.records) >= min(boundaryRatio*len(b.index.GetBoundary(len(b.index.blocks))), maxBlockSize) {
		b.finishBlock()
	}
}

// GetBlockIndex returns the index of the block that receives the next record.
func (b *Builder) GetBlockIndex() int { return len(b.index.blocks) }

func countSharedBytes(a, b []byte) (count int) {
	limit := min(len(a), len(b))
	for ; count+8 <= limit; count += 8 {
		if difference := binary.LittleEndian.Uint64(a[count:]) ^ binary.LittleEndian.Uint64(b[count:]); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < limit && a[count] == b[count] {
		count++
	}
	return count
}

func (b *Builder) finishBlock() {
	block := binary.LittleEndian.AppendUint16(append(b.records, b.restarts...), uint16(len(b.restarts)/restartSize))
	b.records = block[:0]
	if b.ShouldCompress && len(block) <= maxCompressedBlockSize {
		if b.compressed = s2.Encode(b.compressed[:cap(b.compressed)], block); len(b.compressed) <= len(block)*3/4 {
			block = binary.LittleEndian.AppendUint16(b.compressed, 0)
		}
	}
	block = AppendChecksum(block)
	b.index.blocks = append(b.index.blocks, Section{Offset: uint32(b.output.AppendBytes(block)), Size: uint32(len(block))})
	b.restarts, b.recordCount = b.restarts[:0], 0
}

// FinishTable writes the last block. The Builder must not be used afterwards.
func (b *Builder) FinishTable() Index {
	if b.recordCount > 0 {
		b.finishBlock()
	}
	b.index.addBoundary(append(b.lastKey, 0))
	return b.index
}
