package engine

import (
	"bufio"
	"cmp"
	"errors"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableWriteSize is the size of the writes to tables and blob files. Pebble's own buffer has 4 KiB.
const tableWriteSize = 128 << 10

// These are Pebble's names for the writers of files.
const (
	flushCategory   vfs.DiskWriteCategory = "pebble-memtable-flush"
	rewriteCategory vfs.DiskWriteCategory = "pebble-blob-file-rewrite"
)

// compactionRetryDelay follows a failed compaction, which Pebble would repeat at once.
const compactionRetryDelay = time.Second

// abandonedFileTimeout is the time in which Pebble deletes the partial output of a failed compaction.
const abandonedFileTimeout = 10 * time.Second

type bufferedFS struct {
	vfs.FS
	engine *pebbleEngine
}

func (f bufferedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if extension := filepath.Ext(path); extension != tableExtension && extension != blobExtension {
		return f.FS.Create(path, category)
	}
	if failedAt := f.engine.compactionFailedAt.Load(); failedAt != nil && category != flushCategory {
		time.Sleep(compactionRetryDelay - time.Since(*failedAt))
	}
	if category == rewriteCategory {
		if err := f.engine.checkRewriteInput(); err != nil {
			return nil, err
		}
	}
	name := filepath.Base(path)
	f.engine.incompleteFiles.Store(name, nil)
	file, err := f.FS.Create(path, category)
	if err != nil {
		f.engine.incompleteFiles.Delete(name)
		return nil, err
	}
	return newBufferedFile(file, f.engine.pacer, func() {
		time.AfterFunc(abandonedFileTimeout, func() { f.engine.incompleteFiles.Delete(name) })
	}), nil
}

// bufferedFile is written sequentially, synced and closed before Pebble reads it through another handle.
type bufferedFile struct {
	vfs.File
	// writer writes to background.
	writer     *bufio.Writer
	background *backgroundWriter
	onClose    func()
}

func newBufferedFile(file vfs.File, pacer *writePacer, onClose func()) *bufferedFile {
	background := &backgroundWriter{output: &pacedWriter{file: file, pacer: pacer, resumedAt: time.Now()}}
	return &bufferedFile{
		File: file, writer: bufio.NewWriterSize(background, tableWriteSize), background: background, onClose: onClose,
	}
}

func (f *bufferedFile) Write(data []byte) (int, error) { return f.writer.Write(data) }

func (f *bufferedFile) finishWrites() error {
	return cmp.Or(f.writer.Flush(), f.background.waitForWrite())
}

func (f *bufferedFile) Sync() error { return errors.Join(f.finishWrites(), f.File.Sync()) }

func (f *bufferedFile) SyncData() error { return errors.Join(f.finishWrites(), f.File.SyncData()) }

// SyncTo only schedules the writeback. Without isFullSync, Pebble relies on no durability.
func (f *bufferedFile) SyncTo(length int64) (isFullSync bool, err error) {
	f.background.writebackLength = length
	return false, nil
}

func (f *bufferedFile) Close() error {
	defer f.onClose()
	return errors.Join(f.finishWrites(), f.File.Close())
}
