package engine

// DeferredRecord is a key that most batches change, and whose value its owner keeps in memory. The Engine asks for
// that value only when a flush, a View or a Scan needs it. Engine.Get may return an earlier one.
//
// The Engine does not overlap calls of these methods for one record. They must not use the Engine.
type DeferredRecord interface {
	// PublishChange makes the value that the committing batch has produced the current one. It reports whether this is the
	// first change since TakeChange.
	PublishChange() (isFirst bool)
	// TakeChange appends the key and then the current value to buffer. An empty value deletes the key.
	TakeChange(buffer []byte) (result []byte, keySize int)
}

// recordBatch is the part of a WriteBatch that all engines share.
type recordBatch struct {
	ChangeList
	records []DeferredRecord
}

func (b *recordBatch) DeferRecord(record DeferredRecord) { b.records = append(b.records, record) }

func (b *recordBatch) resetBatch() {
	b.Reset()
	b.records = b.records[:0]
}

func (l *ChangeList) addRecord(record DeferredRecord) {
	start := len(l.data)
	data, keySize := record.TakeChange(l.data)
	// The change is already at its place, so add only copies it onto itself.
	l.data = data[:start]
	if key, value := data[start:start+keySize], data[start+keySize:]; len(value) > 0 {
		l.Set(key, value, nil)
	} else {
		l.Delete(key)
	}
}
