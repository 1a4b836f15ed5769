package engine

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
)

var errReplacedRange = fmt.Errorf("%w: an unreadable key range was replaced after the view was opened", ErrCorrupt)

// pebbleView reads the live tables and the buffer up to openedAt. Before Pebble receives a later change, the view
// takes a Pebble snapshot, so it never keeps a segment in memory.
//
// ReplaceRange removes keys even from an open snapshot, so each read checks afterwards whether its result may be
// incomplete.
type pebbleView struct {
	engine   *pebbleEngine
	openedAt sequence

	// mutex guards the fields below. A read holds it until it has fixed its state of the tables.
	mutex          sync.RWMutex
	state          storedState
	isClosed       bool
	replacedRanges []KeyRange
}

func (e *pebbleEngine) OpenView() View {
	view := &pebbleView{engine: e}
	e.buffer.markSequence(func(current sequence) {
		view.openedAt, view.state = current, storedState{e, e.db, current}
		e.views.Store(view, nil)
	})
	return view
}

// takeSnapshotAt is called when Pebble holds exactly the changes up to at, and is about to receive more.
func (v *pebbleView) takeSnapshotAt(at sequence) {
	if at != v.openedAt {
		return
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !v.isClosed {
		v.state = storedState{engine: v.engine, tables: v.engine.db.NewSnapshot()}
	}
}

func (v *pebbleView) addReplacedRange(replaced KeyRange) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.replacedRanges = append(v.replacedRanges, replaced)
}

func (v *pebbleView) checkRange(read KeyRange) error {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	if slices.ContainsFunc(v.replacedRanges, read.Overlaps) {
		return errReplacedRange
	}
	return nil
}

func (v *pebbleView) Get(key, buffer []byte, maxSize int) ([]byte, bool, error) {
	v.mutex.RLock()
	value, found, err := v.state.getValue(key, buffer, maxSize)
	v.mutex.RUnlock()
	return value, found, cmp.Or(err, v.checkRange(KeyRange{key, MakeSuccessor(key)}))
}

func (v *pebbleView) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	v.mutex.RLock()
	runScan := v.state.prepareScan(KeyRange{start, end})
	v.mutex.RUnlock()
	return cmp.Or(runScan(visit), v.checkRange(KeyRange{start, end}))
}

func (v *pebbleView) Close() error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	hasSnapshot := !v.isClosed && v.state.tables != v.engine.db
	v.isClosed = true
	v.engine.views.Delete(v)
	if !hasSnapshot {
		return nil
	}
	return v.state.tables.Close()
}
