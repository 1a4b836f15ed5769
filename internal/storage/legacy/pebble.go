// Package legacy reads the applied state of cluster versions 1 and 2, which is a Pebble database. Its keys and values
// are those of package kv.
package legacy

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// ManifestPattern matches the name of a file that every Pebble database has.
const ManifestPattern = "MANIFEST-*"

// RemoveEmptyDatabase deletes the files of an empty Pebble database in the directory path, and no others.
func RemoveEmptyDatabase(path string) (err error) {
	for _, pattern := range []string{"*.log", "LOCK", "OPTIONS-*", "marker.*", ManifestPattern} {
		names, _ := fs.Glob(os.DirFS(path), pattern) // The pattern is valid.
		for _, name := range names {
			err = errors.Join(err, os.Remove(filepath.Join(path, name)))
		}
	}
	return err
}

// Database is an engine.Base that reads a Pebble database.
type Database struct{ db *pebble.DB }

// OpenDatabase changes no file in the directory path.
func OpenDatabase(path string) (*Database, error) { return openDatabase(vfs.Default, path) }

func openDatabase(fileSystem vfs.FS, path string) (*Database, error) {
	db, err := pebble.Open(path, &pebble.Options{
		FS: checkedFS{fileSystem}, ReadOnly: true, DisableWAL: true, Logger: quietLogger{pebble.DefaultLogger},
		// The default ends the process. The read that has met the damage returns an error as well.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
	if err == nil {
		err = checkBlobFilesExist(db, path)
	}
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", filepath.Clean(path), classifyError(err))
	}
	return &Database{db}, nil
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any)  {}
func (quietLogger) Errorf(string, ...any) {}

// classifyError counts every failure as damage, unless the operating system has refused a call for another reason.
func classifyError(err error) error {
	var errno syscall.Errno
	if err == nil || errors.As(err, &errno) && !disk.IsDeviceError(err) && errno != syscall.ENOENT {
		return err
	}
	return fmt.Errorf("%w: %w", engine.ErrCorrupt, disk.ClassifyReadError(err))
}

// Get implements engine.Reader.
func (d *Database) Get(key, buffer []byte) ([]byte, bool, error) {
	value, closer, err := d.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return buffer, false, nil
	}
	if err == nil {
		buffer = append(buffer, value...)
		err = closer.Close() // Only Close reports an unreadable blob file.
	}
	return buffer, err == nil, classifyError(err)
}

// GetRecord implements engine.Reader.
func (d *Database) GetRecord(key, buffer []byte) (engine.Record, error) {
	record, found, err := d.Get(key, engine.AppendInlineRecord(buffer[:0], nil))
	if !found {
		return buffer[:0], err
	}
	return record, nil
}

// ReadValue implements engine.Base.
func (*Database) ReadValue(_ []byte, record engine.Record, buffer []byte) ([]byte, error) {
	return append(buffer, record.GetHead()...), nil
}

// ScanRecords implements engine.Reader.
func (d *Database) ScanRecords(start, end []byte, visit func(engine.Cursor) bool) error {
	iterator, err := d.db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return classifyError(err)
	}
	for isValid := iterator.First(); isValid && visit(cursor{iterator}); {
		isValid = iterator.Next()
	}
	return classifyError(iterator.Close())
}

// EstimateUncompressedSize returns the size of the keys and values, including replaced ones that no compaction has dropped.
func (d *Database) EstimateUncompressedSize() (size int64) {
	levels, err := d.db.SSTables(pebble.WithProperties())
	if err != nil { // A table is damaged.
		metrics := d.db.Metrics()
		return int64(metrics.BlobFiles.ReferencedValueSize) + metrics.Total().TablesSize
	}
	for _, table := range slices.Concat(levels...) {
		size += int64(table.Properties.RawKeySize + table.Properties.RawValueSize) // That includes the values in blob files.
	}
	return size
}

// Close releases the files.
func (d *Database) Close() error { return d.db.Close() }

type cursor struct{ iterator *pebble.Iterator }

func (c cursor) GetKey() []byte           { return c.iterator.Key() }
func (cursor) SkipTo([]byte)              {}
func (cursor) SkipOtherEpochs(base.Epoch) {}

// GetRecord returns an empty value in the place of an unreadable one. No header is empty, so its user sees the damage.
func (c cursor) GetRecord() engine.Record {
	value, _ := c.ReadValue()
	return engine.AppendInlineRecord(nil, value)
}

// ReadValue avoids Iterator.ValueAndErr, whose error would end the scan.
func (cursor) ReadBodies(buffer []byte, _, _ int) ([]byte, error) { return buffer, nil }

func (c cursor) ReadValue() ([]byte, error) {
	lazy := c.iterator.LazyValue()
	value, _, err := lazy.Value(nil)
	return value, classifyError(err)
}
