package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Ingester is implemented by the Engine of OpenPebble.
type Ingester interface {
	// IngestItems durably stores items, which are sorted by key, as one table that bypasses the write buffer.
	// Calls may be concurrent. No batch may change a key between the first and the last during the call.
	// An open View may see the items.
	IngestItems(items iter.Seq[Item]) error
}

func (e *pebbleEngine) IngestItems(items iter.Seq[Item]) error {
	path, bounds, err := e.writeTable(items)
	if err == nil {
		err = e.flushRange(bounds)
	}
	if err == nil {
		e.buffer.forgetFlushedSegment()
		defer e.filter.finishSource(e.filter.addRangeSource(bounds))
		err = e.db.Ingest(context.Background(), []string{path})
	}
	return e.classifyError(err)
}

// writeTable returns the path of a new table. Its ingestion must be announced to the keyFilter, with bounds.
func (e *pebbleEngine) writeTable(items iter.Seq[Item]) (path string, bounds KeyRange, err error) {
	path = filepath.Join(e.path, fmt.Sprintf("ingestion-%d.tmp", e.ingestionCount.Add(1)))
	// After a crash, the name may still be a link to an ingested table.
	if err := ignoreDeletedFile(e.files.Remove(path)); err != nil {
		return "", bounds, err
	}
	file, err := e.files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", bounds, err
	}
	options := e.options.MakeWriterOptions(lastLevel, e.db.TableFormat())
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	for item := range items {
		if err = writer.Set(item.Key, item.Value); err != nil {
			break
		}
		if bounds.Start == nil {
			bounds.Start = bytes.Clone(item.Key)
		}
		bounds.End = append(append(bounds.End[:0], item.Key...), 0)
	}
	return path, bounds, errors.Join(err, writer.Close())
}
