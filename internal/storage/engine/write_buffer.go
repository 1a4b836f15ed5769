package engine

import "sync"

// writeBuffer collects committed batches and moves them into Pebble together, in the background. An
// insertion into a memtable costs mostly cache misses, which insertions in key order share. The buffer also
// merges changes of the same key, and hides short write stalls (journal/applied-state.md).
//
// Each move is one batch, so Pebble always holds a prefix of the committed batches.
type writeBuffer struct {
	// moveSize starts a move. At maxBufferGrowth times as much, commit waits for it.
	moveSize int
	moves    sync.WaitGroup

	moveMutex sync.Mutex // Serializes moves, and guards target and scratch.
	target    *pebbleBatch
	scratch   []sortItem

	mutex          sync.RWMutex // Guards the fields below. During a move, nothing modifies moving.
	active, moving ChangeList
	isScheduled    bool
}

const maxBufferGrowth = 2

func (b *writeBuffer) commit(changes *ChangeList) error {
	b.mutex.Lock()
	changes.copyTo(&b.active)
	b.active.UpdateIndex()
	size := len(b.active.data)
	if size >= b.moveSize && !b.isScheduled {
		b.isScheduled = true
		b.moves.Go(func() { _ = b.moveChanges() }) // The engine remembers a failure.
	}
	b.mutex.Unlock()
	if size >= maxBufferGrowth*b.moveSize {
		return b.moveChanges()
	}
	return nil
}

// moveChanges returns once Pebble holds every batch that was committed before the call.
func (b *writeBuffer) moveChanges() error {
	b.moveMutex.Lock()
	defer b.moveMutex.Unlock()
	b.mutex.Lock()
	b.active, b.moving, b.isScheduled = b.moving, b.active, false
	b.mutex.Unlock()
	b.scratch = b.moving.copySortedTo(b.target, b.scratch)
	err := b.target.Commit()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.moving.Reset()
	return err
}

// get is Reader.Get for a key that the buffer changes.
func (b *writeBuffer) get(key, buffer []byte, maxSize int) (result []byte, found, isChanged bool) {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	value, found, isChanged := b.active.Find(key)
	if !isChanged {
		value, found, isChanged = b.moving.Find(key)
	}
	return append(buffer, value[:min(len(value), maxSize)]...), found, isChanged
}

// bufferedBatch is the WriteBatch of a pebbleEngine.
type bufferedBatch struct {
	ChangeList
	engine *pebbleEngine
}

func (b *bufferedBatch) Commit() error {
	defer b.Reset()
	if err := b.engine.getFailure(); err != nil {
		return err
	}
	return b.engine.buffer.commit(&b.ChangeList)
}
