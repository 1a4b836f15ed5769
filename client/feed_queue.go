package client

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/puvela/twinkv/internal/net/feedreader"
)

const (
	// A page ends before the change that would exceed feedPageSize. Each write counts with feedWriteOverhead further bytes.
	feedPageSize      = 256 << 10
	feedWriteOverhead = 128
)

// feedQueue passes pages from the goroutine that polls a feed to the caller. It holds at most maxSize bytes, or one page.
type feedQueue struct {
	pages   chan feedPage
	memory  *semaphore.Weighted
	maxSize int
}

type feedPage struct {
	events       []FeedEvent
	reservedSize int64
}

func newFeedQueue(maxSize int) *feedQueue {
	return &feedQueue{make(chan feedPage, min(maxSize/feedPageSize, 1<<12)), semaphore.NewWeighted(int64(maxSize)), maxSize}
}

// fillQueue returns once reader fails or ctx ends.
func (q *feedQueue) fillQueue(ctx context.Context, reader *feedreader.Reader, wakeups <-chan struct{}, hasStateIDs bool) error {
	for {
		events, err := reader.Poll()
		for len(events) > 0 {
			converted, size := convertFeedPage(events, hasStateIDs)
			if err := q.addPage(ctx, feedPage{converted, int64(min(size, q.maxSize))}); err != nil {
				return err
			}
			events = events[len(converted):]
		}
		if err != nil {
			return err
		}
		select {
		case <-wakeups:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (q *feedQueue) addPage(ctx context.Context, page feedPage) error {
	if err := q.memory.Acquire(ctx, page.reservedSize); err != nil {
		return err
	}
	select {
	case q.pages <- page:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// takePage returns no events after FeedHeartbeatInterval, and false once the queue is closed and empty.
func (q *feedQueue) takePage() (events []FeedEvent, isOpen bool) {
	select {
	case page, isOpen := <-q.pages:
		q.memory.Release(page.reservedSize)
		return page.events, isOpen
	case <-time.After(FeedHeartbeatInterval):
		return nil, true
	}
}

// convertFeedPage converts at least the first of events.
func convertFeedPage(events []feedreader.Event, hasStateIDs bool) (page []FeedEvent, size int) {
	count := 0
	for ; count < len(events); count++ {
		nextSize := size
		if change := events[count].Change; change != nil {
			for index := range change.Writes {
				nextSize += len(change.Writes[index].Key) + len(change.Writes[index].Value) + feedWriteOverhead
			}
		}
		if nextSize > feedPageSize && count > 0 {
			break
		}
		size = nextSize
	}
	page = make([]FeedEvent, count)
	for index := range page {
		page[index] = convertFeedEvent(&events[index], hasStateIDs)
	}
	return page, size
}
