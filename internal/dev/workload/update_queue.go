package workload

import (
	"sync"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/history"
)

// maxPendingUpdateCount bounds the updateQueue of a workload that creates records faster than it updates them.
const maxPendingUpdateCount = 1 << 22

// pendingUpdate is a record of KeysRecords whose creation was acknowledged at createdAt.
type pendingUpdate struct {
	key       history.KeyID
	version   base.Version
	createdAt time.Duration
}

// updateQueue holds the records that await their compare-and-swap, oldest first. It is safe for concurrent use.
type updateQueue struct {
	delay   time.Duration
	mutex   sync.Mutex
	updates []pendingUpdate
}

func (q *updateQueue) pushUpdate(update pendingUpdate) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.updates) < maxPendingUpdateCount {
		q.updates = append(q.updates, update)
	}
}

// popDueUpdate returns the oldest record if it was created at least q.delay before now. A nil queue is empty.
func (q *updateQueue) popDueUpdate(now time.Duration) (update pendingUpdate, found bool) {
	if q == nil {
		return pendingUpdate{}, false
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.updates) == 0 || now-q.updates[0].createdAt < q.delay {
		return pendingUpdate{}, false
	}
	update, q.updates = q.updates[0], q.updates[1:]
	return update, true
}
