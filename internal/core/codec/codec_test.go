package codec

import (
	"bytes"
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzRoundTrip checks that a complete encoding decodes, and that every shorter or longer one fails.
func FuzzRoundTrip(f *testing.F) {
	f.Add(uint64(0), uint64(0), false, []byte{})
	f.Add(uint64(math.MaxUint64), uint64(1<<40), true, []byte("text"))
	f.Fuzz(func(t *testing.T, varint, word uint64, flag bool, text []byte) {
		encoded := AppendBytes(AppendBool(AppendUint64(AppendUvarint(nil, varint), word), flag), text)
		data := append(encoded, 0)
		for size := range len(data) + 1 {
			reader := MakeReader(data[:size])
			actual := []any{reader.ReadUvarint(), reader.ReadUint64(), reader.ReadBool(), string(reader.ReadBytes())}
			if size == len(encoded) {
				require.NoError(t, reader.Finish())
				require.Equal(t, []any{varint, word, flag, string(text)}, actual)
			} else {
				require.ErrorIs(t, reader.Finish(), ErrMalformed, "size=%d", size)
			}
		}
	})
}

func TestCountIsSafeAllocationSize(t *testing.T) {
	for _, count := range []uint64{3, math.MaxInt64, math.MaxUint64} {
		reader := MakeReader(append(AppendUvarint(nil, count), 0, 0))
		require.Zero(t, reader.ReadCount())
		require.ErrorIs(t, reader.GetError(), ErrMalformed)
	}
}

func FuzzReadUvarint(f *testing.F) {
	f.Add([]byte{0x80})
	f.Add(AppendUvarint(nil, uint64(math.MaxUint64)))
	f.Add(append(bytes.Repeat([]byte{0xff}, 9), 2))
	f.Add(append(bytes.Repeat([]byte{0x80}, 10), 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := MakeReader(data)
		expected, size := binary.Uvarint(data)
		require.Equal(t, expected, reader.ReadUvarint())
		require.Equal(t, size > 0, reader.GetError() == nil)
		require.True(t, size <= 0 || reader.GetRemaining() == len(data)-size)
	})
}
