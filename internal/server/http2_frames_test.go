package server

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// makeOpenStream returns the start of a connection, up to the headers of stream 1.
func makeOpenStream() []byte {
	return appendFrame(make([]byte, http2PrefaceSize), http2HeadersFrameType, 0)
}

// appendFrame appends a frame of stream 1.
func appendFrame(connection []byte, frameType byte, payloadSize int) []byte {
	header := [http2FrameHeaderSize]byte{byte(payloadSize >> 16), byte(payloadSize >> 8), byte(payloadSize), frameType, 8: 1}
	return slices.Concat(connection, header[:], bytes.Repeat([]byte{1}, payloadSize))
}

func countDataBytesInChunks(connection []byte, chunkSize int) (dataSize int) {
	streams := makeOpenStreams()
	for chunk := range slices.Chunk(connection, chunkSize) {
		dataSize += int(streams.scanReceived(chunk))
	}
	return dataSize
}

func TestFrameScannerCountsOnlyDataPayloads(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		connection, expectedSize, isReset := makeOpenStream(), 0, false
		for _, payloadSize := range rapid.SliceOf(rapid.IntRange(0, 70_000)).Draw(t, "payloadSizes") {
			frameType := rapid.ByteMax(9).Draw(t, "frameType")
			isReset = isReset || frameType == http2ResetFrameType
			if connection = appendFrame(connection, frameType, payloadSize); frameType == http2DataFrameType && !isReset {
				expectedSize += payloadSize
			}
		}
		require.Equal(t, expectedSize, countDataBytesInChunks(connection, rapid.IntRange(1, 100_000).Draw(t, "chunkSize")))
	})
}

func FuzzFrameScanner(f *testing.F) {
	f.Add(appendFrame(makeOpenStream(), http2DataFrameType, 3))
	f.Fuzz(func(t *testing.T, connection []byte) {
		require.Equal(t, countDataBytesInChunks(connection, 1), countDataBytesInChunks(connection, len(connection)+1))
	})
}
