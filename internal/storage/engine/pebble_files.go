package engine

import (
	"bufio"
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
	paced := &pacedWriter{file: file, pacer: f.engine.pacer, resumedAt: time.Now()}
	return &bufferedFile{
		File: file, writer: bufio.NewWriterSize(paced, tableWriteSize),
		onClose: func() { time.AfterFunc(abandonedFileTimeout, func() { f.engine.incompleteFiles.Delete(name) }) },
	}, nil
}

// bufferedFile is written sequentially, synced and closed before Pebble reads it through another handle.
type bufferedFile struct {
	vfs.File
	writer  *bufio.Writer
	onClose func()
}

func (f *bufferedFile) Write(data []byte) (int, error) { return f.writer.Write(data) }

func (f *bufferedFile) Sync() error { return errors.Join(f.writer.Flush(), f.File.Sync()) }

func (f *bufferedFile) SyncData() error { return errors.Join(f.writer.Flush(), f.File.SyncData()) }

func (f *bufferedFile) SyncTo(length int64) (bool, error) {
	if err := f.writer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

func (f *bufferedFile) Close() error {
	defer f.onClose()
	return errors.Join(f.writer.Flush(), f.File.Close())
}
