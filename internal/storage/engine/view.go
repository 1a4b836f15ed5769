package engine

import (
	"sync"
	"sync/atomic"

	"github.com/puvela/twinkv/internal/core/base"
)

// shardView implements Engine.OpenView. It may outlive many segments of the write buffer. Once one of its own is
// flushed, it keeps only a copy of its shard's changes, so that open views do not multiply the buffer's memory.
type shardView struct {
	shard base.ShardID
	// sequence orders the views by the time at which they were opened.
	sequence               uint64
	isRevocable, isRevoked atomic.Bool

	mutex sync.Mutex
	// state has no version once the view is closed.
	state state
	// buffers are those of the last scan, or nil. An image is read in many scans, each of which continues in the same files.
	buffers atomic.Pointer[readBuffers]
	// lookups has, for each Kind, the blocks of the last calls of GetRecord, or is nil. A shard has few blocks in a recent run.
	lookups atomic.Pointer[[]sortedLookup]
}

func (d *database) OpenView(shard base.ShardID) ShardView {
	view := &shardView{shard: shard, sequence: d.lastViewSequence.Add(1)}
	view.mutex.Lock()
	defer view.mutex.Unlock()
	d.views.Store(view, nil)
	view.state = d.captureState(true)
	return view
}

// detachViews makes the open views independent of a segment that has been flushed.
func (d *database) detachViews(flushed *segment) {
	for view := range d.views.Range {
		view.(*shardView).detachSegment(flushed)
	}
}

func (v *shardView) detachSegment(flushed *segment) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for index, l := range v.state.layers {
		if l.segment != flushed {
			continue
		}
		own := &segment{}
		for changeIndex := range l.changeCount {
			c := &flushed.changes[changeIndex]
			if !flushed.mayAffectShard(c, v.shard) {
				continue
			}
			own.appendChanges(&flushed.changeLog, flushed.changes[changeIndex:changeIndex+1])
			if record := flushed.getRecord(c); !c.isRangeDeletion && record.isBufferedList() {
				own.lists = own.lists.addList(record.getListID(), l.lists[record.getListID()])
			}
		}
		v.replaceBuffers(nil) // Their iterator refers to the segment.
		own.updateIndex()
		own.readerCount.Store(1)
		flushed.readerCount.Add(-1)
		v.state.layers[index] = layer{own, len(own.changes), own.lists}
	}
}

// mayAffectShard reports whether c starts in shard, or deletes a range that ends in another shard than it starts in.
func (l *changeLog) mayAffectShard(c *change, shard base.ShardID) bool {
	const shardShift = 8 * (8 - ShardPrefixSize)
	return uint32(c.prefix>>shardShift) == uint32(shard) ||
		c.isRangeDeletion && c.prefix>>shardShift != computePrefix(l.getRecord(c))>>shardShift
}

// cloneState lets a read proceed without the mutex, which a flush needs.
func (v *shardView) cloneState() (state, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.isRevoked.Load() {
		return state{}, ErrViewRevoked
	}
	return v.state.cloneState(), nil
}

func (v *shardView) Get(key, buffer []byte) ([]byte, bool, error) {
	s, err := v.cloneState()
	if err != nil {
		return nil, false, err
	}
	defer s.releaseState()
	return s.Get(key, buffer)
}

func (v *shardView) GetRecord(key, buffer []byte) (Record, error) {
	s, err := v.cloneState()
	if err != nil {
		return nil, err
	}
	defer s.releaseState()
	if s.database.base != nil {
		return s.GetRecord(key, buffer)
	}
	if record, isChanged := s.findBufferedRecord(key); isChanged {
		return append(buffer[:0], record...), nil
	}
	lookups, kindIndex := v.lookups.Swap(nil), s.database.getKindIndex(key)
	if lookups == nil {
		lookups = new(make([]sortedLookup, len(s.version.trees)))
	}
	defer v.lookups.Store(lookups)
	record, err := s.version.trees[kindIndex].runs.searchRuns((*lookups)[kindIndex].getReader, key)
	return append(buffer[:0], record...), err
}

func (v *shardView) ScanRecords(start, end []byte, visit func(Cursor) bool) error {
	s, err := v.cloneState()
	if err != nil {
		return err
	}
	defer s.releaseState()
	buffers := v.buffers.Swap(nil)
	if buffers == nil {
		buffers = takeReadBuffers()
	}
	defer v.replaceBuffers(buffers)
	if !v.isRevocable.Load() {
		return s.scanWithBuffers(buffers, KeyRange{start, end}, visit)
	}
	isInterrupted := false
	err = s.scanWithBuffers(buffers, KeyRange{start, end}, func(cursor Cursor) bool {
		isInterrupted = v.isRevoked.Load()
		return !isInterrupted && visit(cursor)
	})
	if isInterrupted {
		return ErrViewRevoked
	}
	return err
}

func (v *shardView) replaceBuffers(next *readBuffers) {
	if previous := v.buffers.Swap(next); previous != nil {
		previous.returnBuffers()
	}
}

func (v *shardView) Close() error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.state.version != nil {
		v.replaceBuffers(nil)
		v.lookups.Store(nil)
		v.state.database.views.Delete(v)
		v.state.releaseState()
		v.state = state{}
	}
	return nil
}

// readSession implements Engine.OpenReadSession. Its scans share the blocks that they have loaded.
type readSession struct {
	state
	buffers *readBuffers
}

func (d *database) OpenReadSession(mayWait WaitPolicy) View {
	buffers := takeReadBuffers()
	buffers.mayWait = mayWait
	return &readSession{d.captureState(false), buffers}
}

// Get also finds the values of the last flush in memory, so it may see later batches than the session's scans.
func (s *readSession) Get(key, buffer []byte) ([]byte, bool, error) {
	return hookedReader{database: s.database, mayWait: s.buffers.mayWait}.Get(key, buffer)
}

func (s *readSession) ScanRecords(start, end []byte, visit func(Cursor) bool) error {
	return s.scanWithBuffers(s.buffers, KeyRange{start, end}, visit)
}

func (s *readSession) Close() error {
	s.buffers.returnBuffers()
	s.releaseState()
	return nil
}
