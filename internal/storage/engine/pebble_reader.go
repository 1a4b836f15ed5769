package engine

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble/v2"
)

func (e *pebbleEngine) Get(key, buffer []byte, maxSize int) ([]byte, bool, error) {
	var isPossible [1]bool
	if e.MarkPossibleKeys([][]byte{key}, isPossible[:]); !isPossible[0] {
		return buffer, false, e.getFailure()
	}
	return e.getCurrentState().getValue(key, buffer, maxSize)
}

func (e *pebbleEngine) MarkPossibleKeys(keys [][]byte, isPossible []bool) {
	for start := 0; start < len(keys); start += prefetchCount {
		end := min(start+prefetchCount, len(keys))
		// A key stays in the buffer until the filter has it, so the buffer must be searched first.
		e.buffer.markPossibleKeys(keys[start:end], isPossible[start:end])
		e.filter.markPossibleKeys(keys[start:end], isPossible[start:end])
	}
}

func (e *pebbleEngine) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	return e.getCurrentState().prepareScan(KeyRange{start, end})(visit)
}

// storedState is the state at one sequence: the contents of tables, and over them the buffered changes up to at.
type storedState struct {
	engine *pebbleEngine
	// tables have no change after at, and every earlier one that is not in the buffer.
	tables pebble.Reader
	at     sequence
}

func (e *pebbleEngine) getCurrentState() storedState { return storedState{e, e.db, latestSequence} }

// getValue implements Reader.Get.
func (s storedState) getValue(key, buffer []byte, maxSize int) ([]byte, bool, error) {
	if value, found, isChanged := s.engine.buffer.get(s.at, key, buffer, maxSize); isChanged {
		return value, found, s.engine.getFailure()
	}
	return s.getFlushedValue(key, buffer, maxSize)
}

// getFlushedValue is getValue without the buffer.
func (s storedState) getFlushedValue(key, buffer []byte, maxSize int) ([]byte, bool, error) {
	value, closer, err := s.tables.Get(key)
	if err == pebble.ErrNotFound { //nolint:errorlint // Pebble returns it unwrapped, and this path is hot.
		return buffer, false, s.engine.getFailure()
	}
	if err != nil {
		return buffer, false, s.engine.classifyError(err)
	}
	buffer = append(buffer, value[:min(len(value), maxSize)]...)
	return buffer, true, s.engine.classifyError(closer.Close()) // Only Close reports an unreadable blob file.
}

// prepareScan fixes the state that a Reader.Scan sees, without I/O. The caller must call the result once.
func (s storedState) prepareScan(bounds KeyRange) (runScan func(visit func(key, value []byte) bool) error) {
	if bytes.Compare(bounds.Start, bounds.End) >= 0 {
		return func(func(_, _ []byte) bool) error { return nil }
	}
	var iterator *pebble.Iterator
	var err error
	var filter summaryFilter
	filter.setBounds(bounds)
	cursor := s.engine.buffer.openCursor(s.at, bounds, func() {
		iterator, err = s.tables.NewIter(filter.makeIteratorOptions(bounds))
	})
	return func(visit func(key, value []byte) bool) error {
		defer cursor.release()
		if err != nil {
			return s.engine.recordFailure(err)
		}
		values := makeScanValueReader(s.engine.options.MaxOpenFiles)
		err := mergeKeys(cursor, iterator, values.readValue, visit)
		return s.engine.classifyError(cmp.Or(err, values.releaseFetchers(), iterator.Close()))
	}
}

// mergeKeys reads no value that the buffer has replaced, because such a value may be damaged.
func mergeKeys(
	cursor *bufferCursor, iterator *pebble.Iterator,
	readValue func(*pebble.Iterator) ([]byte, error), visit func(key, value []byte) bool,
) error {
	cursor.seekFirst()
	for isValid := iterator.First(); isValid; {
		isChanged, proceed := cursor.visitThrough(iterator.Key(), visit)
		if !proceed {
			return nil
		}
		if end := findDeletionEnd(cursor.layers, iterator.Key()); end != nil {
			isValid = iterator.SeekGE(end)
			continue
		}
		if !isChanged {
			if value, err := readValue(iterator); err != nil || !visit(iterator.Key(), value) {
				return err
			}
		}
		isValid = iterator.Next()
	}
	if iterator.Error() == nil {
		cursor.visitThrough(nil, visit)
	}
	return iterator.Error()
}
