package engine

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testKeyCount = 2000

func makeKey(index int) []byte { return fmt.Appendf(nil, "key%05d", index) }

func makeValue(index, size int) []byte {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)}).Read(value)
	return value
}

// makeTestValue returns a value for a blob file at every tenth index.
func makeTestValue(index int) []byte {
	if index%10 == 0 {
		return makeValue(index, 2*minSeparatedSize)
	}
	return makeValue(index, 20)
}

// openTestEngine returns an engine without background tasks. The test calls them itself.
func openTestEngine(t *testing.T, path string) *pebbleEngine {
	opened, err := OpenPebble(path, PebbleOptions{})
	require.NoError(t, err)
	e := opened.(*pebbleEngine)
	e.stopMaintenance()
	e.maintenance.Wait()
	return e
}

// copyWithFlippedBit copies a database, and flips one bit in the file that matches pattern.
func copyWithFlippedBit(t *testing.T, original, pattern string, chooseOffset func(size int) int) string {
	path := t.TempDir()
	require.NoError(t, os.CopyFS(path, os.DirFS(original)))
	names, err := filepath.Glob(filepath.Join(path, pattern))
	require.NoError(t, err)
	require.Len(t, names, 1)
	data, err := os.ReadFile(names[0])
	require.NoError(t, err)
	offset := chooseOffset(len(data))
	data[offset] ^= 1 << (offset % 8)
	require.NoError(t, os.WriteFile(names[0], data, 0o600))
	return path
}

// buildDatabase writes a database with one table and one blob file.
func buildDatabase(t *testing.T) string {
	path := t.TempDir()
	e := openTestEngine(t, path)
	writes := e.NewWriteBatch()
	for index := range testKeyCount {
		writes.Set(makeKey(index), makeTestValue(index), nil)
	}
	require.NoError(t, errors.Join(writes.Commit(), e.Flush(), e.Close()))
	return path
}

func requireAllValues(t *testing.T, reader Reader) {
	count := 0
	require.NoError(t, reader.Scan(allKeys.Start, allKeys.End, func(key, value []byte) bool {
		require.Equal(t, Item{makeKey(count), makeTestValue(count)}, Item{key, value})
		count++
		return true
	}))
	require.Equal(t, testKeyCount, count)
}

func findDamage(t *testing.T, e *pebbleEngine) Damage {
	require.NoError(t, e.scrubFiles(t.Context()))
	require.NoError(t, e.locateDamage(t.Context()))
	return e.TakeDamage()
}

func TestScrubOfIntactFilesFindsNothing(t *testing.T) {
	e := openTestEngine(t, buildDatabase(t))
	require.Zero(t, findDamage(t, e))
	require.NoError(t, e.Close())
}

func TestDamageIsLocatedAndRemovable(t *testing.T) {
	original := buildDatabase(t)
	for _, pattern := range []string{"*.sst", "*.blob"} {
		// The end of a file holds its footer, indexes, properties and filter.
		for _, distance := range []int{1, 20, 50, 100, 300, 900, 1500, 3000, 20_000, 30_000, 40_000} {
			t.Run(fmt.Sprint(pattern, distance), func(t *testing.T) {
				t.Parallel()
				e := openTestEngine(t, copyWithFlippedBit(t, original, pattern, func(size int) int { return size - distance }))
				damagedCount := repairDamage(t, e, findDamage(t, e))
				require.Positive(t, damagedCount)
				if distance >= 20_000 {
					require.Less(t, damagedCount, testKeyCount/10)
				}
				requireAllValues(t, e)
				require.NoError(t, e.db.Compact(t.Context(), allKeys.Start, allKeys.End, false))
				remaining := findDamage(t, e)
				require.Empty(t, remaining.Keys)
				require.Empty(t, remaining.Ranges)
				require.NoError(t, e.Close())
			})
		}
	}
}

// repairDamage writes the damaged keys again, and requires that all others are readable.
func repairDamage(t *testing.T, e *pebbleEngine, damage Damage) (damagedCount int) {
	view := e.OpenView()
	defer view.Close()
	for _, damaged := range damage.Ranges {
		require.NoError(t, e.ReplaceRange(damaged, []Item{{damaged.Start, []byte("kept")}}))
		value, _, err := e.Get(damaged.Start, nil, WholeValue)
		require.NoError(t, err)
		require.Equal(t, "kept", string(value))
	}
	require.ErrorIs(t, view.Scan(allKeys.Start, allKeys.End, func(_, _ []byte) bool { return true }), ErrCorrupt)
	writes := e.NewWriteBatch()
	for index := range testKeyCount {
		key := makeKey(index)
		if slices.ContainsFunc(damage.Keys, func(other []byte) bool { return bytes.Equal(key, other) }) ||
			slices.ContainsFunc(damage.Ranges, func(r KeyRange) bool { return r.Contains(key) }) {
			writes.Set(key, makeTestValue(index), nil)
			damagedCount++
			continue
		}
		value, _, err := e.Get(key, nil, WholeValue)
		require.NoError(t, err)
		require.Equal(t, makeTestValue(index), value)
	}
	require.NoError(t, writes.Commit())
	return damagedCount
}

func TestFlippedBitInManifestOrOptionsLosesNothing(t *testing.T) {
	original := buildDatabase(t)
	for _, pattern := range []string{"MANIFEST-*", "OPTIONS-*"} {
		for _, offset := range []int{0, 4, 5, 6, 20, 45, 60, 80, 100, 120} {
			e := openTestEngine(t, copyWithFlippedBit(t, original, pattern, func(size int) int { return offset % size }))
			requireAllValues(t, e)
			require.NoError(t, e.Close())
		}
	}
}

func TestRewriteOfDamagedBlobFileIsAvoided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := copyWithFlippedBit(t, buildDatabase(t), "*.blob", func(size int) int { return size / 4 })
		e := openTestEngine(t, path)
		writes := e.NewWriteBatch()
		writes.DeleteRange(makeKey(testKeyCount/2), allKeys.End)
		require.NoError(t, errors.Join(writes.Commit(), e.Flush(), e.db.Compact(t.Context(), allKeys.Start, allKeys.End, false)))
		runRound := func() Damage {
			time.Sleep(2 * blobRecheckInterval)
			require.NoError(t, e.reclaimSpace(t.Context()))
			synctest.Wait()
			require.NoError(t, e.locateDamage(t.Context()))
			synctest.Wait()
			return e.TakeDamage()
		}
		damage := runRound()
		require.NotEmpty(t, damage.Keys)
		for _, key := range damage.Keys {
			writes.Delete(key)
		}
		require.NoError(t, writes.Commit())
		require.Empty(t, runRound().Keys)
		for name := range e.damage.files {
			require.NoFileExists(t, filepath.Join(path, name))
		}
		value, _, err := e.Get(makeKey(0), nil, WholeValue)
		require.NoError(t, errors.Join(err, e.Close()))
		require.Equal(t, makeTestValue(0), value)
	})
}
