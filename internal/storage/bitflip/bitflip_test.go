package bitflip

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestOneFlippedBitIsCorrectedAndTwoAreNot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		original := rapid.SliceOfN(rapid.Byte(), 1, 2000).Draw(t, "data")
		record := binary.LittleEndian.AppendUint32(bytes.Clone(original), crc32.Checksum(original, table))
		bitIndexes := rapid.SliceOfNDistinct(rapid.IntRange(0, len(record)*8-1), 0, 2, rapid.ID).Draw(t, "bits")
		for _, bitIndex := range bitIndexes {
			record[bitIndex/8] ^= 1 << (bitIndex % 8)
		}
		data, expected := record[:len(original)], original
		if len(bitIndexes) == 2 {
			expected = bytes.Clone(data)
		}
		require.Equal(t, len(bitIndexes) == 1, CorrectBit(data, binary.LittleEndian.Uint32(record[len(original):])))
		require.Equal(t, expected, data)
	})
}
