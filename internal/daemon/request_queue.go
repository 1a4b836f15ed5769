package daemon

import (
	"sync"
	"time"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/overload"
)

const (
	// maxQueuedWriteCount and maxQueuedSize, in bytes, hold the excess of the time in which a node recognizes overload.
	maxQueuedWriteCount = 1 << 18
	maxQueuedSize       = 256 << 20
	maxQueuedReadCount  = 1 << 15
	// maxReadsPerIteration bounds the time that reads add to one iteration of the loop. A write needs several.
	// An iteration with many writes is long anyway, and takes a read for four writes, so that overload does not starve them.
	maxReadsPerIteration = 256
	// maxIdleCapacity is the number of requests for which an empty requestFIFO keeps memory.
	maxIdleCapacity = 1 << 16
)

// requestQueue holds the requests that wait for the node's thread. Writes have their own limit, and precede reads.
//
// While the node sheds load, the queue refuses the excess on arrival, so that a refusal neither waits for that thread
// nor takes its time. A request that it has admitted stays until the node can start it, or takeExpiredWrites removes it.
type requestQueue struct {
	mutex         sync.Mutex
	writes, reads requestFIFO
	// isScheduled is set from a result needsTake until the takeRequests that follows.
	isScheduled bool
}

func newRequestQueue() *requestQueue {
	return &requestQueue{
		writes: requestFIFO{maxCount: maxQueuedWriteCount, allowance: overload.Unlimited},
		reads:  requestFIFO{maxCount: maxQueuedReadCount, allowance: overload.Unlimited},
	}
}

// addRequests returns the requests that do not fit. If needsTake, the caller must schedule takeRequests.
func (q *requestQueue) addRequests(requests []command.Request) (refused []*command.Request, needsTake bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for i := range requests {
		fifo := &q.writes
		if requests[i].Command == nil {
			fifo = &q.reads
		}
		if !fifo.tryAdd(&requests[i]) {
			refused = append(refused, &requests[i])
		}
	}
	return refused, q.scheduleTakeLocked()
}

// setAllowances returns the state of the queue, with the refusals since the previous call. If needsTake, the caller must
// schedule takeRequests.
func (q *requestQueue) setAllowances(writes, reads overload.Allowance) (writeBacklog, readBacklog overload.Backlog, needsTake bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.writes.setAllowance(writes), q.reads.setAllowance(reads), q.scheduleTakeLocked()
}

// takeRequests returns the requests of one iteration, and takes ownership of spare. setAllowances must precede the
// next call. If needsTake, the caller must schedule that call.
func (q *requestQueue) takeRequests(spare []command.Request) (requests []command.Request, needsTake bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	requests = q.writes.moveFront(spare[:0], q.writes.countStartable())
	requests = q.reads.moveFront(requests, min(q.reads.countStartable(), max(maxReadsPerIteration, len(requests)/4)))
	q.isScheduled = false
	return requests, q.scheduleTakeLocked()
}

// takeExpiredWrites removes the writes that have waited for timeout. It must be called once per timing.TickInterval or more.
func (q *requestQueue) takeExpiredWrites(now env.Instant, timeout time.Duration) []command.Request {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.writes.takeExpired(now, timeout)
}

// scheduleTakeLocked reports whether takeRequests would return a request, and is not scheduled yet.
func (q *requestQueue) scheduleTakeLocked() (needsTake bool) {
	isReady := q.writes.canStartRequest() || q.reads.canStartRequest()
	needsTake = isReady && !q.isScheduled
	q.isScheduled = q.isScheduled || isReady
	return needsTake
}

// requestFIFO holds the requests of one kind. It allocates nothing at a constant length.
type requestFIFO struct {
	// requests[head:] are waiting, and their commands have size bytes.
	requests   []command.Request
	head, size int
	maxCount   int
	allowance  overload.Allowance
	// hasRefused covers the time since the last setAllowance.
	hasRefused bool
	// removedCount is the number of requests that have ever left. samples are at least timing.TickInterval apart.
	removedCount int
	samples      []arrivalSample
}

// arrivalSample has the number of requests that had ever entered a requestFIFO at sampledAt.
type arrivalSample struct {
	addedCount int
	sampledAt  env.Instant
}

func (f *requestFIFO) takeExpired(now env.Instant, timeout time.Duration) (expired []command.Request) {
	if len(f.samples) == 0 || now.Sub(f.samples[len(f.samples)-1].sampledAt) >= timing.TickInterval {
		f.samples = append(f.samples, arrivalSample{f.removedCount + f.countWaiting(), now})
	}
	for ; len(f.samples) > 1 && now.Sub(f.samples[0].sampledAt) >= timeout; f.samples = f.samples[1:] {
		if count := f.samples[0].addedCount - f.removedCount; count > 0 {
			expired, f.hasRefused = f.moveFront(expired, count), true
		}
	}
	return expired
}

func (f *requestFIFO) countWaiting() int { return len(f.requests) - f.head }

func (f *requestFIFO) countStartable() (count int) {
	maxCount := min(f.countWaiting(), f.allowance.StartCount)
	if f.size < f.allowance.StartSize {
		return maxCount
	}
	for size := 0; count < maxCount && size < f.allowance.StartSize; count++ {
		size += len(f.requests[f.head+count].Command)
	}
	return count
}

func (f *requestFIFO) canStartRequest() bool {
	return min(f.countWaiting(), f.allowance.StartCount, f.allowance.StartSize) > 0
}

func (f *requestFIFO) tryAdd(request *command.Request) bool {
	if f.countWaiting() >= min(f.allowance.QueueCount, f.maxCount) || f.size >= min(f.allowance.QueueSize, maxQueuedSize) {
		f.hasRefused = true
		return false
	}
	f.requests, f.size = append(f.requests, *request), f.size+len(request.Command)
	return true
}

func (f *requestFIFO) setAllowance(allowance overload.Allowance) overload.Backlog {
	backlog := overload.Backlog{WaitingCount: f.countWaiting(), HasRefused: f.hasRefused}
	f.allowance, f.hasRefused = allowance, false
	return backlog
}

// moveFront appends the first count requests to destination, and removes them.
func (f *requestFIFO) moveFront(destination []command.Request, count int) []command.Request {
	front := f.requests[f.head : f.head+count]
	for i := range front {
		f.size -= len(front[i].Command)
	}
	destination = append(destination, front...)
	clear(front)
	f.head, f.removedCount = f.head+count, f.removedCount+count
	if waiting := f.requests[f.head:]; len(waiting) <= f.head {
		f.requests, f.head = append(f.requests[:0], waiting...), 0
		clear(waiting)
	}
	if len(f.requests) == 0 && cap(f.requests) > maxIdleCapacity {
		f.requests = nil
	}
	return destination
}
