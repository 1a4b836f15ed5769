package engine

import (
	"errors"

	"github.com/puvela/twinkv/internal/storage/disk"
)

const (
	// scanPrefetchSize is the aligned unit in which a scan loads bodies. It costs an SSD about twice as much as one block.
	scanPrefetchSize = 32 << 10
	// bulkPrefetchSize is that unit for a reader that needs most of a file.
	bulkPrefetchSize = 128 << 10
	// residentLogSize is the size up to which the log is assumed to fit in the page cache.
	residentLogSize = 1 << 30
	// A log beyond maxReusedLogFactor times Options.CacheSize is assumed to leave the page cache before a unit is read again.
	maxReusedLogFactor = 8
)

// ErrNotCached ends a read that would have to wait for the disk. The missing data is being loaded.
var ErrNotCached = errors.New("data is not in the page cache")

// WaitPolicy reports whether a small read may wait for the disk. Otherwise it fails with ErrNotCached. Nil always waits.
type WaitPolicy func() (mayWait bool)

// fileReader reads a file through the operating system's page cache, which is the engine's only cache of files.
type fileReader struct {
	handle disk.File
	// prefetchSize is the aligned unit that a read loads if its data is not cached. Zero loads only that data.
	prefetchSize int64
	// loadedSize counts the bytes that were not cached.
	loadedSize int
	beforeWait WaitHook
	mayWait    WaitPolicy
}

func (r *fileReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if r.handle.ReadCached(buffer, offset) {
		return len(buffer), nil
	}
	r.beforeWait.Call()
	start, end := alignRange(offset, int64(len(buffer)), max(r.prefetchSize, 1))
	r.loadedSize += int(end - start)
	// Concurrent large loads gain nothing, and the log would wait behind them.
	mayWait := r.mayWait == nil || len(buffer) > scanPrefetchSize || r.mayWait()
	if r.prefetchSize > 0 || !mayWait {
		r.handle.Prefetch(start, end-start)
	}
	if !mayWait {
		return 0, ErrNotCached
	}
	return r.handle.ReadAt(buffer, offset)
}

// alignRange returns the smallest range of whole units that has size bytes from offset.
func alignRange(offset, size, unitSize int64) (start, end int64) {
	return offset / unitSize * unitSize, (offset + size + unitSize - 1) / unitSize * unitSize
}
