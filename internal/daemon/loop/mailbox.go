package loop

import "sync"

// mailbox is a queue with many producers and one consumer, which takes all items at once.
type mailbox[T any] struct {
	// ready holds a token whenever items is not empty and the consumer has not been signaled.
	ready chan struct{}
	mutex sync.Mutex
	items []T
}

func newMailbox[T any]() *mailbox[T] { return &mailbox[T]{ready: make(chan struct{}, 1)} }

func (m *mailbox[T]) put(item T) {
	m.mutex.Lock()
	m.items = append(m.items, item)
	isFirst := len(m.items) == 1
	m.mutex.Unlock()
	if isFirst {
		select {
		case m.ready <- struct{}{}:
		default:
		}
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
