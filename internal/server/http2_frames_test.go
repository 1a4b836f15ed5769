package server

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func appendFrame(connection []byte, frameType byte, payloadSize int) []byte {
	header := [http2FrameHeaderSize]byte{byte(payloadSize >> 16), byte(payloadSize >> 8), byte(payloadSize), frameType}
	return slices.Concat(connection, header[:], bytes.Repeat([]byte{1}, payloadSize))
}

func countDataBytesInChunks(connection []byte, chunkSize int) (dataSize int) {
	scanner := makeFrameScanner()
	for chunk := range slices.Chunk(connection, chunkSize) {
		dataSize += scanner.countDataBytes(chunk)
	}
	return dataSize
}

func TestFrameScannerCountsOnlyDataPayloads(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		connection, expectedSize := make([]byte, http2PrefaceSize), 0
		for _, payloadSize := range rapid.SliceOf(rapid.IntRange(0, 70_000)).Draw(t, "payloadSizes") {
			frameType := rapid.ByteMax(9).Draw(t, "frameType")
			if connection = appendFrame(connection, frameType, payloadSize); frameType == http2DataFrameType {
				expectedSize += payloadSize
			}
		}
		require.Equal(t, expectedSize, countDataBytesInChunks(connection, rapid.IntRange(1, 100_000).Draw(t, "chunkSize")))
	})
}

func FuzzFrameScanner(f *testing.F) {
	f.Add(appendFrame(make([]byte, http2PrefaceSize), http2DataFrameType, 3))
	f.Fuzz(func(t *testing.T, connection []byte) {
		require.Equal(t, countDataBytesInChunks(connection, 1), countDataBytesInChunks(connection, len(connection)+1))
	})
}
