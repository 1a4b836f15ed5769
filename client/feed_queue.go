package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/puvela/twinkv/internal/core/membudget"
	"github.com/puvela/twinkv/internal/net/feedreader"
)

const (
	// A page ends before the change that would exceed feedPageSize. Each write and each event count with further bytes.
	feedPageSize      = 256 << 10
	feedWriteOverhead = 128
	feedEventOverhead = 256
	// A consumer is slow if the queue waits for slowConsumerWait before it has accepted speedSampleSize bytes.
	slowConsumerWait = time.Second
	speedSampleSize  = 8 << 20
)

// feedQueue passes pages from the goroutine that polls a feed to the caller. It holds half of the reader's buffer size, or one page.
type feedQueue struct {
	pages chan feedPage
	// memory is charged for a page from its poll until the caller takes the next one.
	memory *membudget.Share
	// size is that of pages. takenSignals reports that it has fallen.
	size         atomic.Int64
	takenSignals chan struct{}
	takenSize    int
	// sampleSize bytes have been added, after waits of sampleWait in total, since the last report of the consumer's speed.
	sampleSize int
	sampleWait time.Duration
}

// feedProducer is the part of a feedreader.Reader that the queue uses while it waits for the caller.
type feedProducer interface {
	GetBufferSize() int
	ReportConsumerSpeed(isSlow bool)
}

type feedPage struct {
	events []FeedEvent
	size   int
}

func newFeedQueue(bufferSize int, memory *membudget.Share) *feedQueue {
	return &feedQueue{pages: make(chan feedPage, min(bufferSize/feedPageSize, 1<<12)), memory: memory, takenSignals: make(chan struct{}, 1)}
}

// fillQueue returns once reader fails or ctx ends.
func (q *feedQueue) fillQueue(ctx context.Context, reader *feedreader.Reader, wakeups <-chan struct{}, hasStateIDs bool) error {
	for {
		events, err := reader.Poll()
		var pages []feedPage
		for len(events) > 0 {
			converted, size := convertFeedPage(events, hasStateIDs)
			pages, events = append(pages, feedPage{converted, size}), events[len(converted):]
			q.memory.Add(size)
		}
		for index := range pages {
			if err := q.addPage(ctx, pages[index], reader); err != nil {
				return err
			}
			pages[index] = feedPage{}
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

func (q *feedQueue) addPage(ctx context.Context, page feedPage, reader feedProducer) error {
	for size := q.size.Load(); size > 0 && (int(size)+page.size > reader.GetBufferSize()/2 || len(q.pages) == cap(q.pages)); size = q.size.Load() {
		startedAt := time.Now()
		select {
		case <-q.takenSignals:
		case <-time.After(slowConsumerWait - q.sampleWait):
		case <-ctx.Done():
			return ctx.Err()
		}
		q.sampleSpeed(reader, 0, time.Since(startedAt))
	}
	q.size.Add(int64(page.size))
	select {
	case q.pages <- page:
		q.sampleSpeed(reader, page.size, 0)
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (q *feedQueue) sampleSpeed(reader feedProducer, addedSize int, wait time.Duration) {
	q.sampleSize, q.sampleWait = q.sampleSize+addedSize, q.sampleWait+wait
	if isSlow := q.sampleWait >= slowConsumerWait; isSlow || q.sampleSize >= speedSampleSize {
		q.sampleSize, q.sampleWait = 0, 0
		reader.ReportConsumerSpeed(isSlow)
	}
}

// takePage returns no events after FeedHeartbeatInterval, and false once the queue is closed and empty.
func (q *feedQueue) takePage() (events []FeedEvent, isOpen bool) {
	q.memory.Add(-q.takenSize)
	q.takenSize = 0
	select {
	case page, isOpen := <-q.pages:
		q.takenSize = page.size
		q.size.Add(-int64(page.size))
		sendSignal(q.takenSignals)
		return page.events, isOpen
	case <-time.After(FeedHeartbeatInterval):
		return nil, true
	}
}

// convertFeedPage converts at least the first of events.
func convertFeedPage(events []feedreader.Event, hasStateIDs bool) (page []FeedEvent, size int) {
	count := 0
	for ; count < len(events); count++ {
		nextSize := size + feedEventOverhead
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
