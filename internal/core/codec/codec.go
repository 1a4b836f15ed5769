// Package codec reads and writes the primitives of twinkv's binary formats: little-endian fixed-width
// integers, unsigned varints and length-prefixed byte strings.
package codec

import (
	"encoding/binary"
	"errors"
	"unsafe"
)

// ErrMalformed reports input that is truncated or holds an invalid value.
var ErrMalformed = errors.New("malformed binary data")

// AppendUvarint appends an unsigned varint.
func AppendUvarint[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int64](buffer []byte, value T) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

// AppendUint64 appends eight bytes.
func AppendUint64[T ~uint64 | ~int64](buffer []byte, value T) []byte {
	return binary.LittleEndian.AppendUint64(buffer, uint64(value))
}

// AppendBool appends one byte, 0 or 1.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// AppendBytes appends the length of value as a varint, then value.
func AppendBytes[T ~[]byte | ~string](buffer []byte, value T) []byte {
	return append(AppendUvarint(buffer, len(value)), value...)
}

// Reader consumes a buffer. After the first failure every method returns a zero value, so a caller
// checks GetError once, at the end.
type Reader struct {
	data []byte
	// offset is the number of consumed bytes.
	offset int
	failed bool
}

// MakeReader returns a Reader whose results alias data.
func MakeReader(data []byte) Reader { return Reader{data: data} }

// Fail marks the input as malformed.
func (r *Reader) Fail() { *r = Reader{failed: true} }

// GetError returns ErrMalformed if any read failed.
func (r *Reader) GetError() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Finish returns ErrMalformed if any read failed or unread bytes remain.
func (r *Reader) Finish() error {
	if r.GetRemaining() > 0 {
		r.Fail()
	}
	return r.GetError()
}

// GetRemaining returns the number of unread bytes.
func (r *Reader) GetRemaining() int { return len(r.data) - r.offset }

// ReadFixed returns the next size bytes.
func (r *Reader) ReadFixed(size int) []byte {
	if size > r.GetRemaining() {
		r.Fail()
		return nil
	}
	value := r.data[r.offset:][:size:size]
	r.offset += size
	return value
}

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() uint8 {
	if value := r.ReadFixed(1); value != nil {
		return value[0]
	}
	return 0
}

// ReadBool reads what AppendBool wrote.
func (r *Reader) ReadBool() bool { return r.ReadUint8() != 0 }

// ReadUint64 reads what AppendUint64 wrote.
func (r *Reader) ReadUint64() uint64 {
	if value := r.ReadFixed(8); value != nil {
		return binary.LittleEndian.Uint64(value)
	}
	return 0
}

// ReadUvarint reads what AppendUvarint wrote.
func (r *Reader) ReadUvarint() uint64 {
	var value uint64
	for offset, shift := r.offset, uint(0); uint(offset) < uint(len(r.data)); offset, shift = offset+1, shift+7 {
		next := r.data[offset]
		if shift == 63 && next > 1 {
			break // The value exceeds 64 bits.
		}
		if value |= uint64(next&0x7f) << (shift % 64); next < 0x80 {
			r.offset = offset + 1
			return value
		}
	}
	r.Fail()
	return 0
}

// ReadBounded is ReadUvarint, but fails for a value above limit.
func (r *Reader) ReadBounded(limit uint64) uint64 {
	value := r.ReadUvarint()
	if value > limit {
		r.Fail()
		return 0
	}
	return value
}

// ReadCount reads the number of the elements that follow. It fails if the input cannot hold that many
// elements of one byte, so the result is a safe allocation size.
func (r *Reader) ReadCount() int {
	count := r.ReadUvarint()
	if count > uint64(r.GetRemaining()) {
		r.Fail()
		return 0
	}
	return int(count)
}

// ReadBytes reads what AppendBytes wrote.
func (r *Reader) ReadBytes() []byte { return r.ReadFixed(r.ReadCount()) }

// AppendByteSlices appends the number of values, and then each as AppendBytes does.
func AppendByteSlices(buffer []byte, values [][]byte) []byte {
	buffer = AppendUvarint(buffer, len(values))
	for _, value := range values {
		buffer = AppendBytes(buffer, value)
	}
	return buffer
}

// ReadByteSlices is the inverse of AppendByteSlices. The values alias the data.
func (r *Reader) ReadByteSlices() (values [][]byte) {
	for range r.ReadCount() {
		values = append(values, r.ReadBytes())
	}
	return values
}

// FindOffset returns the index in whole at which part starts, if part is a nonempty slice of it, as a Reader's results are.
func FindOffset(whole, part []byte) (offset int, isPart bool) {
	difference := uintptr(unsafe.Pointer(unsafe.SliceData(part))) - uintptr(unsafe.Pointer(unsafe.SliceData(whole)))
	if len(part) == 0 || len(part) > len(whole) || difference > uintptr(len(whole)-len(part)) {
		return 0, false
	}
	return int(difference), true
}
