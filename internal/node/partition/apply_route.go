package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
)

// Each apply worker has two queues. The first has the shards that the node leads, so their writes wait for no entries of
// followers, no catch-up and no third voter. A shard changes its queue only while it has no unfinished operation, which
// keeps its operations in order without a barrier.

// From firstGroupedShard on, shardGroupSize adjacent shards share a worker, because their keys share the blocks
// of new tables. Grouping the lower ones would give a small cluster too few workers.
const (
	firstGroupedShard = 1024
	shardGroupSize    = 64
)

// applyRoute selects one of the two queues of a shard's worker.
type applyRoute struct {
	// lastTaskNumber is the applyTask.number of the last task that may have an operation of the shard.
	lastTaskNumber uint64
	// isLed is set while the node leads the shard, and usesLeaderQueue while that task is in the first queue.
	isLed, usesLeaderQueue bool
}

// setLed follows the start and the end of a leadership.
func (r *replica) setLed(isLed bool) {
	base.GetGrownElement(&r.partition.applyRoutes, int(r.shard)).isLed = isLed
}

// getApplyQueue returns the queue for the next operation of shard. It is valid until the partition's next input.
func (p *Partition) getApplyQueue(shard base.ShardID) *applyQueue {
	if slices.Contains(p.isolation.shards, shard) {
		return p.getIsolationQueue()
	}
	route := base.GetGrownElement(&p.applyRoutes, int(shard))
	q := p.getWorkerQueue(shard, route.usesLeaderQueue)
	if route.usesLeaderQueue != route.isLed && q.hasFinished(route.lastTaskNumber) {
		route.usesLeaderQueue = route.isLed
		q = p.getWorkerQueue(shard, route.usesLeaderQueue)
	}
	route.lastTaskNumber = q.next.number
	return q
}

func (p *Partition) getWorkerQueue(shard base.ShardID, isLeaderQueue bool) *applyQueue {
	if shard >= firstGroupedShard {
		shard /= shardGroupSize
	}
	index := 2 * (int(shard) % p.options.ApplyQueueCount)
	if !isLeaderQueue {
		index++
	}
	return p.applyQueues[index]
}

// hasFinished reports whether no operation of the task with taskNumber is unfinished.
func (q *applyQueue) hasFinished(taskNumber uint64) bool {
	isRunning := q.submittedAt != 0 && q.running.number <= taskNumber
	return !isRunning && (taskNumber < q.next.number || len(q.next.operations) == 0)
}
