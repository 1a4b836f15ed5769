// Package keylimit bounds the concurrent work for each key, such as the handshakes of one process with one server.
package keylimit

import (
	"container/list"
	"context"
	"sync"
)

// Limiter is safe for concurrent use, and holds no memory for an idle key.
//
// The newest waiter goes first. If waiters time out and try again, the oldest one is about to time out, and its work
// would be wasted.
type Limiter[K comparable] struct {
	maxRunningCount int

	mutex  sync.Mutex // Guards queues and their contents.
	queues map[K]*queue
}

type queue struct {
	runningCount int
	// waiters has a chan struct{} for each waiter. Closing that hands over a slot.
	waiters list.List
}

// New returns a Limiter that runs up to maxRunningCount functions for each key.
func New[K comparable](maxRunningCount int) *Limiter[K] {
	return &Limiter[K]{maxRunningCount: maxRunningCount, queues: map[K]*queue{}}
}

// RunInSlot calls work once key has a free slot. If ctx ends first, it returns the error of ctx.
func (l *Limiter[K]) RunInSlot(ctx context.Context, key K, work func() error) error {
	waiter := l.requestSlot(key)
	defer l.leaveQueue(key, waiter)
	if waiter != nil {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-waiter.Value.(chan struct{}):
		}
	}
	return work()
}

// requestSlot returns nil if a slot was free.
func (l *Limiter[K]) requestSlot(key K) (waiter *list.Element) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	q := l.queues[key]
	if q == nil {
		q = &queue{}
		l.queues[key] = q
	}
	if q.runningCount < l.maxRunningCount {
		q.runningCount++
		return nil
	}
	return q.waiters.PushBack(make(chan struct{}))
}

// leaveQueue removes waiter, or releases the slot that it has received.
func (l *Limiter[K]) leaveQueue(key K, waiter *list.Element) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	q := l.queues[key]
	if waiter != nil {
		select {
		case <-waiter.Value.(chan struct{}):
		default:
			q.waiters.Remove(waiter)
			return
		}
	}
	if newest := q.waiters.Back(); newest != nil {
		close(q.waiters.Remove(newest).(chan struct{}))
	} else if q.runningCount--; q.runningCount == 0 {
		delete(l.queues, key)
	}
}
