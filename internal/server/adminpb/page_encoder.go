package adminpb

import (
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// CompressionWindowSize bounds the Zstandard window of a FilePage.
const CompressionWindowSize = 1 << 20

// encoderPool exists because a PageEncoder allocates more than a small shard holds.
var encoderPool = sync.Pool{New: func() any {
	// It fails only for invalid options. The window of a single segment would be as large as the page.
	compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(CompressionWindowSize), zstd.WithSingleSegment(false))
	return &PageEncoder{compressor: compressor}
}}

// PageEncoder builds FilePages.
type PageEncoder struct {
	compressor *zstd.Encoder
	// page counts the encoded items in content. It is nil if there are none.
	page    *FilePage
	content []byte
}

// AcquirePageEncoder returns an empty PageEncoder. The caller passes it to ReleasePageEncoder.
func AcquirePageEncoder() *PageEncoder { return encoderPool.Get().(*PageEncoder) }

// ReleasePageEncoder ends the use of e.
func ReleasePageEncoder(e *PageEncoder) {
	e.page, e.content = nil, e.content[:0]
	encoderPool.Put(e)
}

// AddItem does not retain item.
func (e *PageEncoder) AddItem(item *Item) (err error) {
	if e.page == nil {
		e.page = &FilePage{}
	}
	if item.Request != nil {
		e.page.RequestCount++
	} else {
		e.page.KeyCount++
	}
	e.page.DataBytes += int64(len(item.Key) + len(item.Value))
	e.content = protowire.AppendVarint(e.content, uint64(proto.Size(item)))
	e.content, err = proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(e.content, item)
	return err
}

// GetPendingSize returns the size of the next page before compression.
func (e *PageEncoder) GetPendingSize() int { return len(e.content) }

// TakePage returns the items that were added since the last call, or nil if there are none.
func (e *PageEncoder) TakePage() *FilePage {
	page := e.page
	if page != nil {
		page.Frame = e.compressor.EncodeAll(e.content, make([]byte, 0, e.compressor.MaxEncodedSize(len(e.content))))
	}
	e.page, e.content = nil, e.content[:0]
	return page
}
