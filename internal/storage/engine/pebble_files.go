package engine

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble 2.1 panics with blobPanicPrefix, instead of reporting corruption, when a blob file is missing, has
// a damaged footer, or has a damaged block while it is rewritten. A read recovers from that panic. One in
// a compaction ends the process, so the next OpenPebble finds it in the runtime's crash report.
const (
	blobPanicPrefix = "unknown metadata type"
	crashReportName = "crash-report"
)

var errDamagedBlobFile = fmt.Errorf("%w: a blob file is missing or damaged", ErrCorrupt)

// recoverBlobPanic must be deferred.
func (e *pebbleEngine) recoverBlobPanic(err *error) {
	cause := recover()
	if text, _ := cause.(string); strings.HasPrefix(text, blobPanicPrefix) {
		*err = e.recordFailure(errDamagedBlobFile)
	} else if cause != nil {
		panic(cause)
	}
}

// checkCrashReport examines the crash report of the previous process, and directs this one's to the same file.
func checkCrashReport(directory string) error {
	file, err := os.OpenFile(filepath.Join(directory, crashReportName), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	report, err := io.ReadAll(file)
	if bytes.Contains(report, []byte("panic: "+blobPanicPrefix)) {
		return errDamagedBlobFile
	}
	if len(report) > 0 {
		err = errors.Join(err, file.Truncate(0))
	}
	return errors.Join(err, debug.SetCrashOutput(file, debug.CrashOptions{}))
}

// tableWriteSize is the size of the writes to tables and blob files. Pebble's own buffer has 4 KiB.
const tableWriteSize = 128 << 10

type bufferedFS struct {
	vfs.FS
	pacer *writePacer
}

func (f bufferedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if extension := filepath.Ext(name); err != nil || extension != ".sst" && extension != ".blob" {
		return file, err
	}
	return &bufferedFile{File: file, writer: bufio.NewWriterSize(pacedWriter{file, f.pacer}, tableWriteSize)}, nil
}

// bufferedFile is written sequentially, synced and closed before Pebble reads it through another handle.
type bufferedFile struct {
	vfs.File
	writer *bufio.Writer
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

func (f *bufferedFile) Close() error { return errors.Join(f.writer.Flush(), f.File.Close()) }
