package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math/bits"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puvela/twinkv/internal/storage/bitflip"
)

// These describe the files of Pebble's format major version 24.
const (
	tableExtension = ".sst"
	blobExtension  = ".blob"
	// A blob file's footer starts with its checksum. Every block of a table or a blob file ends with its own.
	blobFooterSize = 38
	// A manifest consists of chunks that do not cross a multiple of manifestBlockSize. The header of a chunk
	// has a checksum, a 16-bit size, and a type. The checksum covers the type and the payload.
	manifestBlockSize = 32 << 10
	chunkHeaderSize   = 7
	// A stored checksum is a CRC-32C that is rotated right by checksumRotation, plus checksumOffset.
	checksumRotation = 15
	checksumOffset   = 0xa282ead8
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func decodeChecksum(stored []byte) uint32 {
	return bits.RotateLeft32(binary.LittleEndian.Uint32(stored)-checksumOffset, checksumRotation)
}

func isBlockIntact(block []byte) bool {
	end := len(block) - crc32.Size
	return end > 0 && crc32.Checksum(block[:end], checksumTable) == decodeChecksum(block[end:])
}

// checkedFS keeps damaged files from ending the process or losing the whole database.
type checkedFS struct {
	vfs.FS
	engine *pebbleEngine
}

func (f checkedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if filepath.Ext(path) == blobExtension {
		// Pebble disables readahead in the kernel, and its own ends when a scan alternates between more than five blob
		// files. The kernel reads ahead only after adjacent reads.
		options = nil
	}
	file, err := f.FS.Open(path, options...)
	name := filepath.Base(path)
	switch {
	case filepath.Ext(name) == blobExtension && errors.Is(err, fs.ErrNotExist):
		return nil, f.engine.damage.recordBlobDamage(name, 0)
	case err != nil:
		return nil, err
	case filepath.Ext(name) == blobExtension:
		return openBlobFile(file, name, &f.engine.damage)
	case filepath.Ext(name) == tableExtension:
		return tableFile{file, f.engine}, nil
	case strings.HasPrefix(name, "OPTIONS-"):
		// This file has no checksum, and only repeats makePebbleOptions.
		return replacedFile{file, strings.NewReader("")}, nil
	case strings.HasPrefix(name, "MANIFEST-"):
		data, err := io.ReadAll(file)
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
		// Pebble writes a new manifest when it opens, so the file itself need not be corrected.
		if count := correctManifest(data); count > 0 {
			f.engine.logger.Warn("corrected flipped bits", "file", path, "bit_count", count)
		}
		return replacedFile{file, bytes.NewReader(data)}, nil
	}
	return file, nil
}

// replacedFile has other contents for sequential reads.
type replacedFile struct {
	vfs.File
	contents io.Reader
}

func (f replacedFile) Read(buffer []byte) (int, error) { return f.contents.Read(buffer) }

// correctManifest corrects one bit in each chunk, up to the first chunk with other damage.
func correctManifest(data []byte) (correctedCount int) {
	for ; len(data) > 0; data = data[min(len(data), manifestBlockSize):] {
		for rest := data[:min(len(data), manifestBlockSize)]; len(rest) >= chunkHeaderSize; {
			size, isCorrected := correctChunk(rest)
			if size == 0 {
				return correctedCount
			}
			if isCorrected {
				correctedCount++
			}
			rest = rest[size:]
		}
	}
	return correctedCount
}

// correctChunk returns the size of the chunk at the start of data, or zero if it is beyond correction.
func correctChunk(data []byte) (size int, isCorrected bool) {
	const coveredStart = chunkHeaderSize - 1
	checksum, storedSize := decodeChecksum(data), binary.LittleEndian.Uint16(data[crc32.Size:])
	// The checksum does not cover the size. Shift 0 tries the stored size, and each other shift flips one bit.
	for shift := range 17 {
		payloadSize := storedSize ^ uint16(uint32(1)<<shift>>1)
		size = chunkHeaderSize + int(payloadSize)
		if size <= len(data) && crc32.Checksum(data[coveredStart:size], checksumTable) == checksum {
			binary.LittleEndian.PutUint16(data[crc32.Size:], payloadSize)
			return size, shift > 0
		}
	}
	size = chunkHeaderSize + int(storedSize)
	if size > len(data) || !bitflip.CorrectBit(data[coveredStart:size], checksum) {
		return 0, false
	}
	checksum = crc32.Checksum(data[coveredStart:size], checksumTable)
	binary.LittleEndian.PutUint32(data, bits.RotateLeft32(checksum, -checksumRotation)+checksumOffset)
	return size, true
}

// blobFile verifies checksums before Pebble does, and fails with an error that Pebble does not take for
// corruption: Pebble 2.1 panics when it finds corruption while it opens or rewrites a blob file. Pebble reads
// exactly one block, or the footer, at a time.
type blobFile struct {
	vfs.File
	name   string
	size   int64
	damage *damageTracker
}

func openBlobFile(file vfs.File, name string, damage *damageTracker) (vfs.File, error) {
	info, err := file.Stat()
	if err == nil && info.Size() < blobFooterSize {
		err = damage.recordBlobDamage(name, 0)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return blobFile{File: file, name: name, size: info.Size(), damage: damage}, nil
}

func (f blobFile) ReadAt(buffer []byte, offset int64) (int, error) {
	size, err := readBlock(f.File, buffer, offset)
	var isIntact bool
	switch {
	case errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO):
	case err != nil:
		return size, err
	case offset == f.size-blobFooterSize:
		isIntact = crc32.Checksum(buffer[crc32.Size:], checksumTable) == decodeChecksum(buffer)
	default:
		isIntact = isBlockIntact(buffer)
	}
	if !isIntact {
		return 0, f.damage.recordBlobDamage(f.name, offset)
	}
	return size, nil
}

// tableFile reports an unreadable sector as corruption.
type tableFile struct {
	vfs.File
	engine *pebbleEngine
}

func (f tableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	size, err := readBlock(f.File, buffer, offset)
	// Before the owner repairs damage, corruption would cost the whole store, and the device may only be absent.
	if errors.Is(err, syscall.EIO) && f.engine.damage.isPolled.Load() {
		err = fmt.Errorf("%w: %s", pebble.ErrCorruption, err.Error())
	}
	return size, err
}

// checkBlobFilesExist does what Pebble does only for tables. It would panic at the first use of a blob file that
// was absent when it opened the database.
func (e *pebbleEngine) checkBlobFilesExist() error {
	iterator, err := e.db.NewIter(nil) // Keeps compactions from deleting the files.
	if err != nil {
		return err
	}
	defer iterator.Close()
	for file := range e.db.DebugCurrentVersion().BlobFiles.All() {
		if _, err := e.files.Stat(filepath.Join(e.path, file.Physical.FileNum.String()+blobExtension)); err != nil {
			return err
		}
	}
	e.hasAllBlobFiles.Store(true)
	return nil
}
