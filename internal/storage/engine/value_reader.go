package engine

import (
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/storage/table"
	"github.com/puvela/twinkv/internal/storage/wal"
)

const (
	// A reader that has read bulkReadCount bodies is likely to need their neighbors, or is one of many that do.
	bulkReadCount    = 16
	bulkPrefetchSize = 128 << 10
	// logPrefetchSize applies to any read of the log, whose writes bypass the page cache. It costs a device little
	// more than one block, and makes recent values resident eight times as fast.
	logPrefetchSize = 32 << 10
	// A valueReader remembers its place in windowCount value files, with up to maxWindowSize bytes of each. It
	// reads less ahead once that would exceed maxTotalWindowSize.
	maxTotalWindowSize = 8 << 20
	windowCount        = 1024
	maxWindowSize      = 32 << 10
)

// blockReader is a table.Block with the reader that loads it.
type blockReader struct {
	table.Block
	file fileReader
}

// valueWindow is a valueReader's place in one value file.
type valueWindow struct {
	file *storedFile
	// locations is the last block that was read of the file's table.
	locations table.Block
	// data is a copy of the file from offset on. The last body that was read ends at readEnd.
	data            []byte
	offset, readEnd int64
}

// valueReader reads separated bodies. It needs one system call for several bodies that are consecutive in a value file.
// The zero value is ready for use.
type valueReader struct {
	file      fileReader
	readCount int
	windows   [windowCount]*valueWindow
	// usedWindows have a file.
	usedWindows []*valueWindow
	// Scratch space.
	body, locationKey []byte
}

// forgetFiles makes the reader independent of all earlier reads. It keeps the memory.
func (r *valueReader) forgetFiles() {
	for _, window := range r.usedWindows {
		window.file = nil
		window.locations.ForgetBlock()
	}
	r.file, r.readCount, r.usedWindows = fileReader{}, 0, r.usedWindows[:0]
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
	r.readCount++
	r.file.handle, r.file.prefetchSize = source.file.handle, 0
	if r.readCount > bulkReadCount {
		r.file.prefetchSize = bulkPrefetchSize
	}
	if source.isLogSegment() {
		r.file.prefetchSize = max(r.file.prefetchSize, logPrefetchSize)
		r.body, err = wal.ReadPayload(&r.file, int64(location.address-source.start), int(location.size), r.body)
		body = r.body
	} else {
		body, err = r.readFromValueFile(r.getWindow(index, source.file), source, shard, location)
	}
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
		window.file, window.data, window.readEnd = file, window.data[:0], -1
	}
	return window
}

func (r *valueReader) readFromValueFile(window *valueWindow, source *extent, shard base.ShardID, location reference) ([]byte, error) {
	offset, size := int64(location.address-source.start), int64(location.size)
	if source.index != nil {
		r.locationKey = appendLocationKey(r.locationKey[:0], shard, location.address)
		if found, err := window.locations.FindKey(&r.file, source.index, r.locationKey); err != nil {
			return nil, err
		} else if !found {
			return nil, fmt.Errorf("%w: shard=%d: the value at address=%#x is missing", table.ErrCorrupt, shard, location.address)
		}
		reader := codec.MakeReader(window.locations.Value)
		offset = int64(reader.ReadBounded(uint64(source.info.size)))
	}
	if size > maxWindowSize {
		r.body = slices.Grow(r.body[:0], int(size))[:size]
		_, err := r.file.ReadAt(r.body, offset)
		return r.body, err
	}
	if offset < window.offset || offset+size > window.offset+int64(len(window.data)) {
		readSize := size
		if offset == window.readEnd {
			aheadSize := min(4*len(window.data), maxWindowSize, maxTotalWindowSize/len(r.usedWindows))
			readSize = max(size, min(int64(aheadSize), source.info.size-offset))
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
