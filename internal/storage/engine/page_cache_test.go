package engine

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/disk"
)

const (
	scatteredShardCount = 24
	// scatteredKeyCount is the number of keys in each of those shards.
	scatteredKeyCount = 400
)

// pageCache models a device that completes all started loads during one wait.
type pageCache struct {
	// loadedAfter has the value of waitCount at which each block was requested.
	loadedAfter map[cachedBlock]int
	waitCount   int
}

type cachedBlock struct {
	name  string
	index int64
}

func (c *pageCache) evictBlocks() { c.loadedAfter, c.waitCount = map[cachedBlock]int{}, 0 }

type cachedFS struct {
	disk.FS
	cache *pageCache
}

func (f cachedFS) OpenFile(name string) (disk.File, error) {
	file, err := f.FS.OpenFile(name)
	return cachedFile{file, name, f.cache}, err
}

type cachedFile struct {
	disk.File
	name  string
	cache *pageCache
}

func (f cachedFile) requestBlocks(offset, size int64) (areLoaded bool) {
	areLoaded = true
	for block := (cachedBlock{f.name, offset / disk.BlockSize}); block.index*disk.BlockSize < offset+size; block.index++ {
		if _, isRequested := f.cache.loadedAfter[block]; !isRequested {
			f.cache.loadedAfter[block] = f.cache.waitCount
		}
		areLoaded = areLoaded && f.cache.loadedAfter[block] < f.cache.waitCount
	}
	return areLoaded
}

func (f cachedFile) Prefetch(offset, size int64) { f.requestBlocks(offset, size) }

func (f cachedFile) ReadCached(buffer []byte, offset int64) bool {
	_, err := f.File.ReadAt(buffer, offset)
	return f.requestBlocks(offset, int64(len(buffer))) && err == nil
}

func (f cachedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if !f.requestBlocks(offset, int64(len(buffer))) {
		f.cache.waitCount++
	}
	return f.File.ReadAt(buffer, offset)
}

func makeScatteredKey(index int) []byte {
	return makeKey('d', base.ShardID(index%scatteredShardCount), fmt.Sprintf("%06d", index))
}

// openScatteredStore writes keys in random order, and opens the store again with an empty page cache.
func openScatteredStore(t *testing.T, isCleaned bool) (*harness, *pageCache) {
	h, cache := newHarness(t, 1), &pageCache{}
	require.NoError(t, h.engine.Close())
	h.options.BufferSize = 32 << 10
	require.NoError(t, h.openEngine())
	batch := h.engine.NewWriteBatch()
	for _, index := range h.random.Perm(scatteredShardCount * scatteredKeyCount) {
		require.NoError(t, errors.Join(h.putValue(batch, makeScatteredKey(index), h.makeBody(700), true), batch.Commit()))
	}
	require.NoError(t, errors.Join(h.engine.Flush(), RunDueWork(h.engine)))
	if isCleaned {
		require.NoError(t, h.runCheckpoint())
		h.runIdleMinutes(8)
	}
	require.NoError(t, h.engine.Close())
	cache.evictBlocks()
	var err error
	h.engine, err = Open(cachedFS{h.directory, cache}, cachedFS{h.logDirectory, cache}, h.options)
	require.NoError(t, err)
	cache.evictBlocks()
	return h, cache
}

func TestUncachedReadsShareTheirWaits(t *testing.T) {
	for _, isCleaned := range []bool{false, true} {
		t.Run(fmt.Sprintf("cleaned=%t", isCleaned), func(t *testing.T) {
			t.Parallel()
			h, cache := openScatteredStore(t, isCleaned)
			h.requireContents(h.engine, h.expected, KeyRange{makeKey('d', 5, ""), makeKey('d', 6, "")})
			require.LessOrEqual(t, cache.waitCount, 20, "waits of a scan")

			cache.evictBlocks()
			session := h.engine.OpenReadSession(func() bool { return false })
			defer session.Close()
			passCount := 0
			for missCount := -1; missCount != 0; passCount++ {
				missCount = 0
				for index := range scatteredKeyCount {
					key := makeScatteredKey(index)
					if value, _, err := session.Get(key, nil); errors.Is(err, ErrNotCached) {
						missCount++
					} else {
						require.Equal(t, h.expected[string(key)], string(value), err)
					}
				}
				require.Equal(t, passCount, cache.waitCount, "a get has waited")
				cache.waitCount++
			}
			require.Equal(t, map[bool]int{false: 3, true: 4}[isCleaned], passCount)
			require.Zero(t, h.engine.TakeDamage())
		})
	}
}
