package backup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

const (
	// chunkSize bytes of input share one allocation, and so do chunkItemCount items.
	chunkSize      = 32 << 10
	chunkItemCount = 32
	// The numbers of two fields of adminpb.Item.
	keyField   protowire.Number = 1
	valueField protowire.Number = 2
)

// itemReader decodes a sequence of items, each preceded by its size. Unlike package protodelim, it neither allocates
// nor copies each key and value. The items stay valid, because no memory is reused.
type itemReader struct {
	source io.Reader
	// sourceError is the error that ended source, or nil.
	sourceError error
	// buffered has been read from source, and is not decoded yet.
	buffered []byte
	// unusedItems are allocated and empty.
	unusedItems []adminpb.Item
}

// readItem returns io.EOF only if source ends between two items.
func (r *itemReader) readItem() (*adminpb.Item, error) {
	data, err := r.readMessage()
	if err != nil {
		return nil, err
	}
	if len(r.unusedItems) == 0 {
		r.unusedItems = make([]adminpb.Item, chunkItemCount)
	}
	item := &r.unusedItems[0]
	r.unusedItems = r.unusedItems[1:]
	item.Key, data = cutBytesField(data, keyField)
	item.Value, data = cutBytesField(data, valueField)
	return item, proto.UnmarshalOptions{Merge: true}.Unmarshal(data, item)
}

func (r *itemReader) readMessage() ([]byte, error) {
	r.fillBuffer(binary.MaxVarintLen64)
	if len(r.buffered) == 0 {
		return nil, r.sourceError
	}
	size, headerSize := protowire.ConsumeVarint(r.buffered)
	if size > command.MaxRequestSize {
		return nil, fmt.Errorf("item size=%d, expected at most %d", size, command.MaxRequestSize)
	}
	r.fillBuffer(headerSize + int(size))
	data, consumedSize := protowire.ConsumeBytes(r.buffered)
	switch {
	case consumedSize >= 0:
		r.buffered = r.buffered[consumedSize:]
		return data, nil
	case r.sourceError == nil || errors.Is(r.sourceError, io.EOF):
		return nil, protowire.ParseError(consumedSize)
	default:
		return nil, r.sourceError
	}
}

// fillBuffer returns once size bytes are buffered, or sourceError is set.
func (r *itemReader) fillBuffer(size int) {
	for len(r.buffered) < size && r.sourceError == nil {
		if cap(r.buffered) < size {
			r.buffered = append(make([]byte, 0, max(size, chunkSize)), r.buffered...)
		}
		readSize, err := r.source.Read(r.buffered[len(r.buffered):cap(r.buffered)])
		r.buffered, r.sourceError = r.buffered[:len(r.buffered)+readSize], err
	}
}

// cutBytesField removes the first field of message if it has that number. Otherwise value is nil.
func cutBytesField(message []byte, number protowire.Number) (value, rest []byte) {
	foundNumber, wireType, tagSize := protowire.ConsumeTag(message)
	if foundNumber != number || wireType != protowire.BytesType {
		return nil, message
	}
	value, size := protowire.ConsumeBytes(message[tagSize:])
	if size < 0 {
		return nil, message
	}
	return value[:len(value):len(value)], message[tagSize+size:]
}
