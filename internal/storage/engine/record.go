package engine

import (
	"encoding/binary"
	"math"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/storage/table"
)

// Record is what the index holds for a key: a value, or its header and the address of its body. An empty Record stands
// for an absent key, and is stored as its tombstone. Any other starts with a tag.
type Record []byte

const (
	// tagInline is followed by the value.
	tagInline byte = iota
	// tagBuffered exists only in memory. It is followed by the fields of a bufferedValue, and then the value.
	tagBuffered
	// tagSeparated plus an addressSpace is followed by the other fields of a reference, and then the header.
	tagSeparated
	// tagList is followed by a header with its size, and the result of appendListedReference for each body.
	tagList = tagSeparated + spaceCount
	// tagBufferedList exists only in memory. It is followed by that header and a listID.
	tagBufferedList = tagList + 1
)

// Exists reports whether the key has a value.
func (r Record) Exists() bool { return len(r) > 0 }

// GetHead returns the start of the value of an existing key: its header, and its body unless that is separated.
func (r Record) GetHead() []byte {
	switch r[0] {
	case tagInline:
		return r[1:]
	case tagBuffered:
		return r[bufferedPrefixSize:]
	case tagList, tagBufferedList:
		header, _ := r.splitList()
		return header
	default:
		_, header := r.decodeSeparated()
		return header
	}
}

// GetValueSize returns the size of the whole value of an existing key.
func (r Record) GetValueSize() int {
	if !r.isSeparated() {
		return len(r.GetHead())
	}
	body, header := r.decodeSeparated()
	return len(header) + int(body.size)
}

func (r Record) isSeparated() bool { return len(r) > 0 && r[0] >= tagSeparated && r[0] < tagList }
func (r Record) isBuffered() bool  { return len(r) > 0 && r[0] == tagBuffered }

// addressSpace separates values by their source, because only extents with adjacent addresses can be combined.
type addressSpace uint8

const (
	spaceLog       addressSpace = 0
	spaceLasting                = addressSpace(SeparateLasting)
	spaceTemporary              = addressSpace(SeparateTemporary)
	spaceCount                  = 3
)

// address names a body by where it was first written. From the highest bits to the lowest, it has an addressSpace, a
// number for that file which is never reused, and the offset in it. It stays the same when the body is copied.
type address uint64

const (
	spaceShift = 62
	// extentSpan is the number of addresses of one such file.
	extentSpan address = 1 << 28
)

func (a address) getSpace() addressSpace { return addressSpace(a >> spaceShift) }

// reference locates a separated body. Its checksum makes a wrong address as harmless as a damaged file.
type reference struct {
	address        address
	size, checksum uint32
}

func (r reference) getEnd() address { return r.address + address(r.size) }

func appendSeparated(buffer []byte, body reference, header []byte) Record {
	buffer = append(buffer, tagSeparated+byte(body.address.getSpace()))
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, body.address%(1<<spaceShift)), body.size)
	return append(binary.LittleEndian.AppendUint32(buffer, body.checksum), header...)
}

// decodeSeparated returns address zero, which no extent has, for a malformed record.
func (r Record) decodeSeparated() (body reference, header []byte) {
	reader := codec.MakeReader(r[1:])
	body.address = address(r[0]-tagSeparated)<<spaceShift | address(reader.ReadUvarint())
	body.size = uint32(reader.ReadBounded(uint64(extentSpan)))
	checksum := reader.ReadFixed(4)
	if checksum == nil {
		return reference{}, nil
	}
	body.checksum = binary.LittleEndian.Uint32(checksum)
	return body, reader.ReadFixed(reader.GetRemaining())
}

// Origin locates a body in the data of a log entry. The zero value means that no entry has it.
type Origin struct {
	// Version identifies the entry within its shard.
	Version base.Version
	Offset  uint32
}

// bufferedValue is a value whose body a flush will separate.
type bufferedValue struct {
	origin Origin
	// checksum is that of body, computed while it was in the processor's cache.
	checksum     uint32
	header, body []byte
}

const (
	// bufferedPrefixSize covers the tag, the origin, the checksum and one byte for the size of the header.
	bufferedPrefixSize = 1 + 12 + 4 + 1
	maxHeaderSize      = math.MaxUint8
)

func appendBuffered(buffer, header, body []byte, origin Origin) []byte {
	buffer = binary.LittleEndian.AppendUint32(codec.AppendUint64(append(buffer, tagBuffered), origin.Version), origin.Offset)
	buffer = append(binary.LittleEndian.AppendUint32(buffer, table.UpdateChecksum(0, body)), byte(len(header)))
	return append(append(buffer, header...), body...)
}

func (r Record) decodeBuffered() bufferedValue {
	bodyStart := bufferedPrefixSize + int(r[bufferedPrefixSize-1])
	return bufferedValue{
		origin:   Origin{base.Version(binary.LittleEndian.Uint64(r[1:])), binary.LittleEndian.Uint32(r[9:])},
		checksum: binary.LittleEndian.Uint32(r[13:]),
		header:   r[bufferedPrefixSize:bodyStart],
		body:     r[bodyStart:],
	}
}
