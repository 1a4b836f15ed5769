// Package atomicfile writes files so that a reader, or a crash, never exposes a partial one.
package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/puvela/twinkv/internal/storage/disk"
)

// Write durably creates or replaces the file at path. The content is never readable with a wider mode than mode.
func Write(path string, content []byte, mode fs.FileMode) error {
	file, err := Create(path)
	if err != nil {
		return err
	}
	defer file.Discard()
	if _, err := file.Write(content); err != nil {
		return err
	}
	return file.Commit(mode)
}

// File is a temporary file that Commit renames.
type File struct {
	*os.File
	path string
}

// Create starts the file at path. The caller must call Discard.
func Create(path string) (*File, error) {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+"-*")
	return &File{File: file, path: path}, err
}

// Commit durably creates or replaces the file at the path of Create.
func (f *File) Commit(mode fs.FileMode) error { return f.CommitAs(f.path, mode) }

// CommitAs is Commit for another path in the same directory.
func (f *File) CommitAs(path string, mode fs.FileMode) error {
	if err := errors.Join(f.Chmod(mode), f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), path); err != nil {
		return err
	}
	return disk.SyncPath(filepath.Dir(path))
}

// Discard removes the temporary file. After Commit there is none.
func (f *File) Discard() { _, _ = f.Close(), os.Remove(f.Name()) }
