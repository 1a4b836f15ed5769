package engine

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/storage/table"
	"github.com/puvela/twinkv/internal/storage/wal"
)

// A list is one record for many bodies. Its value is only a header, and Cursor.ReadBodies returns the bodies. They do not
// pass through the write buffer: its segment refers to the caller's memory until the flush has stored their addresses.

const (
	// listedBodyCost is the work for the address of a body. Its checksum costs 1/listedByteDivisor of its size.
	listedBodyCost    = 16
	listedByteDivisor = 8
	// A flush loads the first maxLoadedSize bytes of loadedBodyCount bodies together. The processor predicts the rest.
	loadedBodyCount = 16
	maxLoadedSize   = 1 << 10
	cacheLineSize   = 64
	// maxSpanGap is the distance up to which two bodies share a read. Copying that much costs about one system call.
	maxSpanGap = 4 << 10
)

// ListedBody is one element of a list.
type ListedBody struct {
	Data []byte
	// Version and Term identify the log entry of the key's shard whose data is Data. If Version is zero, the flush writes Data to a
	// value file, directly after the preceding such body, so that one read returns them all.
	Version base.Version
	Term    base.Term
}

// listID identifies a list in the write buffer.
type listID uint64

// bufferedLists has the bodies of each record with tagBufferedList.
type bufferedLists map[listID][]ListedBody

// IsList reports whether WriteBatch.SetList has written the record.
func (r Record) IsList() bool { return len(r) > 0 && r[0] >= tagList }

func (r Record) isBufferedList() bool { return len(r) > 0 && r[0] == tagBufferedList }

func (r Record) getListID() listID { return listID(binary.LittleEndian.Uint64(r[len(r)-8:])) }

// splitList returns the header of a list, and what follows it.
func (r Record) splitList() (header []byte, rest codec.Reader) {
	rest = codec.MakeReader(r[1:])
	header = rest.ReadBytes()
	return header, rest
}

// iterateReferences yields each separated body of a record. A malformed one has address zero, which no extent has.
func (r Record) iterateReferences(yield func(reference) bool) {
	if r.isSeparated() {
		body, _ := r.decodeSeparated()
		yield(body)
	}
	if len(r) == 0 || r[0] != tagList {
		return
	}
	var previous reference
	for _, reader := r.splitList(); reader.GetRemaining() > 0; {
		body := readListedReference(&reader, previous)
		if previous = body; !yield(body) || body.address == 0 {
			return
		}
	}
}

// appendListedReference stores the address of body as its signed distance from the end of previous.
func appendListedReference(buffer []byte, previous, body reference) []byte {
	buffer = binary.AppendVarint(buffer, int64(body.address-previous.getEnd()))
	return binary.LittleEndian.AppendUint32(codec.AppendUvarint(buffer, body.size), body.checksum)
}

func readListedReference(reader *codec.Reader, previous reference) reference {
	zigzag, size, checksum := reader.ReadUvarint(), reader.ReadBounded(uint64(extentSpan)), reader.ReadFixed(4)
	if checksum == nil {
		return reference{}
	}
	return reference{previous.getEnd() + address(zigzag>>1^-(zigzag&1)), uint32(size), binary.LittleEndian.Uint32(checksum)}
}

func (b *batch) SetList(key, header []byte, bodies []ListedBody) {
	id, start := listID(b.database.lastListID.Add(1)), len(b.data)
	b.data = codec.AppendUint64(codec.AppendBytes(append(append(b.data, key...), tagBufferedList), header), id)
	b.addChange(start, len(key), false)
	b.lists = b.lists.addList(id, bodies)
}

func (l bufferedLists) addList(id listID, bodies []ListedBody) bufferedLists {
	if l == nil {
		l = bufferedLists{}
	}
	l[id] = bodies
	return l
}

func (l bufferedLists) countBodies() (count int) {
	for _, bodies := range l {
		count += len(bodies)
	}
	return count
}

// findBufferedList requires that one of the layers has the record with id.
func (s *state) findBufferedList(id listID) []ListedBody {
	s.database.buffer.mutex.RLock()
	defer s.database.buffer.mutex.RUnlock()
	if bodies, found := s.layers[0].lists[id]; found {
		return bodies
	}
	return s.layers[1].lists[id]
}

