package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/puvela/twinkv/internal/periodic"
	"github.com/puvela/twinkv/internal/storage/disk"
)

// pebbleEngine fails permanently at its first I/O error, because Pebble would retry a failed flush forever.
// It survives damaged files, and compactions that lack space.
type pebbleEngine struct {
	db        *pebble.DB
	buffer    *writeBuffer
	flush     flushState
	filter    *keyFilter
	loader    *filterLoader
	pacer     *writePacer
	lock      *disk.Directory
	logger    *slog.Logger
	onFailure func(error)

	path string
	// files has none of the wrappers that options.FS has.
	files   vfs.FS
	options *pebble.Options
	cache   *pebble.Cache
	damage  damageTracker
	reclaim reclaimState
	usage   atomic.Pointer[Usage]
	// hasAllBlobFiles is set by checkBlobFilesExist.
	hasAllBlobFiles atomic.Bool
	// rewriteInput is the blob file of the latest rewrite.
	rewriteInput atomic.Pointer[pebble.BlobFileInfo]
	// incompleteFiles holds the names of the files that are being written, which the scrub skips.
	incompleteFiles    sync.Map
	compactionFailedAt atomic.Pointer[time.Time]
	// ingestionCount numbers the files of writeTable.
	ingestionCount atomic.Uint64

	// maintenance counts the goroutines of repeatTask, which stopMaintenance ends.
	maintenance     sync.WaitGroup
	stopMaintenance context.CancelFunc

	failure atomic.Pointer[error]
	failed  chan struct{} // closed once failure is set
	views   sync.Map      // the open *pebbleView values
}

// OpenPebble opens or creates a Pebble database in the directory path, with Pebble's own log disabled.
func OpenPebble(path string, options PebbleOptions) (Engine, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	openDirectory := disk.LockDirectory
	if options.ReadOnly {
		openDirectory = disk.OpenDirectoryReadOnly
	}
	lock, err := openDirectory(path)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	e := &pebbleEngine{
		lock: lock, logger: options.Logger, onFailure: options.OnFailure, failed: make(chan struct{}),
		path: path, files: cmp.Or(options.FileSystem, vfs.Default), cache: pebble.NewCache(options.getPebbleCacheSize()),
		buffer: newWriteBuffer(int(options.SegmentSize)), filter: newKeyFilter(), pacer: newWritePacer(), stopMaintenance: cancel,
		damage: damageTracker{logger: options.Logger, files: map[string]*damagedFile{}},
	}
	defer e.cache.Unref() // The database holds its own reference.
	e.reclaim.isSpaceLow, e.reclaim.garbage.sizes = options.IsSpaceLow, e.loadGarbageEstimate()
	e.options = options.makePebbleOptions(e)
	e.buffer.reportStall = func() {
		e.options.EventListener.WriteStallBegin(pebble.WriteStallBeginInfo{Reason: "the write buffer is full"})
	}
	err = e.waitForCall(failedCallTimeout, func() (err error) {
		e.db, err = pebble.Open(path, e.options)
		if err == nil {
			err = e.checkBlobFilesExist()
		}
		return classifyOpenError(err)
	})
	if err != nil {
		release := lock.Close
		if !errors.Is(err, ErrStillRunning) && e.db != nil {
			release = e.Close // Background work failed while Open succeeded.
		}
		return nil, errors.Join(fmt.Errorf("open %s: %w", path, err), release())
	}
	e.loader = &filterLoader{engine: e, maxSize: options.getMaxFilterSize(), releaseCache: func() {}}
	_ = e.measureUsage(ctx) // It never fails.
	if !options.ReadOnly {
		// Pebble adds the batch that it is flushing. A small cache keeps half of its size for blocks.
		e.cache.Reserve(min(2*e.buffer.stallSize, int(e.cache.MaxSize()/2)))
		e.repeatTask(ctx, filterRefreshInterval, e.loader.refreshFilters)
		e.repeatTask(ctx, backlogInterval, e.measureBacklog)
		e.repeatTask(ctx, usageInterval, e.measureUsage)
		e.repeatTask(ctx, scrubInterval, e.scrubFiles)
		e.repeatTask(ctx, locateInterval, e.locateDamage)
		e.repeatTask(ctx, reclaimInterval, e.reclaimSpace)
	}
	return e, nil
}

