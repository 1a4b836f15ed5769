package engine

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// The values exceed maxRetainedBlockSize, and half of them are compressible.
func TestScanLeavesValuesOutOfBlockCache(t *testing.T) {
	const flushCount, itemCount, maxValueSize = 7, 1500, 4000
	database, err := OpenPebble(t.TempDir(), PebbleOptions{})
	require.NoError(t, err)
	defer func() { require.NoError(t, database.Close()) }()
	source := rand.NewChaCha8([32]byte{})
	expected, totalSize := map[string][]byte{}, 0
	for range flushCount {
		batch := database.NewWriteBatch()
		for index := range itemCount {
			key, value := make([]byte, 16), make([]byte, rand.New(source).IntN(maxValueSize))
			_, _ = source.Read(key[1:])
			_, _ = source.Read(value[:len(value)>>(index%2*4)])
			batch.Set(key, nil, value)
			expected[string(key)] = value
			totalSize += len(value)
		}
		require.NoError(t, batch.Commit())
		require.NoError(t, database.Flush())
	}
	require.Greater(t, totalSize, maxRetainedBlockSize)

	matchCount := 0
	require.NoError(t, database.Scan(allKeys.Start, allKeys.End, func(key, value []byte) bool {
		if bytes.Equal(expected[string(key)], value) {
			matchCount++
		}
		return true
	}))
	require.Equal(t, len(expected), matchCount)
	require.Less(t, database.(*pebbleEngine).cache.Size(), int64(totalSize/10))
}
