package daemon

import (
	"sync"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/overload"
)

const (
	maxQueuedWriteCount = 1 << 16
	maxQueuedReadCount  = 1 << 15
	// maxReadsPerIteration bounds the time that reads add to one iteration of the loop. A write needs several.
	maxReadsPerIteration = 256
)

// requestQueue holds the requests that wait for the node's thread. Writes have their own limit, and precede reads.
//
// While the node sheds load, the queue refuses the excess on arrival, so that a refusal neither waits for that thread
// nor takes its time. A request that it has admitted stays until the node can accept it.
type requestQueue struct {
	mutex         sync.Mutex
	writes, reads []command.Request
	// The node accepts freeWriteCount and freeReadCount more requests. Only its thread changes them, and so reads
	// them without mutex.
	freeWriteCount, freeReadCount int
	// hasRefusedWrite and hasRefusedRead cover the time since the last setFreeCounts.
	hasRefusedWrite, hasRefusedRead bool
	// isScheduled is set from a result needsTake until the takeRequests that follows.
	isScheduled bool
}

func newRequestQueue() *requestQueue {
	return &requestQueue{freeWriteCount: overload.NoLimit, freeReadCount: overload.NoLimit}
}

// addRequests returns the requests that do not fit. If needsTake, the caller must schedule takeRequests.
func (q *requestQueue) addRequests(requests []command.Request) (refused []command.Request, needsTake bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for i := range requests {
		switch isRead := requests[i].Command == nil; {
		case isRead && len(q.reads) < min(q.freeReadCount, maxQueuedReadCount):
			q.reads = append(q.reads, requests[i])
		case isRead:
			refused, q.hasRefusedRead = append(refused, requests[i]), true
		case len(q.writes) < min(q.freeWriteCount, maxQueuedWriteCount):
			q.writes = append(q.writes, requests[i])
		default:
			refused, q.hasRefusedWrite = append(refused, requests[i]), true
		}
	}
	return refused, q.scheduleTakeLocked()
}

// setFreeCounts sets how many more requests the node accepts, or overload.NoLimit, and reports the refusals since the
// previous call with a limit. If needsTake, the caller must schedule takeRequests.
func (q *requestQueue) setFreeCounts(writeCount, readCount int) (hasRefusedWrite, hasRefusedRead, needsTake bool) {
	if min(writeCount, readCount, q.freeWriteCount, q.freeReadCount) == overload.NoLimit {
		return false, false, false
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	hasRefusedWrite, hasRefusedRead = q.hasRefusedWrite, q.hasRefusedRead
	q.freeWriteCount, q.freeReadCount = writeCount, readCount
	q.hasRefusedWrite, q.hasRefusedRead = false, false
	return hasRefusedWrite, hasRefusedRead, q.scheduleTakeLocked()
}

// takeRequests returns the requests of one iteration, and takes ownership of spare. setFreeCounts must precede the
// next call. If needsTake, the caller must schedule that call.
func (q *requestQueue) takeRequests(spare []command.Request) (requests []command.Request, needsTake bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	writeCount := min(len(q.writes), q.freeWriteCount)
	remainingWrites := append(spare[:0], q.writes[writeCount:]...)
	clear(q.writes[writeCount:])
	requests, q.writes = q.writes[:writeCount], remainingWrites

	readCount := min(len(q.reads), q.freeReadCount, maxReadsPerIteration)
	requests = append(requests, q.reads[:readCount]...)
	clear(q.reads[:readCount])
	if readCount == len(q.reads) {
		q.reads = q.reads[:0]
	} else {
		q.reads = q.reads[readCount:]
	}
	q.isScheduled = false
	return requests, q.scheduleTakeLocked()
}

// scheduleTakeLocked reports whether takeRequests would return a request, and is not scheduled yet.
func (q *requestQueue) scheduleTakeLocked() (needsTake bool) {
	isReady := min(len(q.writes), q.freeWriteCount) > 0 || min(len(q.reads), q.freeReadCount) > 0
	needsTake = isReady && !q.isScheduled
	q.isScheduled = q.isScheduled || isReady
	return needsTake
}
