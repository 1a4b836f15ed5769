package engine

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble/v2"
)

// ReadSession is a Reader for one goroutine and a short time. Each read sees all batches that were committed before
// the session was opened, and possibly later ones. Its scans are cheaper if each range follows the previous one closely.
type ReadSession interface {
	Reader
	Close() error
}

// plainSession is the ReadSession of an engine that keeps nothing between scans.
type plainSession struct{ Reader }

func (plainSession) Close() error { return nil }

// OpenReadSession implements Engine.
func (e *MemoryEngine) OpenReadSession() ReadSession { return plainSession{e} }

func (e *overlayEngine) OpenReadSession() ReadSession { return plainSession{e} }

func (e *pebbleEngine) OpenReadSession() ReadSession { return &pebbleSession{Reader: e, engine: e} }

// pebbleSession keeps the state of its first scan, and with it the open tables and their current blocks. Later scans
// take no lock that a commit needs.
type pebbleSession struct {
	Reader
	engine *pebbleEngine
	// cursor is nil before the first scan and after a failed one. The fields below are then invalid.
	cursor   *bufferCursor
	iterator *pebble.Iterator
	// filter is that of iterator.
	filter summaryFilter
	values scanValueReader
}

func (s *pebbleSession) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	if bytes.Compare(start, end) >= 0 {
		return nil
	}
	bounds := KeyRange{start, end}
	switch hasFilterChanged := s.filter.setBounds(bounds); {
	case s.cursor == nil:
		if err := s.openState(bounds); err != nil {
			return err
		}
	case hasFilterChanged:
		s.iterator.SetOptions(s.filter.makeIteratorOptions(bounds)) // It keeps its version of the tables.
	default:
		s.iterator.SetBounds(start, end)
	}
	s.cursor.bounds = bounds
	err := mergeKeys(s.cursor, s.iterator, s.values.readValue, visit)
	if err != nil {
		_ = s.closeState() // A failed iterator would repeat err in later scans.
	}
	return s.engine.classifyError(err)
}

func (s *pebbleSession) openState(bounds KeyRange) (err error) {
	cursor := s.engine.buffer.openCursor(latestSequence, bounds, func() {
		s.iterator, err = s.engine.db.NewIter(s.filter.makeIteratorOptions(bounds))
	})
	if err != nil {
		cursor.release()
		return s.engine.recordFailure(err)
	}
	s.cursor, s.values = cursor, makeScanValueReader(s.engine.options.MaxOpenFiles)
	return nil
}

func (s *pebbleSession) closeState() error {
	s.cursor.release()
	s.cursor = nil
	return cmp.Or(s.values.releaseFetchers(), s.iterator.Close())
}

func (s *pebbleSession) Close() error {
	if s.cursor == nil {
		return nil
	}
	return s.engine.classifyError(s.closeState())
}
