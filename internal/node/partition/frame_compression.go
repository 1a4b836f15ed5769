package partition

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/core/wire"
)

// While a site rejoins or catches up, all shards send nearly the same membership changes, markers and
// acknowledgments across the link. Such frames are compressed. Frames with writes, and all frames in sync mode, are not.

// The bits of the first byte of a wire.KindShardMessages payload.
const (
	frameFlagLazy byte = 1 << iota
	frameFlagCompressed
)

const (
	itemsOffset = wire.HeaderSize + 1
	// minCompressibleSize is the size of the items below which compression saves almost nothing.
	minCompressibleSize = 128
)

// getFrameCodecs returns codecs whose EncodeAll and DecodeAll are deterministic and start no goroutines. They are not
// those of package catchup, which a storage task holds for a whole chunk.
var getFrameCodecs = sync.OnceValues(func() (*zstd.Encoder, *zstd.Decoder) {
	encoder, encoderErr := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(maxShardFrameSize))
	decoder, decoderErr := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(wire.MaxFrameSize))
	invariants.Assert(encoderErr == nil && decoderErr == nil, "the zstd options are invalid")
	return encoder, decoder
})

// compressShardFrame compresses the items of frame in place, unless that does not shorten them.
func compressShardFrame(frame []byte) []byte {
	items := frame[itemsOffset:]
	if len(items) < minCompressibleSize {
		return frame
	}
	encoder, _ := getFrameCodecs()
	compressed := encoder.EncodeAll(items, nil)
	if len(compressed) >= len(items) {
		return frame
	}
	frame[wire.HeaderSize] |= frameFlagCompressed
	return append(frame[:itemsOffset], compressed...)
}

// decodeShardPayload returns the uncompressed items of payload, at most wire.MaxFrameSize bytes.
func decodeShardPayload(payload []byte) (items []byte, isLazy bool, err error) {
	if len(payload) == 0 || payload[0] > frameFlagLazy|frameFlagCompressed {
		return nil, false, fmt.Errorf("%w: shard messages with size=%d have no valid flags", codec.ErrMalformed, len(payload))
	}
	flags, items := payload[0], payload[1:]
	if flags&frameFlagCompressed != 0 {
		_, decoder := getFrameCodecs()
		if items, err = decoder.DecodeAll(items, nil); err != nil {
			return nil, false, fmt.Errorf("%w: decompress shard messages: %w", codec.ErrMalformed, err)
		}
	}
	return items, flags&frameFlagLazy != 0, nil
}
