package partition

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/wire"
)

func TestShardFrameCompressionRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		item := rapid.SliceOfN(rapid.Byte(), 1, 300).Draw(t, "item")
		expected := bytes.Repeat(item, rapid.IntRange(1, 100).Draw(t, "count"))
		isLazyExpected := rapid.Bool().Draw(t, "isLazy")
		frame := compressShardFrame(append(codec.AppendBool(make([]byte, wire.HeaderSize), isLazyExpected), expected...))
		require.LessOrEqual(t, len(frame), itemsOffset+len(expected))

		payload := frame[wire.HeaderSize:]
		items, isLazy, err := decodeShardPayload(payload)
		require.NoError(t, err)
		require.Equal(t, expected, items)
		require.Equal(t, isLazyExpected, isLazy)
		if payload[0]&frameFlagCompressed != 0 {
			_, _, err = decodeShardPayload(payload[:len(payload)-1])
			require.ErrorIs(t, err, codec.ErrMalformed)
		}
	})
}
