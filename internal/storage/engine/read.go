package engine

import (
	"sync"
)

// readBuffers is the memory of one read.
type readBuffers struct {
	block    blockReader
	values   valueReader
	iterator iterator
	cursor   scanCursor
	// mayWait applies to scans.
	mayWait WaitPolicy
}

var readBufferPool = sync.Pool{New: func() any { return &readBuffers{} }}

func takeReadBuffers() *readBuffers { return readBufferPool.Get().(*readBuffers) }

// returnBuffers keeps no data of a file, so which reads reach a file does not depend on the pool.
func (b *readBuffers) returnBuffers() {
	b.block.ForgetBlock()
	b.block.file, b.mayWait = fileReader{}, nil
	b.values.forgetFiles()
	b.iterator.forgetSources()
	b.cursor.forgetSources()
	readBufferPool.Put(b)
}

// hookedReader implements Engine.NewHookedReader, and without a hook the reads of the Engine itself.
type hookedReader struct {
	*database
	beforeWait WaitHook
	mayWait    WaitPolicy
}

func (d *database) NewHookedReader(beforeWait WaitHook) Base {
	return hookedReader{database: d, beforeWait: beforeWait}
}

func (d *database) Get(key, buffer []byte) ([]byte, bool, error) {
	return hookedReader{database: d}.Get(key, buffer)
}

func (d *database) GetRecord(key, buffer []byte) (Record, error) {
	return hookedReader{database: d}.GetRecord(key, buffer)
}

func (d *database) ReadValue(key []byte, record Record, buffer []byte) ([]byte, error) {
	return hookedReader{database: d}.ReadValue(key, record, buffer)
}

func (d hookedReader) ScanRecords(start, end []byte, visit func(Cursor) bool) error {
	d.beforeWait.Call()
	return d.database.ScanRecords(start, end, visit)
}

func (d hookedReader) takeBuffers() *readBuffers {
	buffers := takeReadBuffers()
	file := fileReader{beforeWait: d.beforeWait, mayWait: d.mayWait}
	buffers.block.file, buffers.values.file = file, file
	return buffers
}

func (d hookedReader) Get(key, buffer []byte) ([]byte, bool, error) {
	result, isChanged, rest := d.buffer.findRecord(key, buffer, true)
	if rest != nil {
		defer rest.releaseReader()
	}
	return d.completeValue(rest, key, result[:len(buffer)], result[len(buffer):], isChanged)
}

func (d hookedReader) GetRecord(key, buffer []byte) (Record, error) {
	// The flushed segment has bodies without their addresses. A copy of such a record would be written again.
	record, isChanged, rest := d.buffer.findRecord(key, buffer[:0], false)
	if rest != nil {
		defer rest.releaseReader()
	}
	if isChanged {
		return record, nil
	}
	return d.getFlushedRecord(rest, key, buffer)
}

func (d hookedReader) ReadValue(key []byte, record Record, buffer []byte) ([]byte, error) {
	current := d.buffer.acquireVersion()
	defer current.releaseReader()
	value, _, err := d.completeValue(current, key, buffer, record, true)
	return value, err
}

func (d hookedReader) getFlushedRecord(v *version, key, buffer []byte) (Record, error) {
	if d.base != nil {
		return d.base.GetRecord(key, buffer)
	}
	buffers := d.takeBuffers()
	defer buffers.returnBuffers()
	record, err := v.trees[d.getKindIndex(key)].runs.findRecord(&buffers.block, key)
	return append(buffer[:0], record...), err
}

// completeValue implements Reader.Get, given the result of searching the write buffer. record may follow buffer in its array.
func (d hookedReader) completeValue(v *version, key, buffer []byte, record Record, isChanged bool) (value []byte, found bool, err error) {
	if !isChanged && d.base != nil {
		return d.base.Get(key, buffer)
	}
	if record.isSeparated() && d.base != nil {
		value, err = d.base.ReadValue(key, record, buffer)
		return value, err == nil, err
	}
	if !isChanged || record.isSeparated() {
		buffers := d.takeBuffers()
		defer buffers.returnBuffers()
		if !isChanged {
			record, err = v.trees[d.getKindIndex(key)].runs.findRecord(&buffers.block, key)
		}
		if record.isSeparated() {
			value, err = buffers.values.appendValue(buffer, v.extents, getShard(key), record)
			return value, err == nil, err
		}
	}
	if !record.Exists() {
		return buffer, false, err
	}
	return append(buffer, record.GetHead()...), true, nil
}

func (d *database) MarkPossibleKeys(keys [][]byte, isPossible []bool) {
	for index := 0; d.base != nil && index < len(keys); index++ {
		isPossible[index] = true
	}
	for start := 0; start < len(keys); start += prefetchCount {
		end := min(start+prefetchCount, len(keys))
		rest := d.buffer.markPossibleKeys(keys[start:end], isPossible[start:end])
		rest.trees[d.getKindIndex(keys[start])].runs.markPossibleKeys(d.getKind(keys[start]), keys[start:end], isPossible[start:end])
		rest.releaseReader()
	}
}

func (d *database) ScanRecords(start, end []byte, visit func(Cursor) bool) error {
	needsDeferredRecords := false
	for index := range d.options.Kinds {
		kind := &d.options.Kinds[index]
		needsDeferredRecords = needsDeferredRecords || kind.IsDeferred && kind.getRange().Overlaps(KeyRange{start, end})
	}
	current := d.captureState(needsDeferredRecords)
	defer current.releaseState()
	return current.ScanRecords(start, end, visit)
}
