package engine

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/stretchr/testify/require"
)

func makeSequentialKey(number int) []byte { return fmt.Appendf(nil, "payment/%012d", number) }

func buildFilter(policy pebble.FilterPolicy, keyCount int) []byte {
	writer := policy.NewWriter(pebble.TableFilter)
	for number := range keyCount {
		writer.AddKey(makeSequentialKey(number))
	}
	return writer.Finish(nil)
}

func countMatches(policy pebble.FilterPolicy, filter []byte, firstNumber, keyCount int) (matchCount int) {
	for offset := range keyCount {
		if policy.MayContain(pebble.TableFilter, filter, makeSequentialKey(firstNumber+offset)) {
			matchCount++
		}
	}
	return matchCount
}

func TestLineFilterMatchesAllKeysAndFewOthers(t *testing.T) {
	const absentCount = 200_000
	for policy, maxRate := range map[lineFilterPolicy]float64{compactFilterPolicy: 0.013, preciseFilterPolicy: 0.0015} {
		for _, keyCount := range []int{0, 1, 5000, 200_000} {
			filter := buildFilter(policy, keyCount)
			require.Equal(t, keyCount, countMatches(policy, filter, 0, keyCount))
			rate := float64(countMatches(policy, filter, keyCount, absentCount)) / absentCount
			require.Less(t, rate, maxRate, "bits per key=%d, keyCount=%d", policy, keyCount)
		}
	}
}

// A stored filter that is read with another hash or layout would hide keys.
func TestLineFilterFormatIsStable(t *testing.T) {
	require.Equal(t, "twinkv.LineFilter1", preciseFilterPolicy.Name())
	require.Equal(t, uint64(0xfdbc3253477b900b), xxhash.Sum64(buildFilter(lineFilterPolicy(16), 1000)))
}

func TestFiltersOfFirstReleaseStayResident(t *testing.T) {
	const keyCount = 5000
	path, options := t.TempDir(), &pebble.Options{DisableWAL: true}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	database, err := pebble.Open(path, options)
	require.NoError(t, err)
	for number := range keyCount {
		require.NoError(t, database.Set(makeSequentialKey(2*number), nil, pebble.NoSync))
	}
	require.NoError(t, errors.Join(database.Flush(), database.Close()))

	e := openTestEngine(t, path)
	defer e.Close()
	require.NoError(t, newTestLoader(e, 1<<20).refreshFilters(t.Context()))
	matchCount := 0
	for number := range keyCount {
		_, found, err := e.Get(makeSequentialKey(2*number), nil, WholeValue)
		require.NoError(t, err)
		require.True(t, found)
		if e.filter.mayContain(makeSequentialKey(2*number + 1)) {
			matchCount++
		}
	}
	require.Less(t, matchCount, keyCount/20)
}

func TestLastLevelFiltersShrinkInLargeStore(t *testing.T) {
	const keyCount = 10_000
	policy := lastLevelFilterPolicy{filter: newKeyFilter(), maxPreciseSize: 100}
	for residentSize, expectedBitCount := range map[int64]int{99: 16, 100: 10} {
		policy.filter.tables.totalSize = residentSize
		writer := policy.NewWriter(pebble.TableFilter)
		for number := range keyCount {
			writer.AddKey(makeSequentialKey(number))
		}
		require.Equal(t, expectedBitCount, 8*len(writer.Finish(nil))/keyCount)
	}
}

// Pebble writes a filter block of zero bytes for a table without point keys, and passes it to MayContain
// for a read at a snapshot that precedes the table.
func TestGetWithinTableOfRangeDeletions(t *testing.T) {
	database, err := OpenPebble(t.TempDir(), PebbleOptions{})
	require.NoError(t, err)
	batch := database.NewWriteBatch()
	batch.Set([]byte("c"), []byte("value"), nil)
	require.NoError(t, batch.Commit())
	require.NoError(t, database.Flush())
	view := database.OpenView()
	batch.DeleteRange([]byte("a"), []byte("b"))
	batch.DeleteRange([]byte("x"), []byte("y"))
	require.NoError(t, batch.Commit())
	require.NoError(t, database.Flush())

	value, found, err := view.Get([]byte("c"), nil, WholeValue)
	require.NoError(t, err)
	require.True(t, found)
	require.Equal(t, "value", string(value))
	require.NoError(t, database.Close())
}
