package engine

import (
	"context"
	"errors"
	"reflect"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

const (
	// A blob.ValueFetcher keeps five files open. A scan has one fetcher for each openFilesPerFetcher of
	// pebble.Options.MaxOpenFiles, so it holds under a sixth of them.
	openFilesPerFetcher = 32
	// maxRetainedBlockSize bounds the memory of a scan: it releases all blocks whenever it has read that many bytes.
	maxRetainedBlockSize = 16 << 20
	// bufferCount is enough for one file's current block, and for its compressed form.
	bufferCount = 2
)

// scanValueReader reads the values of one iterator without adding blocks of blob files to the block cache.
//
// Consecutive keys have their values in up to 500 blob files. The iterator's own fetcher retains the current block of
// only five, so it would search the cache for every value, and evict other blocks for those that are read once
// (journal/repair.md).
type scanValueReader struct {
	fetcherCount uint64
	// fetchers is indexed by the blob file ID modulo fetcherCount.
	fetchers map[uint64]*pooledFetcher
	// readSize counts the bytes of the blocks that were read since releaseFetchers.
	readSize uint64
}

type pooledFetcher struct {
	blob.ValueFetcher
	buffers block.BufferPool
}

func makeScanValueReader(maxOpenFileCount int) scanValueReader {
	return scanValueReader{
		fetcherCount: uint64(max(maxOpenFileCount/openFilesPerFetcher, 1)), fetchers: map[uint64]*pooledFetcher{},
	}
}

// readValue returns the value at the iterator's position. It is valid until the next call.
func (r *scanValueReader) readValue(iterator *pebble.Iterator) ([]byte, error) {
	lazy := iterator.LazyValue()
	if lazy.Fetcher == nil {
		return lazy.ValueOrHandle, nil
	}
	original, isInBlobFile := lazy.Fetcher.Fetcher.(*blob.ValueFetcher)
	if !isInBlobFile {
		return iterator.ValueAndErr()
	}
	if r.readSize > maxRetainedBlockSize {
		if err := r.releaseFetchers(); err != nil {
			return nil, err
		}
	}
	index := uint64(lazy.Fetcher.BlobFileID) % r.fetcherCount
	if r.fetchers[index] == nil {
		r.fetchers[index] = r.newFetcher(original)
	}
	value, _, err := r.fetchers[index].FetchHandle(
		context.Background(), lazy.ValueOrHandle, lazy.Fetcher.BlobFileID, lazy.Fetcher.Attribute.ValueLen, nil)
	return value, err
}

// newFetcher shares the file mapping of the iterator's version, and the database's open files, with original.
func (r *scanValueReader) newFetcher(original *blob.ValueFetcher) *pooledFetcher {
	fetcher := &pooledFetcher{}
	fetcher.buffers.Init(bufferCount)
	provider := getFetcherField[blob.ReaderProvider](original, "readerProvider")
	wrapped := wrapReaderProvider(provider.GetValueReader, func(reader blob.ValueReader) blob.ValueReader {
		return &pooledValueReader{ValueReader: reader, buffers: &fetcher.buffers, readSize: &r.readSize}
	})
	fetcher.Init(getFetcherField[blob.FileMapping](original, "fileMapping"), wrapped, block.NoReadEnv)
	return fetcher
}

// releaseFetchers must be called before the iterator is closed.
func (r *scanValueReader) releaseFetchers() (err error) {
	for _, fetcher := range r.fetchers {
		err = errors.Join(err, fetcher.Close())
		fetcher.buffers.Release()
	}
	clear(r.fetchers)
	r.readSize = 0
	return err
}

// getFetcherField reads an unexported field, because pebble.IterOptions has no option that bypasses the cache.
// TestScanLeavesValuesOutOfBlockCache fails if a release of Pebble changes the field.
func getFetcherField[T any](fetcher *blob.ValueFetcher, name string) T {
	field := reflect.ValueOf(fetcher).Elem().FieldByName(name)
	return *reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*T)
}

// readerProviderFunc is a blob.ReaderProvider. Pebble does not export the type of a file number, so N is inferred.
type readerProviderFunc[N any] func(context.Context, N) (blob.ValueReader, func(), error)

func (f readerProviderFunc[N]) GetValueReader(ctx context.Context, number N) (blob.ValueReader, func(), error) {
	return f(ctx, number)
}

func wrapReaderProvider[N any](
	getReader readerProviderFunc[N], wrapReader func(blob.ValueReader) blob.ValueReader,
) readerProviderFunc[N] {
	return func(ctx context.Context, number N) (blob.ValueReader, func(), error) {
		reader, release, err := getReader(ctx, number)
		if err != nil {
			return nil, nil, err
		}
		return wrapReader(reader), release, nil
	}
}

// pooledValueReader reads value blocks into buffers. The file's index block still enters the cache.
type pooledValueReader struct {
	blob.ValueReader
	buffers  *block.BufferPool
	readSize *uint64
}

func (r *pooledValueReader) ReadValueBlock(
	ctx context.Context, environment block.ReadEnv, file objstorage.ReadHandle, handle block.Handle,
) (block.BufferHandle, error) {
	environment.BufferPool = r.buffers
	buffer, err := r.ValueReader.ReadValueBlock(ctx, environment, file, handle)
	if err == nil {
		*r.readSize += uint64(len(buffer.BlockData()))
	}
	return buffer, err
}
