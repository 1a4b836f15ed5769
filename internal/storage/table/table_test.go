package table

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/codec"
)

// spacedOutput puts other bytes between the blocks, as a value file does.
type spacedOutput []byte

func (o *spacedOutput) AppendBytes(data []byte) int64 {
	*o = append(append(*o, "gap"...), data...)
	return int64(len(*o) - len(data))
}

func TestTableEqualsMap(t *testing.T) {
	keyGenerator := rapid.StringMatching("[ab\x00]{1,12}")
	rapid.Check(t, func(t *rapid.T) {
		sizes := rapid.MapOfN(keyGenerator, rapid.OneOf(rapid.IntRange(0, 40), rapid.IntRange(0, 9000)), 0, 400).Draw(t, "sizes")
		keys := slices.Sorted(maps.Keys(sizes))
		var output spacedOutput
		builder := MakeBuilder(&output)
		builder.ShouldCompress = rapid.Bool().Draw(t, "ShouldCompress")
		for _, key := range keys {
			builder.AddRecord([]byte(key), bytes.Repeat([]byte{key[0]}, sizes[key]))
		}
		reader := codec.MakeReader(new(builder.FinishTable()).AppendTo(nil))
		index, file := ReadIndex(&reader), bytes.NewReader(output)
		require.NoError(t, reader.Finish())

		var block Block
		var listed []string
		for blockIndex := range index.GetBlockCount() {
			require.NoError(t, block.LoadBlock(file, &index, blockIndex))
			for found, _ := block.AdvanceRecord(); found; found, _ = block.AdvanceRecord() {
				require.Equal(t, blockIndex, index.FindBlock(block.Key))
				listed = append(listed, string(block.Key))
			}
		}
		require.Equal(t, keys, listed)
		for _, key := range append(rapid.SliceOf(keyGenerator).Draw(t, "other keys"), keys...) {
			size, exists := sizes[key]
			found, err := block.FindKey(file, &index, []byte(key))
			require.NoError(t, err)
			require.Equal(t, exists, found)
			require.True(t, !found || bytes.Equal(bytes.Repeat([]byte{key[0]}, size), block.Value))
		}
	})
}

func TestEveryFlippedBitIsDetected(t *testing.T) {
	var output spacedOutput
	builder := MakeBuilder(&output)
	builder.AddRecord([]byte("key"), []byte("value"))
	index := builder.FinishTable()
	for bitIndex := 8 * len("gap"); bitIndex < 8*len(output); bitIndex++ {
		damaged := bytes.Clone(output)
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		_, err := new(Block).FindKey(bytes.NewReader(damaged), &index, []byte("key"))
		require.ErrorIs(t, err, ErrCorrupt)
	}
}

func FuzzSeekKey(f *testing.F) {
	f.Add([]byte("\x00\x01\x01kv\x00\x00\x01\x00"), []byte("k"))
	f.Fuzz(func(t *testing.T, contents, key []byte) {
		var block Block
		if contents, err := block.decompressContents(contents); err != nil || block.setContents(contents) != nil {
			return
		}
		if found, _ := block.SeekKey(key); found {
			require.GreaterOrEqual(t, bytes.Compare(block.Key, key), 0)
		}
	})
}
