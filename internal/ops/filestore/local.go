package filestore

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"math"
	"os"
	"path/filepath"
	"syscall"

	"github.com/puvela/twinkv/internal/storage/disk"
)

// writeBufferSize saves the system calls for the small pieces of an encrypted file.
const writeBufferSize = 256 << 10

// localDirectory implements Directory.
type localDirectory struct {
	disk.FS
	path  string
	isNew bool
}

// WrapLocal returns the Directory of files, which are at path. It takes ownership of files.
func WrapLocal(path string, files disk.FS) Directory { return &localDirectory{FS: files, path: path} }

func openLocalForReading(path string) (Directory, error) {
	if err := checkLocalPath(path); err != nil {
		return nil, err
	}
	files, err := disk.OpenDirectoryReadOnly(path)
	if err != nil {
		return nil, err
	}
	return WrapLocal(path, files), nil
}

func openLocalForWriting(path string) (Directory, error) {
	if err := checkLocalPath(path); err != nil {
		return nil, err
	}
	_, statError := os.Stat(path)
	files, err := disk.OpenBufferedDirectory(path)
	if err != nil {
		return nil, err
	}
	return &localDirectory{FS: files, path: path, isNew: errors.Is(statError, fs.ErrNotExist)}, nil
}

func (d *localDirectory) GetPath() string { return d.path }

func (d *localDirectory) Close() error {
	if d.isNew {
		RemoveEmptyDirectory(d.path)
	}
	return d.FS.Close()
}

// RemoveEmptyDirectory does nothing unless location is an empty local directory.
func RemoveEmptyDirectory(location string) {
	if !IsObjectPath(location) {
		_ = syscall.Rmdir(location)
	}
}

func (d *localDirectory) OpenFile(name string, offset int64) (io.ReadCloser, error) {
	file, err := d.FS.OpenFile(name)
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(file, offset, math.MaxInt64), file}, nil
}

func (d *localDirectory) WriteFile(name string, content io.Reader) (err error) {
	file, err := d.CreateFile(name)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	output := bufio.NewWriterSize(io.NewOffsetWriter(file, 0), writeBufferSize)
	if _, err := output.ReadFrom(content); err != nil {
		return err
	}
	if err := output.Flush(); err != nil {
		return err
	}
	return file.Sync()
}

// ClaimDirectory relies on the lock of OpenForWriting.
func (d *localDirectory) ClaimDirectory(markerName string) error {
	marker, err := d.CreateFile(markerName)
	if err != nil {
		return err
	}
	return errors.Join(marker.Close(), d.SyncDirectory())
}

func (d *localDirectory) CommitFile(name string, content []byte) error {
	if err := d.SyncDirectory(); err != nil {
		return err
	}
	return disk.ReplaceFile(d.FS, name, content)
}

// AppendToFile also works in a directory that is open for reading.
func (d *localDirectory) AppendToFile(name string, makeSuffix func([]byte) ([]byte, error)) error {
	file, err := os.OpenFile(filepath.Join(d.path, name), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", file.Name(), err)
	}
	content, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	suffix, err := makeSuffix(content)
	if err != nil {
		return err
	}
	if _, err := file.Write(suffix); err != nil {
		return err
	}
	return errors.Join(file.Sync(), disk.SyncPath(d.path))
}

func (d *localDirectory) RemoveFiles(names ...string) error {
	for _, name := range names {
		if err := d.RemoveFile(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return d.SyncDirectory()
}

func iterateLocalEntries(path string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		entries, err := os.ReadDir(path)
		if err = cmp.Or(checkLocalPath(path), err); err != nil {
			yield(Entry{}, err)
			return
		}
		for _, next := range entries {
			info, err := os.Stat(filepath.Join(path, next.Name())) // Stat follows symbolic links.
			entry := Entry{Name: next.Name(), IsDirectory: err == nil && info.IsDir()}
			if err == nil && !info.IsDir() {
				entry.ModifiedAt = info.ModTime()
			}
			if !yield(entry, nil) {
				return
			}
		}
	}
}
