package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func openSmallEngine(t *testing.T, path string, files vfs.FS, segmentSize int64) *pebbleEngine {
	opened, err := OpenPebble(path, PebbleOptions{CacheSize: 8 << 20, SegmentSize: segmentSize, FileSystem: files})
	require.NoError(t, err)
	return opened.(*pebbleEngine)
}

// makeRandomKey returns one of about 240 keys. Many share their first eight bytes, or differ only in trailing zeros.
func makeRandomKey(random *rand.Rand) []byte {
	key := []byte([]string{"k", "kkkkkkk"}[random.IntN(2)])
	for range random.IntN(5) {
		key = append(key, "\x00k\xff"[random.IntN(3)])
	}
	return key
}

func listItems(t *testing.T, reader Reader, bounds KeyRange, maxCount int) (items []string) {
	assert.NoError(t, reader.Scan(bounds.Start, bounds.End, func(key, value []byte) bool {
		items = append(items, string(key)+"="+string(value))
		return len(items) < maxCount
	}))
	return items
}

func requireEqualReads(t *testing.T, random *rand.Rand, expected, actual Reader) {
	bounds, maxCount := KeyRange{makeRandomKey(random), makeRandomKey(random)}, 1<<random.IntN(9)
	require.Equal(t, listItems(t, expected, bounds, maxCount), listItems(t, actual, bounds, maxCount))
	expectedValue, isExpected, _ := expected.Get(bounds.Start, nil, WholeValue)
	value, found, err := actual.Get(bounds.Start, nil, WholeValue)
	require.NoError(t, err)
	require.Equal(t, isExpected, found)
	require.Equal(t, string(expectedValue), string(value))
}

func commitRandomBatch(t *testing.T, random *rand.Rand, engines ...Engine) {
	seed := random.Uint64()
	for _, target := range engines {
		batch, random := target.NewWriteBatch(), rand.New(rand.NewPCG(seed, 0))
		for range random.IntN(20) {
			key, end := makeRandomKey(random), makeRandomKey(random)
			switch choice := random.IntN(40); {
			case choice == 0 && bytes.Compare(key, end) < 0:
				batch.DeleteRange(key, end)
			case choice < 8:
				batch.Delete(key)
			default:
				batch.Set(key, nil, makeValue(random.IntN(1<<16), random.IntN(4)*minSeparatedSize/2))
			}
		}
		require.NoError(t, batch.Commit())
	}
}

// Views stay open across flushes, compactions and ingestions. The larger segments bypass Pebble's memtable.
func TestBufferedEngineMatchesMemoryEngine(t *testing.T) {
	for seed, segmentSize := range []int64{20 << 10, 200 << 10, 1 << 20, 1 << 20} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			expected, actual := NewMemoryEngine(), openSmallEngine(t, t.TempDir(), vfs.NewMem(), segmentSize)
			var views [][2]View
			for range 1500 {
				commitRandomBatch(t, random, expected, actual)
				switch choice := random.IntN(200); {
				case choice == 0:
					require.NoError(t, errors.Join(actual.Flush(), actual.db.Compact(t.Context(), allKeys.Start, allKeys.End, false)))
				case choice == 1 && len(views) == 0:
					key, batch := makeRandomKey(random), expected.NewWriteBatch()
					batch.Set(key, key, nil)
					require.NoError(t, errors.Join(batch.Commit(), actual.IngestItems(slices.Values([]Item{{key, key}}))))
				case choice < 8 && len(views) < 4:
					views = append(views, [2]View{expected.OpenView(), actual.OpenView()})
				case choice < 14 && len(views) > 0:
					require.NoError(t, views[0][1].Close())
					views = views[1:]
				}
				if random.IntN(3) > 0 {
					continue // The next scan has several batches to sort.
				}
				requireEqualReads(t, random, expected, actual)
				for _, pair := range views {
					requireEqualReads(t, random, pair[0], pair[1])
				}
			}
			require.NoError(t, actual.Close())
		})
	}
}

// counterRecord is a DeferredRecord with the key "z".
type counterRecord struct {
	published  uint64
	takenCount int
	isDeferred bool
}