func (e *pebbleEngine) measureBacklog(context.Context) error {
	e.pacer.sublevelCount.Store(int64(len(e.db.DebugCurrentVersion().L0SublevelFiles)))
	return nil
}

// stallLogInterval limits the warnings about write stalls, which can follow every flush.
const stallLogInterval = 10 * time.Second

func (e *pebbleEngine) makeEventListener() *pebble.EventListener {
	stallLog := &rate.Sometimes{Interval: stallLogInterval}
	return &pebble.EventListener{
		BackgroundError:      e.handleBackgroundError,
		BlobFileRewriteBegin: func(info pebble.BlobFileRewriteInfo) { e.rewriteInput.Store(&info.Input) },
		// Pebble reports a failed rewrite only here, and repeats it at once.
		BlobFileRewriteEnd: func(info pebble.BlobFileRewriteInfo) { e.handleBackgroundError(info.Err) },
		FlushEnd: func(info pebble.FlushInfo) {
			if errors.Is(info.Err, syscall.ENOSPC) {
				_ = e.recordFailure(info.Err)
			}
		},
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			if errors.Is(info.Details, fs.ErrNotExist) { // Pebble cannot open a database that lacks a table.
				_ = e.recordFailure(markCorruption(info.Details))
			}
			e.damage.recordDamage(filepath.Base(info.Path), 0)
		},
		WriteStallBegin: func(info pebble.WriteStallBeginInfo) {
			e.pacer.recordOverload()
			stallLog.Do(func() { e.logger.Warn("storage engine stalls writes", "reason", info.Reason) })
		},
	}
}

// repeatTask runs task after each pause of interval, until the engine fails or is closed.
func (e *pebbleEngine) repeatTask(ctx context.Context, interval time.Duration, task func(context.Context) error) {
	e.maintenance.Go(func() {
		for periodic.WaitForInterval(ctx, interval) == nil && e.getFailure() == nil {
			e.handleBackgroundError(task(ctx))
		}
	})
}

func sleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err()
}

// Infof implements pebble.Logger.
func (e *pebbleEngine) Infof(format string, arguments ...any) {
	e.logger.Debug("storage engine event", "detail", fmt.Sprintf(format, arguments...))
}

// Errorf implements pebble.Logger.
func (e *pebbleEngine) Errorf(format string, arguments ...any) {
	e.logger.Error("storage engine error", "detail", fmt.Sprintf(format, arguments...))
}

// Fatalf implements pebble.Logger. Pebble requires that it never returns.
func (e *pebbleEngine) Fatalf(format string, arguments ...any) {
	_ = e.recordFailure(fmt.Errorf(format, arguments...))
	select {}
}

func (e *pebbleEngine) NewWriteBatch() WriteBatch { return &bufferedBatch{engine: e} }

func (e *pebbleEngine) EstimateSize(start, end []byte) (int64, error) {
	size, err := e.db.EstimateDiskUsage(start, end)
	if isCorruption(err) {
		return 0, nil
	}
	return int64(size), e.recordFailure(err)
}

func (e *pebbleEngine) Close() error {
	err := e.waitForCall(failedCallTimeout, func() (err error) {
		e.stopMaintenance()
		e.maintenance.Wait()
		e.flush.background.Wait()
		for view := range e.views.Range {
			err = errors.Join(err, view.(View).Close())
		}
		return errors.Join(err, e.db.Close())
	})
	return errors.Join(err, e.lock.Close())
}
