package table

import (
	"bytes"
	"encoding/binary"
	"io"
	"sort"

	"github.com/klauspost/compress/s2"

	"github.com/puvela/twinkv/internal/core/codec"
)

// Block is a cursor on the records of one block. The zero value has none. It keeps its memory between blocks.
type Block struct {
	// Key and Value are those of the current record. They are valid until the next call.
	Key, Value []byte

	// index and blockIndex name the block in contents.
	index      *Index
	blockIndex int
	contents   []byte
	// spare takes turns with contents while blocks are compressed.
	spare []byte
	// records and restarts are the parts of contents. remaining has the records after the current one.
	records, restarts, remaining []byte
}

// HasBlock reports whether LoadBlock would need no read.
func (b *Block) HasBlock(index *Index, blockIndex int) bool {
	return b.index == index && b.blockIndex == blockIndex
}

// LoadBlock reads a block of the table in file, unless b has it already. The cursor is then before its first record.
func (b *Block) LoadBlock(file io.ReaderAt, index *Index, blockIndex int) error {
	if !b.HasBlock(index, blockIndex) {
		b.ForgetBlock()
		contents, err := index.blocks[blockIndex].ReadContents(file, b.contents)
		if err == nil {
			contents, err = b.decompressContents(contents)
		}
		if err == nil {
			err = b.setContents(contents)
		}
		if err != nil {
			return err
		}
		b.index, b.blockIndex = index, blockIndex
	}
	b.Key, b.remaining = b.Key[:0], b.records
	return nil
}

// decompressContents returns stored unless that is compressed.
func (b *Block) decompressContents(stored []byte) ([]byte, error) {
	encoded, isCompressed := bytes.CutSuffix(stored, make([]byte, restartSize))
	if !isCompressed {
		return stored, nil
	}
	if size, err := s2.DecodedLen(encoded); err != nil || size > maxCompressedBlockSize {
		return nil, ErrCorrupt
	}
	contents, err := s2.Decode(b.spare[:cap(b.spare)], encoded)
	if err != nil {
		return nil, ErrCorrupt
	}
	b.contents, b.spare = contents, stored
	return contents, nil
}

func (b *Block) setContents(contents []byte) error {
	end := len(contents) - restartSize
	if end < 0 {
		return ErrCorrupt
	}
	recordsEnd := end - restartSize*int(binary.LittleEndian.Uint16(contents[end:]))
	if recordsEnd <= 0 || recordsEnd == end {
		return ErrCorrupt
	}
	b.contents, b.records, b.restarts = contents, contents[:recordsEnd], contents[recordsEnd:end]
	return nil
}

// ForgetBlock makes the next LoadBlock read its file.
func (b *Block) ForgetBlock() { b.index, b.records, b.restarts, b.remaining = nil, nil, nil, nil }

// AdvanceRecord moves to the next record, and reports whether there is one.
func (b *Block) AdvanceRecord() (bool, error) {
	data := b.remaining
	if len(data) == 0 {
		return false, nil
	}
	var sharedSize, restSize, valueSize int
	if len(data) > 3 && data[0]|data[1]|data[2] < 0x80 {
		sharedSize, restSize, valueSize, data = int(data[0]), int(data[1]), int(data[2]), data[3:]
	} else {
		reader := codec.MakeReader(data)
		sharedSize, restSize, valueSize = int(reader.ReadBounded(uint64(len(b.Key)))), reader.ReadCount(), reader.ReadCount()
		data = data[len(data)-reader.GetRemaining():]
	}
	if sharedSize > len(b.Key) || restSize == 0 || restSize+valueSize > len(data) {
		return false, ErrCorrupt
	}
	b.Key = append(b.Key[:sharedSize], data[:restSize]...)
	b.Value, b.remaining = data[restSize:restSize+valueSize:restSize+valueSize], data[restSize+valueSize:]
	return true, nil
}

// SeekKey moves to the first record of the loaded block whose key is not below key, and reports whether there is one.
func (b *Block) SeekKey(key []byte) (found bool, err error) {
	restartIndex := sort.Search(len(b.restarts)/restartSize-1, func(restartIndex int) bool {
		b.moveToRestart(restartIndex + 1)
		found, _ = b.AdvanceRecord() // The loop below meets a malformed record again, if it matters.
		return !found || bytes.Compare(b.Key, key) > 0
	})
	b.moveToRestart(restartIndex)
	for {
		if found, err = b.AdvanceRecord(); !found || bytes.Compare(b.Key, key) >= 0 {
			return found, err
		}
	}
}

func (b *Block) moveToRestart(restartIndex int) {
	offset := int(binary.LittleEndian.Uint16(b.restarts[restartIndex*restartSize:]))
	b.Key, b.remaining = b.Key[:0], b.records[min(offset, len(b.records)):]
}

// FindKey moves to the record of key in the table in file, and reports whether there is one.
func (b *Block) FindKey(file io.ReaderAt, index *Index, key []byte) (bool, error) {
	return b.FindKeyInBlock(file, index, index.FindBlock(key), key)
}

// FindKeyInBlock is FindKey for a caller that has the result of Index.FindBlock.
func (b *Block) FindKeyInBlock(file io.ReaderAt, index *Index, blockIndex int, key []byte) (bool, error) {
	if blockIndex == index.GetBlockCount() || bytes.Compare(key, index.GetBoundary(0)) < 0 {
		return false, nil
	}
	if err := b.LoadBlock(file, index, blockIndex); err != nil {
		return false, err
	}
	found, err := b.SeekKey(key)
	return found && bytes.Equal(b.Key, key), err
}
