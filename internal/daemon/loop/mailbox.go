package loop

import (
	"context"
	"sync"
)

// queue has many producers and one consumer, which takes all items at once.
type queue[T any] struct {
	mutex sync.Mutex
	items []T
}

// mailbox is a queue whose consumer can wait for items.
type mailbox[T any] struct {
	queue[T]
	// ready holds a token whenever items is not empty and the consumer has not been signaled.
	ready chan struct{}
	// signal replaces ready, unless it is nil.
	signal *pollerSignal
}

func newMailbox[T any]() *mailbox[T] { return &mailbox[T]{ready: make(chan struct{}, 1)} }

func (m *mailbox[T]) put(item T) {
	isFirst := m.add(item)
	if isFirst && m.signal != nil {
		m.signal.wakeReceiver()
	} else if isFirst {
		select {
		case m.ready <- struct{}{}:
		default:
		}
	}
}

// waitForItems returns false once ctx has ended, which must also close m.signal.
func (m *mailbox[T]) waitForItems(ctx context.Context) bool {
	if m.signal != nil {
		return m.signal.waitUntil(func() bool { return !m.isEmpty() })
	}
	select {
	case <-m.ready:
		return true
	case <-ctx.Done():
		return false
	}
}

// add reports whether the queue was empty.
func (q *queue[T]) add(item T) (isFirst bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.items = append(q.items, item)
	return len(q.items) == 1
}

// takeAll returns the queued items and reuses spare, the result of the previous call, for later ones.
func (q *queue[T]) takeAll(spare []T) []T {
	clear(spare)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items := q.items
	q.items = spare[:0]
	return items
}

func (q *queue[T]) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.items) == 0
}
