package transport

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/net/dial"
)

func TestReadFramesIsIndependentOfReadBoundaries(t *testing.T) {
	frameSize := rapid.OneOf(rapid.IntRange(0, 100), rapid.IntRange(readBufferSize-16, readBufferSize+8))
	rapid.Check(t, func(t *rapid.T) {
		var expected, delivered [][]byte
		var stream []byte
		for i, size := range rapid.SliceOfN(frameSize, 0, 12).Draw(t, "sizes") {
			expected = append(expected, makeFrame(i, size))
			stream = appendFrame(stream, expected[i])
		}
		var reads []io.Reader
		for len(stream) > 0 {
			size := rapid.IntRange(1, len(stream)).Draw(t, "readSize")
			reads, stream = append(reads, bytes.NewReader(stream[:size])), stream[size:]
		}
		err := readFrames(io.MultiReader(reads...), func(frame []byte) {
			require.Equal(t, len(frame), cap(frame), "an append must not overwrite the next frame")
			delivered = append(delivered, frame)
		})
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, expected, delivered)
	})
}

func TestReadFramesRefusesAnOversizedLength(t *testing.T) {
	require.ErrorContains(t, readFrames(bytes.NewReader([]byte{1, 0, 0, 1}), nil), "frame size=16777217 exceeds")
}

// FuzzReadConnection checks that whatever is accepted encodes back to a prefix of the input.
func FuzzReadConnection(f *testing.F) {
	f.Add(appendFrame(dial.Preface{Lane: 1, From: 1, To: 2, ClusterName: "dev"}.Encode(), []byte("frame")))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := bytes.NewReader(input)
		preface, err := dial.ReadPreface(reader)
		if err != nil {
			return
		}
		encoded := preface.Encode()
		require.Error(t, readFrames(reader, func(frame []byte) { encoded = appendFrame(encoded, frame) }))
		require.True(t, bytes.HasPrefix(input, encoded))
	})
}
