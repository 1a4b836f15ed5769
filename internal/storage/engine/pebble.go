package engine

import (
	"bytes"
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

	"github.com/puvela/twinkv/internal/storage/disk"
)

// pebbleEngine fails permanently at its first I/O error, because Pebble would retry a failed flush forever.
// It survives damaged files, and compactions that lack space.
type pebbleEngine struct {
	pebbleReader
	db        *pebble.DB
	buffer    writeBuffer
	filter    *keyFilter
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
		filter: newKeyFilter(), pacer: newWritePacer(), stopMaintenance: cancel,
		damage: damageTracker{logger: options.Logger, files: map[string]*damagedFile{}},
	}
	defer e.cache.Unref() // The database holds its own reference.
	e.reclaim.isSpaceLow, e.reclaim.garbage.sizes = options.IsSpaceLow, e.loadGarbageEstimate()
	e.options = options.makePebbleOptions(e)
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
	e.pebbleReader = pebbleReader{engine: e, source: e.db}
	e.buffer.moveSize = int(options.MemTableSize / movesPerMemTable)
	e.buffer.target = &pebbleBatch{engine: e, batch: e.db.NewBatch(pebble.WithMaxRetainedSizeBytes(2 * maxBufferGrowth * e.buffer.moveSize))}
	if !options.ReadOnly {
		loader := &filterLoader{engine: e, maxSize: options.getMaxFilterSize(), releaseCache: func() {}}
		e.repeatTask(ctx, filterRefreshInterval, loader.refreshFilters)
		e.repeatTask(ctx, backlogInterval, e.measureBacklog)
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

func (e *pebbleEngine) makeEventListener() *pebble.EventListener {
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
			e.logger.Warn("storage engine stalls writes", "reason", info.Reason)
		},
	}
}

// repeatTask runs task after each pause of interval, until the engine fails or is closed.
func (e *pebbleEngine) repeatTask(ctx context.Context, interval time.Duration, task func(context.Context) error) {
	e.maintenance.Go(func() {
		for sleepFor(ctx, interval) == nil && e.getFailure() == nil {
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

func (e *pebbleEngine) Get(key, buffer []byte, maxSize int) ([]byte, bool, error) {
	if value, found, isChanged := e.buffer.get(key, buffer, maxSize); isChanged {
		return value, found, e.getFailure()
	}
	// A key stays in the buffer until the filter has it, so the buffer must be searched first.
	if !e.filter.mayContain(key) {
		return buffer, false, e.getFailure()
	}
	return e.pebbleReader.Get(key, buffer, maxSize)
}

func (e *pebbleEngine) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	if err := e.buffer.moveChanges(); err != nil {
		return err
	}
	return e.pebbleReader.Scan(start, end, visit)
}

func (e *pebbleEngine) OpenView() View {
	_ = e.buffer.moveChanges() // After a failure, every read of the view fails.
	view := &pebbleView{pebbleReader: pebbleReader{engine: e, source: e.db.NewSnapshot()}}
	e.views.Store(view, nil)
	return view
}

func (e *pebbleEngine) EstimateSize(start, end []byte) (int64, error) {
	size, err := e.db.EstimateDiskUsage(start, end)
	if isCorruption(err) {
		return 0, nil
	}
	return int64(size), e.recordFailure(err)
}

func (e *pebbleEngine) Flush() error {
	if err := e.getFailure(); err != nil {
		return err
	}
	return e.recordFailure(e.waitForCall(0, func() error {
		if err := e.buffer.moveChanges(); err != nil {
			return err
		}
		source := e.filter.sealSource()
		if err := e.db.Flush(); err != nil {
			return err
		}
		e.filter.finishSource(source)
		return nil
	}))
}

func (e *pebbleEngine) Close() error {
	err := e.waitForCall(failedCallTimeout, func() (err error) {
		e.stopMaintenance()
		e.maintenance.Wait()
		e.buffer.moves.Wait()
		for view := range e.views.Range {
			err = errors.Join(err, view.(View).Close())
		}
		return errors.Join(err, e.db.Close())
	})
	return errors.Join(err, e.lock.Close())
}

type pebbleReader struct {
	engine *pebbleEngine
	source pebble.Reader
}

func (r *pebbleReader) Get(key, buffer []byte, maxSize int) (_ []byte, _ bool, err error) {
	value, closer, err := r.source.Get(key)
	if err == pebble.ErrNotFound { //nolint:errorlint // Pebble returns it unwrapped, and this path is hot.
		return buffer, false, r.engine.getFailure()
	}
	if err != nil {
		return buffer, false, r.engine.classifyError(err)
	}
	buffer = append(buffer, value[:min(len(value), maxSize)]...)
	return buffer, true, r.engine.classifyError(closer.Close()) // Only Close reports an unreadable blob file.
}

func (r *pebbleReader) Scan(start, end []byte, visit func(key, value []byte) bool) (err error) {
	if bytes.Compare(start, end) >= 0 {
		return nil
	}
	iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return r.engine.recordFailure(err)
	}
	values := makeScanValueReader(r.engine.options.MaxOpenFiles)
	for valid := iterator.First(); valid; valid = iterator.Next() {
		var value []byte
		if value, err = values.readValue(iterator); err != nil || !visit(iterator.Key(), value) {
			break
		}
	}
	return r.engine.classifyError(cmp.Or(err, values.releaseFetchers(), iterator.Close()))
}

// pebbleBatch ignores the errors of pebble.Batch, which only an indexed batch returns.
type pebbleBatch struct {
	engine *pebbleEngine
	batch  *pebble.Batch
	// samplers is indexed by changeKind, and belongs to one round of the garbageEstimate.
	samplers [changeDeleteRange + 1]changeSampler
	round    uint64
	// filterHashes are those of the keys that batch sets.
	filterHashes []uint64
}

func (b *pebbleBatch) Set(key, header, body []byte) {
	b.sampleChange(changeSet, key, nil)
	b.filterHashes = append(b.filterHashes, computeFilterHash(key))
	operation := b.batch.SetDeferred(len(key), len(header)+len(body))
	copy(operation.Key, key)
	copy(operation.Value[copy(operation.Value, header):], body)
	_ = operation.Finish()
}

func (b *pebbleBatch) Delete(key []byte) {
	b.sampleChange(changeDelete, key, nil)
	_ = b.batch.Delete(key, nil)
}

func (b *pebbleBatch) DeleteRange(start, end []byte) {
	b.sampleChange(changeDeleteRange, start, end)
	_ = b.batch.DeleteRange(start, end, nil)
}

func (b *pebbleBatch) Commit() error {
	defer b.batch.Reset()
	if round := b.engine.reclaim.garbage.round.Load(); round != b.round {
		b.round = round
		clear(b.samplers[:])
	}
	if err := b.engine.getFailure(); err != nil || b.batch.Empty() {
		return err
	}
	b.engine.pacer.recordChanges(b.batch.Len())
	b.engine.reclaim.changedSize.Add(int64(b.batch.Len()))
	err := b.batch.Commit(pebble.NoSync)
	b.engine.filter.addHashes(b.filterHashes)
	b.filterHashes = b.filterHashes[:0]
	return b.engine.recordFailure(err)
}
