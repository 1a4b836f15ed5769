package history

import (
	"bufio"
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
)

func encodeHistory(t testing.TB, recordCount int) (*History, []byte) {
	history := makeHistory()
	for index := range recordCount {
		history.Append(editRecord(makePut(base.Version(index), time.Duration(index), time.Hour), setCondition(3)))
	}
	var file bytes.Buffer
	require.NoError(t, history.Write(&file))
	return history, file.Bytes()
}

func TestReadReturnsWhatWasWritten(t *testing.T) {
	expected, file := encodeHistory(t, 2*chunkRecordCount+1)
	actual, err := Read(bytes.NewReader(file))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestReadRejectsDamage(t *testing.T) {
	_, file := encodeHistory(t, 100)
	for size := range file {
		_, err := Read(bytes.NewReader(file[:size]))
		require.Error(t, err, "size=%d", size)
	}
	file[len(file)/2] ^= 4
	_, err := Read(bytes.NewReader(file))
	require.Error(t, err)
}

func FuzzReadBlocks(f *testing.F) {
	_, file := encodeHistory(f, 5)
	blocks, err := zstd.DecodeTo(nil, file)
	require.NoError(f, err)
	f.Add(blocks)
	f.Fuzz(func(t *testing.T, data []byte) {
		if history, err := readBlocks(bufio.NewReader(bytes.NewReader(data))); err == nil {
			require.LessOrEqual(t, Check(history, []base.StateID{2}).KeyCount, history.GetRecordCount())
		}
	})
}

func TestIdentifyValueChecksEveryByte(t *testing.T) {
	for _, dataset := range []Dataset{{ValueSize: 700}, {ValueSize: 2001, Compressible: true}, {ValueSize: 17}} {
		value := dataset.AppendValue([]byte("prefix"), testKey, 42)[len("prefix"):]
		require.Len(t, value, dataset.ValueSize)
		require.Equal(t, WriteID(42), dataset.IdentifyValue(testKey, value))
		require.Equal(t, CorruptValue, dataset.IdentifyValue(testKey+1, value))
		require.Equal(t, CorruptValue, dataset.IdentifyValue(testKey, value[1:]))
		for index := range value {
			damaged := slices.Clone(value)
			damaged[index] ^= 1
			require.Equal(t, CorruptValue, dataset.IdentifyValue(testKey, damaged), "index=%d", index)
		}
	}
}

func TestValuesCompressOnlyOnRequest(t *testing.T) {
	computeRatio := func(dataset Dataset) float64 {
		var values []byte
		for write := range WriteID(1000) {
			values = dataset.AppendValue(values, testKey, write)
		}
		return float64(len(zstd.EncodeTo(nil, values))) / float64(len(values))
	}
	require.Greater(t, computeRatio(Dataset{ValueSize: 700}), 0.98)
	require.InDelta(t, 0.27, computeRatio(Dataset{ValueSize: 700, Compressible: true}), 0.05)
}
