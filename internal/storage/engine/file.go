package engine

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/table"
	"github.com/puvela/twinkv/internal/storage/wal"
)

type fileType uint8

const (
	fileTable fileType = iota
	fileValues
	// fileLogSegment is in the directory of the log, which numbers it.
	fileLogSegment
)

// fileInfo is what the manifest says about a file.
type fileInfo struct {
	fileType fileType
	number   uint64
	// size and checksum cover the whole file. A log segment has only a size, which ends with its last noted entry.
	size     int64
	checksum uint32
}

func (i *fileInfo) getName() string {
	switch i.fileType {
	case fileTable:
		return disk.FormatFileName(i.number, ".keys")
	case fileValues:
		return disk.FormatFileName(i.number, ".values")
	default:
		return wal.SegmentNumber(i.number).GetFileName()
	}
}

// storedFile is an open file that versions share.
type storedFile struct {
	fileType fileType
	number   uint64
	name     string
	handle   disk.File
	owner    *fileSet
	// versionCount is the number of versions in use that list the file.
	versionCount atomic.Int32
	isDamaged    atomic.Bool
	// failedCopyAt is the timestamp at which the cleaner last failed to read a live body from the file.
	failedCopyAt atomic.Int64
}

func (f *storedFile) releaseVersion() {
	if f.versionCount.Add(-1) == 0 {
		f.owner.markObsolete(f)
	}
}

// classifyError makes err match ErrCorrupt if it reports damage, including a sector that the device cannot read.
// That also matches disk.ErrReadFailed, because a later read may succeed.
func (f *storedFile) classifyError(err error) error {
	if err == nil || errors.Is(err, ErrNotCached) || errors.Is(err, ErrCorrupt) {
		return err
	}
	causes := []error{table.ErrCorrupt, wal.ErrCorrupt, codec.ErrMalformed, io.EOF}
	if !disk.IsDeviceError(err) && !slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) }) {
		return fmt.Errorf("read %s: %w", f.name, err)
	}
	if !f.isDamaged.Swap(true) {
		f.owner.damagedCount.Add(1)
		f.owner.logger.Error("found a damaged file", "file", f.name, "error", err)
	}
	if disk.IsDeviceError(err) {
		return fmt.Errorf("%w: %s: %w", ErrCorrupt, f.name, disk.ClassifyReadError(err))
	}
	return fmt.Errorf("%w: %s: %s", ErrCorrupt, f.name, err.Error())
}

// fileSet opens, creates and removes the files of an engine. It is safe for concurrent use.
type fileSet struct {
	directory, logDirectory disk.FS
	logger                  *slog.Logger
	// lastNumber is that of the newest table or value file.
	lastNumber   atomic.Uint64
	damagedCount atomic.Int32
	// obsoleteCount is the length of obsolete.
	obsoleteCount atomic.Int32
	reads         disk.ReadMonitor

	mutex sync.Mutex // Guards the fields below.
	open  map[*storedFile]struct{}
	// obsolete files are listed by no version any more.
	obsolete []*storedFile
}

func (s *fileSet) openFile(info fileInfo) (*storedFile, error) {
	directory := s.directory
	if info.fileType == fileLogSegment {
		directory = s.logDirectory
	}
	handle, err := directory.OpenFile(info.getName())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s is missing", ErrCorrupt, info.getName())
	}
	return s.addFile(info, handle, err)
}

func (s *fileSet) createFile(fileType fileType) (*storedFile, error) {
	info := fileInfo{fileType: fileType, number: s.lastNumber.Add(1)}
	handle, err := s.directory.CreateFile(info.getName())
	return s.addFile(info, handle, err)
}

func (s *fileSet) addFile(info fileInfo, handle disk.File, openErr error) (*storedFile, error) {
	if openErr != nil {
		return nil, openErr
	}
	handle.DisableReadahead()
	file := &storedFile{fileType: info.fileType, number: info.number, name: info.getName(), handle: s.reads.MonitorFile(handle), owner: s}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.open[file] = struct{}{}
	return file, nil
}

// markObsolete does no I/O, so that the reader that releases a version does not wait for a removal.
func (s *fileSet) markObsolete(file *storedFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.obsolete = append(s.obsolete, file)
	s.obsoleteCount.Add(1)
}

// removeObsoleteFile removes one obsolete file, or gives it back to log if it is a segment. Calls must not overlap.
func (s *fileSet) removeObsoleteFile(log *wal.Log, mayReuse bool) error {
	if s.obsoleteCount.Load() == 0 {
		return nil
	}
	s.mutex.Lock()
	file := s.obsolete[0]
	s.obsolete = slices.Delete(s.obsolete, 0, 1)
	s.obsoleteCount.Add(-1)
	delete(s.open, file)
	s.mutex.Unlock()
	if err := file.handle.Close(); err != nil {
		return err
	}
	if file.fileType == fileLogSegment {
		return log.ReturnSegment(wal.SegmentNumber(file.number), mayReuse && !file.isDamaged.Load())
	}
	return s.directory.RemoveFile(file.name)
}

// closeFiles ignores errors, because every file that a manifest lists was synced before.
func (s *fileSet) closeFiles() {
	for file := range s.open {
		_ = file.handle.Close()
	}
	clear(s.open)
}
