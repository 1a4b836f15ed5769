package engine

import (
	"bytes"
	"slices"
	"sync"
)

// NewOverlayEngine returns an Engine that reads lower and keeps every change in memory. With a read-only
// lower engine, it replays a stopped node's log without changing its files. Close closes lower.
func NewOverlayEngine(lower Engine) Engine {
	return &overlayEngine{Engine: lower, upper: NewMemoryEngine(), deleted: NewMemoryEngine()}
}

type overlayEngine struct {
	Engine // the lower engine, which never changes

	mutex sync.RWMutex
	upper *MemoryEngine
	// deleted maps the end of each deleted range of the lower engine to its start. The ranges are disjoint.
	deleted *MemoryEngine
}

// findDeletedRange returns the first deleted range that ends after key.
func (e *overlayEngine) findDeletedRange(key []byte) (start, end []byte) {
	e.deleted.current.AscendGreaterOrEqual(mutation{key: MakeSuccessor(key)}, func(item mutation) bool {
		start, end = item.value, item.key
		return false
	})
	return start, end
}

func (e *overlayEngine) isDeleted(key []byte) bool {
	start, end := e.findDeletedRange(key)
	return end != nil && bytes.Compare(start, key) <= 0
}

func (e *overlayEngine) Get(key, buffer []byte, maxSize int) ([]byte, bool, error) {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	if value, found, err := e.upper.Get(key, buffer, maxSize); found || e.isDeleted(key) {
		return value, found, err
	}
	return e.Engine.Get(key, buffer, maxSize)
}

func (e *overlayEngine) MarkPossibleKeys(keys [][]byte, isPossible []bool) {
	e.upper.MarkPossibleKeys(keys, isPossible)
	e.Engine.MarkPossibleKeys(keys, isPossible)
}

func (e *overlayEngine) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	proceed := true
	visitUpper := func(limit []byte) {
		e.upper.current.AscendRange(mutation{key: start}, mutation{key: limit}, func(item mutation) bool {
			proceed = visit(item.key, item.value)
			return proceed
		})
	}
	err := e.Engine.Scan(start, end, func(key, value []byte) bool {
		limit := MakeSuccessor(key)
		visitUpper(limit)
		start = limit
		if proceed && !e.upper.current.Has(mutation{key: key}) && !e.isDeleted(key) {
			proceed = visit(key, value)
		}
		return proceed
	})
	if proceed && err == nil {
		visitUpper(end)
	}
	return err
}

func (e *overlayEngine) NewWriteBatch() WriteBatch { return &memoryBatch{commit: e.commit} }

func (e *overlayEngine) commit(mutations []mutation) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	applyMutations(e.upper.current, mutations)
	for _, change := range mutations {
		if change.end != nil {
			e.addDeletedRange(change.key, change.end)
		}
	}
	return nil
}

func (e *overlayEngine) addDeletedRange(start, end []byte) {
	for {
		otherStart, otherEnd := e.findDeletedRange(start)
		if otherEnd == nil || bytes.Compare(otherStart, end) > 0 {
			e.deleted.current.ReplaceOrInsert(mutation{key: end, value: start})
			return
		}
		e.deleted.current.Delete(mutation{key: otherEnd})
		start = slices.MinFunc([][]byte{start, otherStart}, bytes.Compare)
		end = slices.MaxFunc([][]byte{end, otherEnd}, bytes.Compare)
	}
}

func (e *overlayEngine) OpenView() View {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return overlayView{&overlayEngine{Engine: e.Engine, upper: e.upper.Clone(), deleted: e.deleted.Clone()}}
}

func (e *overlayEngine) Flush() error { return nil }

type overlayView struct{ Reader }

func (overlayView) Close() error { return nil }
