package workload

import (
	"sync/atomic"
)

// A large window admits operations in groups, because waking a generator for each answer costs more than the operation.
const (
	maxGroupSize  = 64
	minGroupCount = 64
)

// window limits the operations in flight of one generator. A nil window has no limit.
type window struct {
	// groups has one element for every groupSize operations in flight.
	groups    chan struct{}
	groupSize uint64
	// startedCount belongs to the generator.
	startedCount  uint64
	finishedCount atomic.Uint64
}

func newWindow(concurrency int) *window {
	groupSize := min(max(concurrency/minGroupCount, 1), maxGroupSize)
	return &window{groups: make(chan struct{}, concurrency/groupSize), groupSize: uint64(groupSize)}
}

// admitOperation waits until the generator may start another operation.
func (w *window) admitOperation() {
	if w == nil {
		return
	}
	if w.startedCount%w.groupSize == 0 {
		w.groups <- struct{}{}
	}
	w.startedCount++
}

// finishOperation is safe on any goroutine.
func (w *window) finishOperation() {
	if w != nil && w.finishedCount.Add(1)%w.groupSize == 0 {
		<-w.groups
	}
}
