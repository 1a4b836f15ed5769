package table

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/codec"
)

// ErrCorrupt reports a section whose contents are not those that were written.
var ErrCorrupt = errors.New("invalid checksum or encoding")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// UpdateChecksum returns the CRC-32C of data, preceded by bytes whose CRC-32C is previous. That of no bytes is zero.
func UpdateChecksum(previous uint32, data []byte) uint32 {
	return crc32.Update(previous, checksumTable, data)
}

// AppendChecksum makes data the contents of a Section.
func AppendChecksum(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(data, UpdateChecksum(0, data))
}

// Section is a part of a file that ends with the CRC-32C of its other bytes.
type Section struct{ Offset, Size uint32 }

// AppendTo appends the encoding of s.
func (s Section) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(buffer, s.Offset), s.Size)
}

// ReadSection decodes what Section.AppendTo wrote.
func ReadSection(reader *codec.Reader) Section {
	return Section{uint32(reader.ReadBounded(math.MaxUint32)), uint32(reader.ReadBounded(math.MaxUint32))}
}

// ReadContents returns the verified bytes of s without their checksum, in the array of buffer if that is large enough.
func (s Section) ReadContents(file io.ReaderAt, buffer []byte) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], int(s.Size))[:s.Size]
	if _, err := file.ReadAt(buffer, int64(s.Offset)); err != nil {
		return nil, err
	}
	end := len(buffer) - crc32.Size
	if end < 0 || binary.LittleEndian.Uint32(buffer[end:]) != UpdateChecksum(0, buffer[:end]) {
		return nil, fmt.Errorf("%w: offset=%d, size=%d", ErrCorrupt, s.Offset, s.Size)
	}
	return buffer[:end], nil
}
