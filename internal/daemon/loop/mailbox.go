package loop

import (
	"context"
	"sync"
)

// mailbox is a queue with many producers and one consumer, which takes all items at once.
type mailbox[T any] struct {
	// ready holds a token whenever items is not empty and the consumer has not been signaled.
	ready chan struct{}
	// signal replaces ready, unless it is nil.
	signal *pollerSignal
	mutex  sync.Mutex
	items  []T
}

func newMailbox[T any]() *mailbox[T] { return &mailbox[T]{ready: make(chan struct{}, 1)} }

func (m *mailbox[T]) put(item T) {
	m.mutex.Lock()
	m.items = append(m.items, item)
	isFirst := len(m.items) == 1
	m.mutex.Unlock()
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

// takeAll returns the queued items and reuses spare, the result of the previous call, for later ones.
func (m *mailbox[T]) takeAll(spare []T) []T {
	clear(spare)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	items := m.items
	m.items = spare[:0]
	return items
}

func (m *mailbox[T]) isEmpty() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.items) == 0
}
