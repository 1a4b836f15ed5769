package engine

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// scrubInterval is the pause before each pass over all files.
	scrubInterval = 30 * time.Second
	// A pass pauses for scrubStepInterval after each scrubStepSize bytes: 8 MiB/s, or 9 hours for 267 GB.
	scrubStepSize     = 256 << 10
	scrubStepInterval = time.Second / 32
	// The index block of a blob file has a header, and a column with the offsets of all block boundaries.
	blobIndexHeaderSize   = 4
	blobIndexOffsetColumn = 1
)

// ignoreDeletedFile drops the error for a file that a compaction has deleted since it was listed.
func ignoreDeletedFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// scrubFiles verifies every block of every table and blob file. It reads each file sequentially and bypasses the
// block cache, whose contents it must neither trust nor evict.
func (e *pebbleEngine) scrubFiles(ctx context.Context) error {
	names, err := e.files.List(e.path)
	if err != nil {
		return err
	}
	// The order is random, so that frequent restarts leave no file unread.
	for _, index := range rand.Perm(len(names)) {
		if _, isIncomplete := e.incompleteFiles.Load(names[index]); isIncomplete {
			continue
		}
		if err := e.scrubFile(ctx, names[index], scrubStepInterval); ignoreDeletedFile(err) != nil {
			return err
		}
	}
	return nil
}

func (e *pebbleEngine) scrubFile(ctx context.Context, name string, stepInterval time.Duration) error {
	var err error
	switch filepath.Ext(name) {
	case tableExtension:
		var table *openedTable
		if table, err = e.openTable(name); err == nil {
			defer table.reader.Close()
			err = e.scrubBlocks(ctx, &table.blockFile, slices.Concat(table.dataBlocks, table.sharedBlocks), stepInterval)
		}
	case blobExtension:
		err = e.scrubBlobFile(ctx, name, stepInterval)
	}
	if isCorruption(err) {
		e.damage.recordDamage(name, 0)
		return nil
	}
	return err
}

func (e *pebbleEngine) scrubBlocks(ctx context.Context, file *blockFile, extents []block.Handle, stepInterval time.Duration) error {
	stepSize := uint64(scrubStepSize) // Small files are paced too.
	for _, extent := range extents {
		for stepSize += extent.Length; stepSize >= scrubStepSize; stepSize -= scrubStepSize {
			if err := sleepFor(ctx, stepInterval); err != nil {
				return err
			}
		}
		if err := file.checkBlock(extent); isCorruption(err) {
			e.damage.recordDamage(file.name, int64(extent.Offset))
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (e *pebbleEngine) scrubBlobFile(ctx context.Context, name string, stepInterval time.Duration) error {
	file, err := e.openBlockFile(name)
	if err != nil {
		return err
	}
	defer file.readable.Close()
	reader, err := blob.NewFileReader(ctx, file.readable, blob.FileReaderOptions{})
	if err != nil {
		return err
	}
	index, err := reader.ReadIndexBlock(ctx, block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer index.Release()
	decoder := colblk.DecodeBlock(index.BlockData(), blobIndexHeaderSize)
	extents := make([]block.Handle, decoder.Rows())
	offsets := colblk.DecodeColumn(&decoder, blobIndexOffsetColumn, len(extents)+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for i := range extents {
		extents[i] = block.Handle{Offset: offsets.At(i), Length: offsets.At(i+1) - offsets.At(i) - block.TrailerLen}
	}
	return e.scrubBlocks(ctx, &file, extents, stepInterval)
}

// blockFile is a table or a blob file that is opened outside Pebble's caches.
type blockFile struct {
	name     string
	readable objstorage.Readable
	buffer   []byte
}

func (e *pebbleEngine) openBlockFile(name string) (blockFile, error) {
	file, err := e.files.Open(filepath.Join(e.path, name), vfs.SequentialReadsOption)
	if err != nil {
		return blockFile{}, err
	}
	readable, err := sstable.NewSimpleReadable(tableFile{file, e})
	if err != nil {
		return blockFile{}, errors.Join(err, file.Close())
	}
	return blockFile{name: name, readable: readable}, nil
}

func (f *blockFile) checkBlock(extent block.Handle) error {
	size := int(extent.Length) + block.TrailerLen
	f.buffer = slices.Grow(f.buffer[:0], size)[:size]
	err := f.readable.ReadAt(context.Background(), f.buffer, int64(extent.Offset))
	if err == nil && !isBlockIntact(f.buffer) {
		return fmt.Errorf("%w: file %s has an invalid checksum at offset=%d", ErrCorrupt, f.name, extent.Offset)
	}
	return err
}

// openedTable is closed through its reader.
type openedTable struct {
	blockFile
	reader *sstable.Reader
	// Damage in one of dataBlocks concerns its own keys. Damage in one of sharedBlocks concerns the whole table.
	dataBlocks, sharedBlocks []block.Handle
	// filterBlock is one of sharedBlocks, or zero.
	filterBlock sstable.NamedBlockHandle
}

// openTable verifies the footer, the index and the properties.
func (e *pebbleEngine) openTable(name string) (*openedTable, error) {
	file, err := e.openBlockFile(name)
	if err != nil {
		return nil, err
	}
	reader, err := sstable.NewReader(context.Background(), file.readable, e.options.MakeReaderOptions())
	if err != nil {
		return nil, errors.Join(markCorruption(err), file.readable.Close())
	}
	layout, err := reader.Layout()
	if err != nil {
		return nil, errors.Join(markCorruption(err), reader.Close())
	}
	table := &openedTable{blockFile: file, reader: reader}
	for _, data := range layout.Data {
		table.dataBlocks = append(table.dataBlocks, data.Handle)
	}
	shared := append(layout.ValueBlock, layout.ValueIndex, layout.RangeDel, layout.Properties, layout.BlobReferenceIndex)
	for _, filter := range layout.Filter {
		shared, table.filterBlock = append(shared, filter.Handle), filter
	}
	table.sharedBlocks = slices.DeleteFunc(shared, func(extent block.Handle) bool { return extent.Length == 0 })
	return table, nil
}
