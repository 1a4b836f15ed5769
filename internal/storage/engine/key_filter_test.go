package engine

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newTestLoader(e *pebbleEngine, maxSize int64) *filterLoader {
	e.loader.maxSize = maxSize
	return e.loader
}

func TestKeyFilterRejectsAbsentKeys(t *testing.T) {
	e := openTestEngine(t, buildDatabase(t))
	defer e.Close()
	require.NoError(t, newTestLoader(e, 1<<20).refreshFilters(t.Context()))
	matchCount := 0
	for index := range testKeyCount {
		require.True(t, e.filter.mayContain(makeKey(index)))
		if e.filter.mayContain(append(makeKey(index), 'x')) {
			matchCount++
		}
	}
	require.Less(t, matchCount, testKeyCount/50)
}

// Refreshes and lookups run concurrently with every operation that moves keys: commits, flushes, ingestions,
// replacements and compactions.
func TestKeyFilterNeverHidesKey(t *testing.T) {
	for _, maxSize := range []int64{300, 1 << 20} {
		e, random := openTestEngine(t, t.TempDir()), rand.New(rand.NewPCG(1, uint64(maxSize)))
		order, loader := random.Perm(400), newTestLoader(e, maxSize)
		var storedCount atomic.Int64
		var tasks sync.WaitGroup
		isRunning := func() bool { return int(storedCount.Load()) < len(order) && !t.Failed() }
		checkStoredKeys := func() {
			for _, index := range order[:storedCount.Load()] {
				if _, found, err := e.Get(makeKey(index), nil, WholeValue); !found {
					t.Errorf("key index=%d is absent: error=%v", index, err)
				}
			}
		}
		for _, task := range []func(){checkStoredKeys, func() { assert.NoError(t, loader.refreshFilters(t.Context())) }} {
			tasks.Go(func() {
				for isRunning() {
					task()
				}
			})
		}
		for _, index := range order {
			require.NoError(t, storeKeyRandomly(t, e, random, makeKey(index)))
			storedCount.Add(1)
			checkStoredKeys()
		}
		tasks.Wait()
		require.NoError(t, errors.Join(e.Flush(), loader.refreshFilters(t.Context())))
		require.Empty(t, e.filter.sources)
		checkStoredKeys()
		require.NoError(t, e.Close())
	}
}

func storeKeyRandomly(t *testing.T, e *pebbleEngine, random *rand.Rand, key []byte) error {
	writes := e.NewWriteBatch()
	writes.Set(key, nil, nil)
	switch random.IntN(50) {
	case 0:
		return e.IngestItems(slices.Values([]Item{{Key: key}}))
	case 1:
		return e.ReplaceRange(KeyRange{key, MakeSuccessor(key)}, []Item{{Key: key}})
	case 2, 4, 5:
		return errors.Join(writes.Commit(), e.Flush())
	case 3:
		return errors.Join(writes.Commit(), e.db.Compact(t.Context(), allKeys.Start, allKeys.End, false))
	default:
		return writes.Commit()
	}
}

func TestDamagedFilterHidesNoKey(t *testing.T) {
	original := buildDatabase(t)
	e := openTestEngine(t, original)
	levels, err := e.db.SSTables()
	require.NoError(t, err)
	table, err := e.openTable(slices.Concat(levels...)[0].BackingSSTNum.String() + tableExtension)
	require.NoError(t, errors.Join(err, table.reader.Close(), e.Close()))

	e = openTestEngine(t, copyWithFlippedBit(t, original, "*.sst", func(int) int { return int(table.filterBlock.Offset) }))
	defer e.Close()
	require.NoError(t, newTestLoader(e, 1<<20).refreshFilters(t.Context()))
	require.Zero(t, e.filter.tables.totalSize)
	require.Equal(t, 1, e.TakeDamage().FileCount)
	for index := range testKeyCount {
		require.True(t, e.filter.mayContain(makeKey(index)))
	}
}