func (r *counterRecord) PublishChange() (isFirst bool) {
	r.published++
	isFirst, r.isDeferred = !r.isDeferred, true
	return isFirst
}

func (r *counterRecord) TakeChange(buffer []byte) ([]byte, int) {
	r.takenCount, r.isDeferred = r.takenCount+1, false
	return binary.BigEndian.AppendUint64(append(buffer, 'z'), r.published), 1
}

// commitCount sets the keys "a" and "m", and record, to count.
func commitCount(t *testing.T, batch WriteBatch, record *counterRecord, count uint64) {
	value := binary.BigEndian.AppendUint64(nil, count)
	batch.Set([]byte("a"), value, make([]byte, minSeparatedSize))
	batch.DeleteRange([]byte("m"), []byte("n"))
	batch.Set([]byte("m"), value, nil)
	batch.DeferRecord(record)
	require.NoError(t, batch.Commit())
}

// readCount requires that reader shows the result of a whole commitCount.
func readCount(t *testing.T, reader Reader) uint64 {
	var counts []uint64
	for _, item := range listItems(t, reader, allKeys, 10) {
		counts = append(counts, binary.BigEndian.Uint64([]byte(item[2:])))
	}
	assert.Equal(t, slices.Repeat(counts[:1], 3), counts)
	return counts[0]
}

func TestConcurrentReadsAndCrashesSeeWholeBatches(t *testing.T) {
	path, files, record := t.TempDir(), vfs.NewCrashableMem(), &counterRecord{}
	e := openSmallEngine(t, path, files, 100<<10)
	batch := e.NewWriteBatch()
	commitCount(t, batch, record, 1)
	require.NoError(t, e.Flush())
	const lastCount = 3000
	var committedCount atomic.Uint64
	var readers sync.WaitGroup
	for _, check := range []func(minCount uint64){
		func(minCount uint64) { assert.GreaterOrEqual(t, readCount(t, e), minCount) },
		func(minCount uint64) {
			view := e.OpenView()
			count := readCount(t, view)
			assert.GreaterOrEqual(t, count, minCount)
			assert.Equal(t, count, readCount(t, view))
			assert.NoError(t, view.Close())
		},
		func(minCount uint64) {
			value, found, err := e.Get([]byte("m"), nil, WholeValue)
			assert.True(t, err == nil && found && binary.BigEndian.Uint64(value) >= minCount)
		},
	} {
		readers.Go(func() {
			for count := uint64(0); count < lastCount && !t.Failed(); count = committedCount.Load() {
				check(count)
			}
		})
	}
	for count := uint64(2); count <= lastCount; count++ {
		commitCount(t, batch, record, count)
		committedCount.Store(count)
		if count == lastCount/2 {
			files = files.CrashClone(vfs.CrashCloneCfg{})
		}
	}
	readers.Wait()
	require.NoError(t, e.Close())
	e = openSmallEngine(t, path, files, 0)
	require.InDelta(t, lastCount/2, readCount(t, e), 1000, "at most two segments are unflushed")
	require.NoError(t, e.Close())
}

func TestDeferredRecordIsEncodedOncePerFlush(t *testing.T) {
	e, record := openSmallEngine(t, t.TempDir(), vfs.NewMem(), 1<<20), &counterRecord{}
	for count := range uint64(100) {
		commitCount(t, e.NewWriteBatch(), record, count+1)
	}
	require.NoError(t, e.Flush())
	require.EqualValues(t, 100, readCount(t, e))
	require.Equal(t, 1, record.takenCount)
	require.NoError(t, e.Close())
}

func TestReadsCauseNoFlush(t *testing.T) {
	e := openSmallEngine(t, t.TempDir(), vfs.NewMem(), 1<<20)
	commitCount(t, e.NewWriteBatch(), &counterRecord{}, 1)
	require.EqualValues(t, 1, readCount(t, e.OpenView()))
	require.EqualValues(t, 1, readCount(t, e))
	require.NoError(t, e.reclaimSpace(t.Context()))
	require.Zero(t, e.db.Metrics().Flush.Count)
	require.NoError(t, e.Close())
}
