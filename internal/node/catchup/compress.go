package catchup

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/wire"
)

const (
	// Compression pays if it saves at least 1/minSavingDivisor of a body.
	minSavingDivisor = 32
	// Only a puller with a high budget requests bodies above largeBodySize. Compressing at that rate takes a tenth of
	// a processor from the source's writes, so it must save more.
	largeBodySize         = 2 * efficientChunkSize
	minLargeSavingDivisor = 8
	minCompressSize       = 256
	maxSkipCount          = 32
)

// EncodeAll and DecodeAll are deterministic and start no goroutines, so all Managers share the codecs.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		return requireCodec(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(maxChunkSize), zstd.WithAllLitEntropyCompression(true)))
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		return requireCodec(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(wire.MaxFrameSize)))
	})
)

func requireCodec[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("invalid zstd options: %v", err))
	}
	return value
}

// compressor compresses response bodies, and backs off exponentially while that does not pay. Large bodies have a
// backoff of their own, because the answers to probes between them always compress well.
type compressor struct{ small, large compressionBackoff }

type compressionBackoff struct{ backoffCount, skipCount int }

// compressResponse returns the compressed form of the payload raw if that pays, and otherwise raw.
func (c *compressor) compressResponse(requestID uint64, raw []byte) []byte {
	body, b := raw[envelopeSize:], &c.small
	if len(body) > largeBodySize {
		b = &c.large
	}
	if b.skipCount > 0 {
		b.skipCount--
	} else if len(body) >= minCompressSize {
		if b.backoffCount == 0 || hasCompressibleSample(body) {
			payload := getEncoder().EncodeAll(body, makeEnvelope(kindCompressedResponse, requestID, len(body)))
			if len(payload)-envelopeSize <= len(body)-computeMinSaving(len(body)) {
				b.backoffCount = 0
				return payload
			}
		}
		b.backoffCount = min(2*b.backoffCount+1, maxSkipCount)
		b.skipCount = b.backoffCount
	}
	return raw
}

// hasCompressibleSample tests largeBodySize bytes of a larger body. The sample needs only half of the saving.
func hasCompressibleSample(body []byte) bool {
	return len(body) <= largeBodySize ||
		len(getEncoder().EncodeAll(body[:largeBodySize], nil)) <= largeBodySize-largeBodySize/minLargeSavingDivisor/2
}

func computeMinSaving(bodySize int) int {
	if bodySize > largeBodySize {
		return bodySize / minLargeSavingDivisor
	}
	return bodySize / minSavingDivisor
}

// decompressBody returns the uncompressed body of a response, at most wire.MaxFrameSize bytes.
func decompressBody(response envelope) ([]byte, error) {
	if response.kind != kindCompressedResponse {
		return response.body, nil
	}
	body, err := getDecoder().DecodeAll(response.body, nil)
	if err != nil {
		return nil, fmt.Errorf("%w: decompress response: %w", codec.ErrMalformed, err)
	}
	return body, nil
}
