package legacy

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math/bits"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble 2.1 panics if a blob file is missing, or is corrupt when it opens it. The code below finds both first, and
// fails with an error that Pebble does not take for corruption.

const (
	blobExtension = ".blob"
	// A blob file's footer starts with its checksum. Every block ends with its own.
	blobFooterSize = 38
	// A stored checksum is a CRC-32C that is rotated right by checksumRotation, plus checksumOffset.
	checksumRotation = 15
	checksumOffset   = 0xa282ead8
)

func makeBlobError(path string) error {
	return fmt.Errorf("%s is missing or damaged", filepath.Base(path))
}

// checkedFS is the file system of a Database.
type checkedFS struct{ vfs.FS }

// Lock writes no lock file, which would fail on a read-only volume. The caller of OpenDatabase locks the directory.
func (checkedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (f checkedFS) Open(path string, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path) // The options would disable the readahead that a conversion needs.
	if filepath.Ext(path) != blobExtension {
		return file, err
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, makeBlobError(path)
	} else if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil && info.Size() < blobFooterSize {
		err = makeBlobError(path)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return blobFile{File: file, path: path, size: info.Size()}, nil
}

// blobFile verifies each read. Pebble reads exactly one block, or the footer, at a time.
type blobFile struct {
	vfs.File
	path string
	size int64
}

func (f blobFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if size, err := f.File.ReadAt(buffer, offset); err != nil || size <= crc32.Size {
		return 0, errors.Join(makeBlobError(f.path), err)
	}
	covered, stored := buffer[:len(buffer)-crc32.Size], buffer[len(buffer)-crc32.Size:]
	if offset == f.size-blobFooterSize {
		stored, covered = buffer[:crc32.Size], buffer[crc32.Size:]
	}
	checksum := bits.RotateLeft32(binary.LittleEndian.Uint32(stored)-checksumOffset, checksumRotation)
	if crc32.Checksum(covered, crc32.MakeTable(crc32.Castagnoli)) != checksum {
		return 0, makeBlobError(f.path)
	}
	return len(buffer), nil
}

func checkBlobFilesExist(db *pebble.DB, path string) error {
	for file := range db.DebugCurrentVersion().BlobFiles.All() {
		if _, err := os.Stat(filepath.Join(path, file.Physical.FileNum.String()+blobExtension)); err != nil {
			return errors.Join(err, db.Close())
		}
	}
	return nil
}
