package engine

import (
	"fmt"
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/storage/table"
	"github.com/puvela/twinkv/internal/storage/wal"
)

const (
	// A valueReader remembers its position in windowCount value files, with up to maxWindowSize bytes of each. It
	// reads less ahead once that would exceed maxTotalWindowSize.
	maxTotalWindowSize = 8 << 20
	windowCount        = 1024
	maxWindowSize      = 32 << 10
	// maxSequentialGap is the size of the dead bodies that a sequential read may pass.
	maxSequentialGap = 8 << 10
	// A scan looks up the addresses of a shard in random order. So a window keeps several blocks of its file's table: at
	// least minLocationBlockCount, and up to maxLocationBlockCount while all windows have at most windowCount.
	minLocationBlockCount = 2
	maxLocationBlockCount = 32
)

// blockReader is a table.Block with the reader that loads it.
type blockReader struct {
	table.Block
	file fileReader
}

// valueWindow is a valueReader's position in one value file.
type valueWindow struct {
	file *storedFile
	// locations are blocks of the file's table.
	locations []table.Block
	// data is a copy of the file from offset on. The last body that was read ends at readEnd.
	data            []byte
	offset, readEnd int64
	// The reads from sequentialStart on were in the order of the file. They have prefetched it up to prefetchedEnd.
	sequentialStart, prefetchedEnd int64
}

func (w *valueWindow) forgetLocations() {
	for index := range w.locations {
		w.locations[index].ForgetBlock()
	}
	w.locations = w.locations[:0]
}

// prefetchUnits keeps a sequential reader at offset, in the unit that ends at unitEnd, from waiting for the next units.
func (w *valueWindow) prefetchUnits(offset, unitEnd int64) {
	if readSize := offset - w.sequentialStart; readSize >= scanPrefetchSize/8 && unitEnd >= w.prefetchedEnd {
		_, w.prefetchedEnd = alignRange(unitEnd, min(2*readSize, bulkPrefetchSize), scanPrefetchSize)
		w.file.handle.Prefetch(unitEnd, w.prefetchedEnd-unitEnd)
	}
}

// findLocationBlock returns the loaded block with blockIndex, or nil.
func (w *valueWindow) findLocationBlock(index *table.Index, blockIndex int) *table.Block {
	for slot := range w.locations {
		if w.locations[slot].HasBlock(index, blockIndex) {
			return &w.locations[slot]
		}
	}
	return nil
}

// valueReader reads separated bodies. It needs one system call for several bodies that are consecutive in a value file.
// The zero value is ready for use.
type valueReader struct {
	file    fileReader
	windows [windowCount]*valueWindow
	// These are the values of fileReader.prefetchSize for a log segment and for a value file.
	logPrefetchSize, filePrefetchSize int64
	// hasMissed is set once a read has missed the page cache.
	hasMissed bool
	// usedWindows have a file.
	usedWindows []*valueWindow
	// Scratch space.
	body, locationKey []byte
}

// forgetFiles makes the reader independent of all earlier reads. It keeps the memory.
func (r *valueReader) forgetFiles() {
	for _, window := range r.usedWindows {
		window.file = nil
		window.forgetLocations()
	}
	r.file, r.logPrefetchSize, r.filePrefetchSize, r.usedWindows = fileReader{}, 0, 0, r.usedWindows[:0]
	r.hasMissed = false
}

func (r *valueReader) getPrefetchSize(source *extent) int64 {
	if source.isLogSegment() {
		return r.logPrefetchSize
	}
	return r.filePrefetchSize
}

// appendValue appends the header and the body of a separated record.
func (r *valueReader) appendValue(buffer []byte, extents extentList, shard base.ShardID, record Record) ([]byte, error) {
	location, header := record.decodeSeparated()
	body, err := r.readBody(extents, shard, location)
	if err != nil {
		return buffer, err
	}
	return append(append(slices.Grow(buffer, len(header)+len(body)), header...), body...), nil
}

// readBody returns a verified body, which is valid until the next call.
func (r *valueReader) readBody(extents extentList, shard base.ShardID, location reference) (body []byte, err error) {
	index := extents.findExtent(location.address)
	if index < 0 {
		return nil, fmt.Errorf("%w: shard=%d: no file has the value at address=%#x", ErrCorrupt, shard, location.address)
	}
	source := &extents[index]
	r.file.handle, r.file.prefetchSize = source.file.handle, r.getPrefetchSize(source)
	if source.isLogSegment() {
		r.body, err = wal.ReadPayload(&r.file, int64(location.address-source.start), int(location.size), r.body)
		body = r.body
	} else {
		body, err = r.readFromValueFile(r.getWindow(index, source.file), source, shard, location)
	}
	r.hasMissed = r.hasMissed || r.file.loadedSize > 0
	if err == nil && table.UpdateChecksum(0, body) != location.checksum {
		err = source.file.classifyError(fmt.Errorf("%w: shard=%d, address=%#x", table.ErrCorrupt, shard, location.address))
		r.file.beforeWait.Call()
		if corrected, isCorrected := correctLoggedBody(source, location); isCorrected {
			return corrected, nil // The file now counts as damaged, so the cleaner replaces it.
		}
	}
	return body, source.file.classifyError(err)
}

