package engine

import "bytes"

// Base is the contents of an overlay before its changes.
type Base interface {
	Reader
	// ReadValue appends the value of record, which is the current one of key or of a key in its shard, to buffer.
	ReadValue(key []byte, record Record, buffer []byte) ([]byte, error)
}

// NewOverlayEngine returns an Engine that reads base and keeps every change in memory. A shard of base must not change
// while the overlay is used for it. A nil base is empty. The overlay needs no Close.
func NewOverlayEngine(base Base, kinds []Kind) Engine {
	d, empty := newDatabase(Options{Kinds: kinds, BufferSize: minBufferSize, ReadOnly: true}), &version{trees: make([]tree, len(kinds))}
	d.base = base
	empty.retainFiles()
	d.buffer.publishVersion(empty, false)
	d.updatePlans()
	return d
}

// AppendInlineRecord appends the Record of value. It is for a Base.
func AppendInlineRecord(buffer, value []byte) Record {
	return append(append(buffer, tagInline), value...)
}

// scanWithBase visits the keys of base within bounds, and between them those of cursor, which replace them. It leaves
// the cursor's keys above the last one of base. It ignores Cursor.SkipTo.
func scanWithBase(base Reader, bounds KeyRange, cursor *scanCursor, visit func(Cursor) bool) (proceed bool, err error) {
	changes, proceed := &cursor.buffers.iterator, true
	err = base.ScanRecords(bounds.Start, bounds.End, func(stored Cursor) bool {
		isChanged := changes.deleted.ContainsKey(stored.GetKey())
		for ; proceed && changes.isValid() && bytes.Compare(changes.getKey(), stored.GetKey()) <= 0; changes.advanceKey() {
			isChanged = isChanged || bytes.Equal(changes.getKey(), stored.GetKey())
			proceed = !changes.getRecord().Exists() || visit(cursor)
		}
		proceed = proceed && (isChanged || visit(stored))
		return proceed
	})
	return proceed && err == nil, err
}
