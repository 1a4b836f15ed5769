package daemon

import (
	"sync"

	"github.com/puvela/twinkv/internal/core/command"
)

const (
	maxQueuedWriteCount = 1 << 16
	maxQueuedReadCount  = 1 << 15
	// maxReadsPerIteration bounds the time that reads add to one iteration of the loop. A write needs several.
	maxReadsPerIteration = 256
)

// requestQueue holds the requests that wait for the node's thread. Writes have their own limit, and precede reads.
type requestQueue struct {
	mutex         sync.Mutex
	writes, reads []command.Request
}

// addRequests returns the requests that do not fit. If wasEmpty, the caller must schedule takeRequests.
func (q *requestQueue) addRequests(requests []command.Request) (refused []command.Request, wasEmpty bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	wasEmpty = len(q.writes)+len(q.reads) == 0
	for i := range requests {
		switch isRead := requests[i].Command == nil; {
		case isRead && len(q.reads) < maxQueuedReadCount:
			q.reads = append(q.reads, requests[i])
		case !isRead && len(q.writes) < maxQueuedWriteCount:
			q.writes = append(q.writes, requests[i])
		default:
			refused = append(refused, requests[i])
		}
	}
	return refused, wasEmpty
}

// takeRequests returns the requests of one iteration, and takes ownership of spare. If hasMore, the caller must
// schedule it again.
func (q *requestQueue) takeRequests(spare []command.Request) (requests []command.Request, hasMore bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := min(len(q.reads), maxReadsPerIteration)
	requests, q.writes = q.writes, spare[:0]
	requests = append(requests, q.reads[:count]...)
	clear(q.reads[:count])
	if count == len(q.reads) {
		q.reads = q.reads[:0]
	} else {
		q.reads = q.reads[count:]
	}
	return requests, len(q.reads) > 0
}