// separateList returns the record to store for a buffered list. It is valid until the next call.
func (f *flush) separateList(kind *Kind, key []byte, buffered Record) (_ Record, err error) {
	header, _ := buffered.splitList()
	f.record = codec.AppendBytes(append(f.record[:0], tagList), header)
	var previous reference
	bodies, loadedEnd := f.sealed.lists[buffered.getListID()], 0
	for index, listed := range bodies {
		entry, isLogged := f.findLoggedEntry(key, listed.Version)
		body, cost := reference{entry.address, uint32(len(listed.Data)), maskChecksum(entry.maskedChecksum, listed.Term)}, listedBodyCost
		if !isLogged || entry.maskedChecksum == 0 {
			if index >= loadedEnd {
				loadedEnd = min(index+loadedBodyCount, len(bodies))
				loadCacheLines(bodies[index:loadedEnd])
			}
			body.checksum, cost = table.UpdateChecksum(0, listed.Data), cost+len(listed.Data)/listedByteDivisor
		}
		if !isLogged {
			if body.address, err = f.writeBody(addressSpace(kind.Separation), listed.Data); err != nil {
				return nil, err
			}
		}
		f.record, previous = appendListedReference(f.record, previous, body), body
		if err := f.addCost(cost); err != nil {
			return nil, err
		}
	}
	f.database.flushProgress.writtenCount.Add(int64(len(bodies)))
	return f.record, nil
}

// loadCacheLines overlaps the cache misses of bodies, which are scattered over memory that was last used long ago.
func loadCacheLines(bodies []ListedBody) {
	var sum byte
	for offset := 0; offset < maxLoadedSize; offset += cacheLineSize {
		for index := range bodies {
			if data := bodies[index].Data; offset < len(data) {
				sum += data[offset]
			}
		}
	}
	runtime.KeepAlive(sum)
}

func (c *scanCursor) ReadBodies(buffer []byte, start, end int) ([]byte, error) {
	record := c.GetRecord()
	if record.isBufferedList() {
		bodies := c.state.findBufferedList(record.getListID())
		for _, body := range bodies[min(start, len(bodies)):min(end, len(bodies))] {
			buffer = append(buffer, body.Data...)
		}
		return buffer, nil
	}
	if !record.IsList() {
		return buffer, nil
	}
	index := 0
	c.listed = c.listed[:0]
	for body := range record.iterateReferences {
		if index >= end {
			break
		}
		if index++; index > start {
			c.listed = append(c.listed, body)
		}
	}
	return c.appendListedBodies(buffer, c.listed)
}

// appendListedBodies needs one read for each span of bodies that are close to each other.
func (c *scanCursor) appendListedBodies(buffer []byte, bodies []reference) ([]byte, error) {
	values, extents, shard := &c.buffers.values, c.state.version.extents, getShard(c.GetKey())
	values.logPrefetchSize, values.filePrefetchSize, values.file.loadedSize = c.getLogPrefetchSize(), scanPrefetchSize, 0
	for hasPrefetched := false; len(bodies) > 0; {
		span := bodies[:countSpanBodies(extents, bodies)]
		bodies = bodies[len(span):]
		if extended, isIntact := values.appendSpan(buffer, extents, span); isIntact {
			buffer, span = extended, nil
		}
		for _, body := range span {
			data, err := values.readBody(extents, shard, body)
			if err != nil {
				return buffer, err
			}
			buffer = append(buffer, data...)
		}
		if values.file.loadedSize > 0 && !hasPrefetched {
			c.prefetcher.prefetchListed(c, bodies)
			hasPrefetched = true
		}
	}
	return buffer, nil
}

// countSpanBodies returns how many of bodies follow each other in one extent, and at least one.
func countSpanBodies(extents extentList, bodies []reference) (count int) {
	index := extents.findExtent(bodies[0].address)
	for count = 1; index >= 0 && count < len(bodies); count++ {
		body, start := bodies[count], bodies[count-1].getEnd()
		if body.address < start || body.address-start > maxSpanGap || body.address >= extents[index].end {
			break
		}
	}
	return count
}

// appendSpan appends the verified bodies of span with one read. If it cannot, readBody must return each, or its error.
func (r *valueReader) appendSpan(buffer []byte, extents extentList, span []reference) (_ []byte, isIntact bool) {
	start := span[0].address
	index := extents.findExtent(start)
	if index < 0 || extents[index].index != nil {
		return buffer, false
	}
	source, size := &extents[index], int(span[len(span)-1].getEnd()-start)
	r.file.handle, r.file.prefetchSize = source.file.handle, r.getPrefetchSize(source)
	var data []byte
	var err error
	if source.isLogSegment() {
		r.body, err = wal.ReadPayload(&r.file, int64(start-source.start), size, r.body)
		data = r.body
	} else {
		buffer = slices.Grow(buffer, size)
		data = buffer[len(buffer):][:size]
		_, err = r.file.ReadAt(data, int64(start-source.start))
	}
	for i := 0; err == nil && i < len(span); i++ {
		body := data[span[i].address-start:][:span[i].size]
		if table.UpdateChecksum(0, body) != span[i].checksum {
			return buffer, false
		}
		buffer = append(buffer, body...) // This copies nothing if the read has put body there.
	}
	return buffer, err == nil
}

// VerifyValue reads the value of cursor, and all bodies if it is a list.
func VerifyValue(cursor Cursor) error {
	if _, err := cursor.ReadValue(); err != nil {
		return err
	}
	if _, err := cursor.ReadBodies(nil, 0, int(extentSpan)); err != nil {
		return fmt.Errorf("read a list: %w", err)
	}
	return nil
}
