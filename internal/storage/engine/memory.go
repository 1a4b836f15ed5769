package engine

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/google/btree"
)

// mutation sets key to value, or deletes the keys from key up to end if end is not nil.
type mutation struct {
	key, value, end []byte
	// isDamaged is set by DamageValue.
	isDamaged bool
}

type memoryTree = btree.BTreeG[mutation]

func applyMutations(tree *memoryTree, mutations []mutation) {
	for _, change := range mutations {
		if change.end == nil {
			tree.ReplaceOrInsert(change)
			continue
		}
		var deleted []mutation
		tree.AscendRange(change, mutation{key: change.end}, func(item mutation) bool {
			deleted = append(deleted, item)
			return true
		})
		for _, item := range deleted {
			tree.Delete(item)
		}
	}
}

type memoryBatch struct {
	recordBatch
	commit func([]mutation) error
}

func (b *memoryBatch) Commit() error {
	defer b.resetBatch()
	for _, record := range b.records {
		record.PublishChange()
		b.addRecord(record)
	}
	mutations := make([]mutation, len(b.changes))
	for index := range mutations {
		c, converted := &b.changes[index], &mutations[index]
		converted.key = bytes.Clone(b.getKey(c))
		switch c.kind {
		case changeSet:
			converted.value = bytes.Clone(b.getValue(c))
		case changeDelete:
			converted.end = MakeSuccessor(converted.key)
		case changeDeleteRange:
			converted.end = bytes.Clone(b.getValue(c))
		}
	}
	return b.commit(mutations)
}

// MemoryEngine is a deterministic Engine for tests and simulation.
type MemoryEngine struct {
	mutex            sync.RWMutex
	current, flushed *memoryTree
	unflushed        [][]mutation
	fault            error
	// damage shares its Ranges with clones, so they are never changed in place.
	damage Damage
	// scrubbedCount of damage.Keys have been examined since the last crash.
	scrubbedCount int
	isScrubbing   bool
}

// NewMemoryEngine returns an empty engine.
func NewMemoryEngine() *MemoryEngine {
	return newMemoryEngine(btree.NewG(16, func(a, b mutation) bool { return bytes.Compare(a.key, b.key) < 0 }))
}

func newMemoryEngine(tree *memoryTree) *MemoryEngine {
	return &MemoryEngine{current: tree, flushed: tree.Clone()}
}

// Crash keeps the flushed state and a random prefix of the later batches, or none of them if random is
// nil. It removes the fault. A Store that was opened before the crash must not be used again.
func (e *MemoryEngine) Crash(random *rand.Rand) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if random != nil {
		for _, mutations := range e.unflushed[:random.IntN(len(e.unflushed)+1)] {
			applyMutations(e.flushed, mutations)
		}
	}
	e.current, e.unflushed, e.fault = e.flushed.Clone(), nil, nil
	e.scrubbedCount = 0
}

// Clone returns a flushed copy of the current state.
func (e *MemoryEngine) Clone() *MemoryEngine {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	clone := newMemoryEngine(e.current.Clone())
	clone.damage.Ranges = e.damage.Ranges
	return clone
}

// CloneFlushed returns a copy of the flushed state, in which the ranges of DamageRange are readable, so that
// a checker can examine them.
func (e *MemoryEngine) CloneFlushed() *MemoryEngine {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return newMemoryEngine(e.flushed.Clone())
}

// SetFault makes every later read, commit and flush fail with err. Nil removes the fault.
func (e *MemoryEngine) SetFault(err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.fault = err
}

// Get implements Reader.
func (e *MemoryEngine) Get(key, buffer []byte, maxSize int) ([]byte, bool, error) {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	item, found := e.current.Get(mutation{key: key})
	if item.isDamaged || slices.ContainsFunc(e.damage.Ranges, func(r KeyRange) bool { return r.Contains(key) }) {
		return buffer, false, errInjectedDamage
	}
	return append(buffer, item.value[:min(len(item.value), maxSize)]...), found, e.fault
}

// MarkPossibleKeys implements Engine.
func (e *MemoryEngine) MarkPossibleKeys(keys [][]byte, isPossible []bool) {
	for index, key := range keys {
		if _, found, err := e.Get(key, nil, 0); found || err != nil {
			isPossible[index] = true
		}
	}
}

// Scan implements Reader.
func (e *MemoryEngine) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	isDamaged := slices.ContainsFunc(e.damage.Ranges, KeyRange{start, end}.Overlaps)
	e.current.AscendRange(mutation{key: start}, mutation{key: end}, func(item mutation) bool {
		isDamaged = isDamaged || item.isDamaged
		return !isDamaged && visit(item.key, item.value)
	})
	if isDamaged {
		return errInjectedDamage
	}
	return e.fault
}

// NewWriteBatch implements Engine.
func (e *MemoryEngine) NewWriteBatch() WriteBatch { return &memoryBatch{commit: e.commit} }

func (e *MemoryEngine) commit(mutations []mutation) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.fault == nil {
		applyMutations(e.current, mutations)
		e.unflushed = append(e.unflushed, mutations)
	}
	return e.fault
}

// OpenView implements Engine.
func (e *MemoryEngine) OpenView() View { return e.Clone() }

// EstimateSize implements Engine.
func (e *MemoryEngine) EstimateSize(start, end []byte) (size int64, err error) {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	e.current.AscendRange(mutation{key: start}, mutation{key: end}, func(item mutation) bool {
		size += int64(len(item.key) + len(item.value))
		return true
	})
	return size, e.fault
}

// Flush implements Engine.
func (e *MemoryEngine) Flush() error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.fault == nil {
		e.flushed, e.unflushed = e.current.Clone(), nil
	}
	return e.fault
}

// Close implements Engine. The engine stays usable, so that a simulation can reopen it.
func (e *MemoryEngine) Close() error { return nil }
