package stream

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/puvela/twinkv/internal/core/command"
)

const (
	// Of the maxAcceptedScanCount node scans, only maxRunningScanCount hold pages. The others wait.
	maxAcceptedScanCount = 256
	maxRunningScanCount  = 3
	// maxScanWait, or half of a scan's timeout if that is less, bounds the wait that is predicted for an accepted scan.
	maxScanWait = 2 * time.Second
	// scanHistoryCount is the number of scans over which their duration is smoothed.
	scanHistoryCount = 8
	// initialScanDuration is assumed before the first scan. It is that of 5,000 shards on a busy node.
	initialScanDuration = 100 * time.Millisecond
)

// scanID identifies a node scan by its connection and its tag.
type scanID struct {
	responder command.Responder
	tag       uint64
}

// scanQueue admits the node scans of a Server. It refuses a scan on arrival rather than start it too late to finish,
// because a page is lost, with the work of all other nodes, if one node fails it.
type scanQueue struct {
	running *semaphore.Weighted

	mutex sync.Mutex // Guards the fields below.
	// accepted has the waiting and the running scans.
	accepted     map[scanID]context.CancelFunc
	meanDuration time.Duration
}

func newScanQueue() *scanQueue {
	return &scanQueue{
		running: semaphore.NewWeighted(maxRunningScanCount), accepted: map[scanID]context.CancelFunc{},
		meanDuration: initialScanDuration,
	}
}

// admitScan reports whether the caller must call runScan.
func (q *scanQueue) admitScan(id scanID, timeout time.Duration, cancel context.CancelFunc) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	predictedWait := time.Duration(len(q.accepted)/maxRunningScanCount) * q.meanDuration
	if len(q.accepted) >= maxAcceptedScanCount || predictedWait > min(timeout/2, maxScanWait) || q.accepted[id] != nil {
		return false
	}
	q.accepted[id] = cancel
	return true
}

// runScan calls mergeShards in order of arrival, unless ctx ends first.
func (q *scanQueue) runScan(ctx context.Context, id scanID, mergeShards func(context.Context) *command.Response) *command.Response {
	response, duration := &command.Response{Code: command.CodeTimeout}, time.Duration(0)
	if q.running.Acquire(ctx, 1) == nil {
		start := time.Now()
		response = mergeShards(ctx)
		duration = time.Since(start)
		q.running.Release(1)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delete(q.accepted, id)
	if response.Code == command.CodeOK {
		q.meanDuration += (duration - q.meanDuration) / scanHistoryCount
	}
	return response
}

// cancelScan does nothing if the scan has ended.
func (q *scanQueue) cancelScan(id scanID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if cancel := q.accepted[id]; cancel != nil {
		cancel()
	}
}
