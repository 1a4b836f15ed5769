package engine

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble/v2"
)

// ReadSession reads the current state exactly as its Engine does, for one goroutine and a short time. Its scans are
// cheaper if each range follows the previous one closely.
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

// pebbleSession keeps its iterator between scans, and with it the open tables and their current blocks.
type pebbleSession struct {
	Reader
	engine   *pebbleEngine
	iterator *pebble.Iterator
	// flushed was writeBuffer.flushed when iterator was opened. That pointer changes whenever changes leave the buffer
	// or bypass it. Until then, iterator and the buffer together have every change.
	flushed *segment
}

func (s *pebbleSession) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	if bytes.Compare(start, end) >= 0 {
		return nil
	}
	var err error
	previous := s.iterator
	cursor := s.engine.buffer.openCursor(latestSequence, KeyRange{start, end}, func() {
		if previous == nil || s.flushed != s.engine.buffer.flushed {
			s.flushed = s.engine.buffer.flushed
			s.iterator, err = s.engine.db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
		}
	})
	defer cursor.release()
	if previous != nil && previous != s.iterator {
		err = cmp.Or(err, previous.Close())
	}
	if err != nil {
		return s.engine.recordFailure(err)
	}
	s.iterator.SetBounds(start, end)
	values := makeScanValueReader(s.engine.options.MaxOpenFiles)
	err = cmp.Or(mergeKeys(cursor, s.iterator, values.readValue, visit), values.releaseFetchers())
	if err != nil {
		_, s.iterator = s.iterator.Close(), nil // A failed iterator would repeat err in later scans.
	}
	return s.engine.classifyError(err)
}

func (s *pebbleSession) Close() error {
	if s.iterator == nil {
		return nil
	}
	return s.engine.classifyError(s.iterator.Close())
}
