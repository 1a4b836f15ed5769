package daemon

import (
	"slices"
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
	// writeLimit is the maximum length of writes. Only the node's thread changes it, and so reads it without mutex.
	writeLimit int
	// hasRefusedWrite is set if writeLimit has refused a write since the last setWriteLimit.
	hasRefusedWrite bool
}

func newRequestQueue() *requestQueue { return &requestQueue{writeLimit: maxQueuedWriteCount} }

// setWriteLimit limits the queued writes to freeCount, so that a refusal neither waits for the node's thread nor takes
// its time. It returns the queued writes beyond that, and whether any write was refused since the previous call.
func (q *requestQueue) setWriteLimit(freeCount int) (refused []command.Request, hasRefused bool) {
	limit := min(freeCount, maxQueuedWriteCount)
	if limit == maxQueuedWriteCount && q.writeLimit == maxQueuedWriteCount {
		return nil, false
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.writes) > limit {
		refused = slices.Clone(q.writes[limit:])
		q.writes = slices.Delete(q.writes, limit, len(q.writes))
	}
	hasRefused = q.hasRefusedWrite || len(refused) > 0
	q.writeLimit, q.hasRefusedWrite = limit, false
	return refused, hasRefused
}

// addRequests returns the requests that do not fit. If isFirst, the caller must schedule takeRequests.
func (q *requestQueue) addRequests(requests []command.Request) (refused []command.Request, isFirst bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	wasEmpty := len(q.writes)+len(q.reads) == 0
	for i := range requests {
		switch isRead := requests[i].Command == nil; {
		case isRead && len(q.reads) < maxQueuedReadCount:
			q.reads = append(q.reads, requests[i])
		case !isRead && len(q.writes) < q.writeLimit:
			q.writes = append(q.writes, requests[i])
		default:
			refused = append(refused, requests[i])
			q.hasRefusedWrite = q.hasRefusedWrite || !isRead
		}
	}
	return refused, wasEmpty && len(refused) < len(requests)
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
