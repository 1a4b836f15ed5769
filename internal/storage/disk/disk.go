// Package disk is the file system boundary of the write-ahead log and the storage engine: one flat directory.
//
// File contents are durable after File.Sync or File.WriteDurably. Creations, renames and removals are
// durable after FS.SyncDirectory. A power loss keeps or drops each unsynced sector independently, and
// never writes part of a sector.
package disk

import (
	"errors"
	"io"
	"strconv"
	"unsafe"
)

const (
	// SectorSize is the unit that a device writes atomically.
	SectorSize = 512
	// BlockSize is the unit that a device or the page cache may rewrite when any byte of it changes.
	BlockSize = 4096
)

// FS is a directory of files. It is safe for concurrent use.
type FS interface {
	// CreateFile creates an empty file, or truncates an existing one.
	CreateFile(name string) (File, error)
	// OpenFile opens an existing file. The error for a missing file matches fs.ErrNotExist.
	OpenFile(name string) (File, error)
	// ListFiles returns the names of all files, sorted.
	ListFiles() ([]string, error)
	// RenameFile atomically replaces newName.
	RenameFile(oldName, newName string) error
	RemoveFile(name string) error
	SyncDirectory() error
	Close() error
}

// File is an open file. Any number of goroutines may read it, and one at a time may do anything else.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// WriteDurably returns once data is durable. The address of data, its length and offset must be
	// multiples of BlockSize.
	WriteDurably(data []byte, offset int64) error
	Sync() error
	GetSize() (int64, error)
	// Allocate durably extends a file of zeros to size zero bytes, without writing them. The first write to each block
	// then takes longer, because it also changes the file's metadata.
	Allocate(size int64) error
	// ReadCached fills buffer and returns true if that needs no wait for the device.
	ReadCached(buffer []byte, offset int64) bool

	// The methods below are hints to the page cache. They change no result, so they report no error.

	// DisableReadahead makes a read load only the data that it returns.
	DisableReadahead()
	// Prefetch starts to load size bytes from offset.
	Prefetch(offset, size int64)
	// StartWriteback starts to write the complete blocks from the one at start up to end, without making them durable.
	StartWriteback(start, end int64)
}

// RoundUpToBlock returns the lowest multiple of BlockSize that is not below size.
func RoundUpToBlock[T int | int64](size T) T { return (size + BlockSize - 1) / BlockSize * BlockSize }

// MakeAlignedBuffer returns size zero bytes at an address that is a multiple of BlockSize.
func MakeAlignedBuffer(size int) []byte {
	buffer := make([]byte, size+BlockSize)
	start := int(-uintptr(unsafe.Pointer(&buffer[0])) % BlockSize)
	return buffer[start : start+size : start+size]
}

// FormatFileName returns number, padded with zeros to eight digits, followed by suffix.
func FormatFileName(number uint64, suffix string) string {
	const padding = "00000000"
	var buffer [20]byte
	digits := strconv.AppendUint(buffer[:0], number, 10)
	return padding[min(len(digits), len(padding)):] + string(digits) + suffix
}

// ReadFile returns the contents of a file.
func ReadFile(directory FS, name string) (data []byte, err error) {
	file, err := directory.OpenFile(name)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := file.GetSize()
	if err != nil {
		return nil, ClassifyReadError(err)
	}
	data = make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(file, 0, size), data)
	return data, ClassifyReadError(err)
}

// ReplaceFile atomically and durably sets the contents of a file. It waits for space as RetryWhileFull does.
func ReplaceFile(directory FS, name string, data []byte) error {
	temporaryName := name + ".tmp"
	if err := RetryWhileFull(func() error { return writeNewFile(directory, temporaryName, data) }); err != nil {
		return err
	}
	if err := directory.RenameFile(temporaryName, name); err != nil {
		return err
	}
	return directory.SyncDirectory()
}

func writeNewFile(directory FS, name string, data []byte) error {
	file, err := directory.CreateFile(name)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, 0); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}
