package engine

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/storage/disk"
)

// evictableFS counts the reads that would wait for a real disk.
type evictableFS struct {
	disk.FS
	isEvicted bool
	readCount int
}

type evictableFile struct {
	disk.File
	owner *evictableFS
}

func (f *evictableFS) CreateFile(name string) (disk.File, error) {
	file, err := f.FS.CreateFile(name)
	return evictableFile{file, f}, err
}

func (f evictableFile) ReadCached(buffer []byte, offset int64) bool {
	return !f.owner.isEvicted && f.File.ReadCached(buffer, offset)
}

func (f evictableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.owner.readCount++
	return f.File.ReadAt(buffer, offset)
}

func TestWaitHookPrecedesOnlyStallsAndUncachedReads(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	directory := &evictableFS{FS: disk.NewMemory(random)}
	opened, err := Open(directory, disk.NewMemory(random), Options{Kinds: testKinds, BufferSize: 1 << 20})
	require.NoError(t, err)
	defer opened.Close()
	callCount, key, batch := 0, makeKey('d', 0, "key"), opened.NewWriteBatch()
	batch.SetWaitHook(func() { callCount++ })
	// The second commit allocates the segment, and the third waits for its flush.
	for expectedCount, size := range []int{1 << 10, 1 << 16, 1 << 22} {
		batch.Set(key, nil, make([]byte, size))
		require.NoError(t, batch.Commit())
		require.Equal(t, expectedCount, callCount)
	}
	require.NoError(t, opened.Flush())

	callCount, directory.readCount = 0, 0
	reader := opened.NewHookedReader(func() {
		require.Equal(t, callCount, directory.readCount)
		callCount++
	})
	for _, expectedCount := range []int{0, 2} {
		record, err := reader.GetRecord(key, nil)
		require.NoError(t, err)
		value, err := reader.ReadValue(key, record, nil)
		require.NoError(t, err)
		require.Len(t, value, 1<<22)
		require.Equal(t, []int{expectedCount, expectedCount}, []int{callCount, directory.readCount})
		directory.isEvicted = true
	}
}
