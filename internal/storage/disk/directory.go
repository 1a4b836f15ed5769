package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// ErrLocked reports a directory that another process has open.
var ErrLocked = errors.New("directory is in use by another process")

// Directory is an FS on the operating system's file system.
type Directory struct {
	path     string
	handle   *os.File // holds the lock
	openFlag int
	// writer is nil for a read-only directory, and if the kernel refuses an AIO context.
	writer *asyncWriter
}

// OpenDirectory creates path if necessary, and locks it exclusively until Close.
func OpenDirectory(path string) (*Directory, error) {
	d, err := OpenBufferedDirectory(path)
	if err != nil {
		return nil, err
	}
	// A kernel without AIO, a seccomp filter or fs.aio-max-nr can refuse it. Blocking writes are as durable.
	d.writer, _ = newAsyncWriter()
	return d, nil
}

// OpenBufferedDirectory is OpenDirectory for a caller that has no use for File.WriteDurably, and so for an AIO context.
func OpenBufferedDirectory(path string) (*Directory, error) {
	if err := CreateDirectory(path); err != nil {
		return nil, err
	}
	return lockDirectory(path, syscall.LOCK_EX, os.O_RDWR)
}

// OpenDirectoryReadOnly opens an existing directory for reading. It fails while a writer has it open.
func OpenDirectoryReadOnly(path string) (*Directory, error) {
	return lockDirectory(path, syscall.LOCK_SH, os.O_RDONLY)
}

func lockDirectory(path string, lockMode, openFlag int) (*Directory, error) {
	handle, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(handle.Fd()), lockMode|syscall.LOCK_NB); err != nil {
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), handle.Close())
	}
	return &Directory{path: path, handle: handle, openFlag: openFlag}, nil
}

// CreateDirectory durably creates path and its missing parents.
func CreateDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := CreateDirectory(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncPath(parent)
}

// SyncPath makes the contents of a file, or the entries of a directory, durable.
func SyncPath(path string) error {
	handle, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}

// CreateFile implements FS.
func (d *Directory) CreateFile(name string) (File, error) {
	return d.openFile(name, d.openFlag|os.O_CREATE|os.O_TRUNC)
}

// OpenFile implements FS.
func (d *Directory) OpenFile(name string) (File, error) {
	file, err := d.openFile(name, d.openFlag)
	return file, ClassifyReadError(err) // The sector of its inode may be unreadable.
}

func (d *Directory) openFile(name string, flag int) (File, error) {
	file, err := os.OpenFile(filepath.Join(d.path, name), flag, 0o600)
	if err != nil {
		return nil, err
	}
	return &directoryFile{File: file, writer: d.writer}, nil
}

// ListFiles implements FS.
func (d *Directory) ListFiles() ([]string, error) {
	entries, err := os.ReadDir(d.path)
	var names []string
	for _, entry := range entries {
		if !entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// RenameFile implements FS.
func (d *Directory) RenameFile(oldName, newName string) error {
	return os.Rename(filepath.Join(d.path, oldName), filepath.Join(d.path, newName))
}

// RemoveFile implements FS.
func (d *Directory) RemoveFile(name string) error { return os.Remove(filepath.Join(d.path, name)) }

// SyncDirectory implements FS.
func (d *Directory) SyncDirectory() error { return d.handle.Sync() }

// Close releases the lock.
func (d *Directory) Close() error {
	if d.writer == nil {
		return d.handle.Close()
	}
	return errors.Join(d.writer.close(), d.handle.Close())
}

type directoryFile struct {
	*os.File
	direct *os.File // opened by the first WriteDurably
	size   int64    // valid once direct is open
	writer *asyncWriter
}

// WriteDurably bypasses the page cache. O_DSYNC gives each write the guarantee of fdatasync.
func (f *directoryFile) WriteDurably(data []byte, offset int64) (err error) {
	if f.direct == nil {
		f.size, err = f.GetSize()
		if err != nil {
			return err
		}
		f.direct, err = os.OpenFile(f.Name(), os.O_WRONLY|syscall.O_DIRECT|syscall.O_DSYNC, 0)
		if errors.Is(err, syscall.EINVAL) {
			// The file system lacks O_DIRECT, as tmpfs does before Linux 6.6. AIO would then block in io_submit.
			f.writer = nil
			f.direct, err = os.OpenFile(f.Name(), os.O_WRONLY|syscall.O_DSYNC, 0)
		}
		if err != nil {
			return err
		}
	}
	end := offset + int64(len(data))
	if end <= f.size && f.writer != nil {
		return f.writer.writeAt(f.direct, data, offset)
	}
	// The kernel completes a write that extends a file synchronously, even through AIO.
	if _, err = f.direct.WriteAt(data, offset); err == nil {
		f.size = max(f.size, end)
	}
	return err
}

func (f *directoryFile) Allocate(size int64) error {
	if err := syscall.Fallocate(int(f.Fd()), 0, 0, size); err != nil {
		return &fs.PathError{Op: "fallocate", Path: f.Name(), Err: err}
	}
	return f.Sync()
}

func (f *directoryFile) GetSize() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f *directoryFile) Close() error {
	if f.direct == nil {
		return f.File.Close()
	}
	return errors.Join(f.direct.Close(), f.File.Close())
}