func correctLoggedBody(source *extent, location reference) (body []byte, isCorrected bool) {
	if !source.isLogSegment() {
		return nil, false
	}
	body, err := wal.ReadCorrectedPayload(source.file.handle, int64(location.address-source.start), int(location.size))
	return body, err == nil && table.UpdateChecksum(0, body) == location.checksum
}

func (r *valueReader) getWindow(extentIndex int, file *storedFile) *valueWindow {
	slot := &r.windows[extentIndex%windowCount]
	if *slot == nil {
		*slot = &valueWindow{}
	}
	window := *slot
	if window.file == nil {
		r.usedWindows = append(r.usedWindows, window)
	}
	if window.file != file {
		window.file, window.data, window.readEnd = file, window.data[:0], math.MaxInt64
		window.forgetLocations()
	}
	return window
}

// prefetchLocation starts to load the block that findOffset needs.
func (r *valueReader) prefetchLocation(extents extentList, extentIndex int, shard base.ShardID, body address) {
	source := &extents[extentIndex]
	if source.index == nil {
		return
	}
	r.locationKey = appendLocationKey(r.locationKey[:0], shard, body)
	blockIndex := source.index.FindBlock(r.locationKey)
	if blockIndex < source.index.GetBlockCount() && r.getWindow(extentIndex, source.file).findLocationBlock(source.index, blockIndex) == nil {
		section := source.index.GetSection(blockIndex)
		source.file.handle.Prefetch(int64(section.Offset), int64(section.Size))
	}
}

// findOffset returns the offset of a body in a value file.
func (r *valueReader) findOffset(window *valueWindow, source *extent, shard base.ShardID, body address) (int64, error) {
	if source.index == nil {
		return int64(body - source.start), nil
	}
	r.file.handle, r.locationKey = source.file.handle, appendLocationKey(r.locationKey[:0], shard, body)
	blockIndex := source.index.FindBlock(r.locationKey)
	block := window.findLocationBlock(source.index, blockIndex)
	if count := len(window.locations); block == nil {
		if count < min(max(windowCount/len(r.usedWindows), minLocationBlockCount), maxLocationBlockCount) {
			window.locations = slices.Grow(window.locations, 1)[:count+1]
			block = &window.locations[count]
		} else {
			block = &window.locations[blockIndex%count]
		}
	}
	if found, err := block.FindKeyInBlock(&r.file, source.index, blockIndex, r.locationKey); err != nil {
		return 0, err
	} else if !found {
		return 0, fmt.Errorf("%w: shard=%d: the value at address=%#x is missing", table.ErrCorrupt, shard, body)
	}
	reader := codec.MakeReader(block.Value)
	return int64(reader.ReadBounded(uint64(source.info.size))), nil
}

func (r *valueReader) readFromValueFile(window *valueWindow, source *extent, shard base.ShardID, location reference) ([]byte, error) {
	offset, err := r.findOffset(window, source, shard, location.address)
	if err != nil {
		return nil, err
	}
	size := int64(location.size)
	if size > maxWindowSize {
		r.body = slices.Grow(r.body[:0], int(size))[:size]
		_, err := r.file.ReadAt(r.body, offset)
		return r.body, err
	}
	isSequential := offset >= window.readEnd && offset-window.readEnd <= maxSequentialGap
	if !isSequential {
		window.sequentialStart, window.prefetchedEnd = offset, 0
	}
	if offset < window.offset || offset+size > window.offset+int64(len(window.data)) {
		readSize := size
		if isSequential {
			aheadSize := min(4*len(window.data), maxWindowSize, maxTotalWindowSize/len(r.usedWindows))
			// The next unit may not be cached, and the body must not wait for it.
			_, unitEnd := alignRange(offset, size, scanPrefetchSize)
			readSize = max(size, min(int64(aheadSize), unitEnd-offset, source.info.size-offset))
			if r.hasMissed {
				window.prefetchUnits(offset, unitEnd)
			}
		}
		window.data, window.offset = slices.Grow(window.data[:0], int(readSize))[:readSize], offset
		count, err := r.file.ReadAt(window.data, offset)
		if window.data = window.data[:count]; int64(count) < size { // An unreadable sector behind the body is no error.
			return nil, err
		}
	}
	window.readEnd = offset + size
	return window.data[offset-window.offset:][:size], nil
}
