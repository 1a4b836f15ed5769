package partition

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/node/maintenance"
	"github.com/puvela/twinkv/internal/protocol/overload"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
)

const (
	// maxAcceptedReadCount holds three of the largest batches. Unlike writes, reads do not wait for a mode switch.
	maxAcceptedReadCount = 1 << 15
	// maxSuspendedReadCount bounds the further reads that wait for intents. It refuses only those that would wait too.
	maxSuspendedReadCount = 1 << 17
	// A task ends after maxTaskReadCount reads or maxTaskReadSize bytes. Its answers are sent on the partition's
	// thread, where writes wait for them.
	maxTaskReadCount = 128
	maxTaskReadSize  = 256 << 10
	// maxBacklogTaskReadCount applies while many gets wait. The size limit of such a task grows in proportion.
	maxBacklogTaskReadCount = 8 * maxTaskReadCount
	// maxInlineGetCount is the number of gets in a tick that is not worth waking workers. At higher rates, confirmations
	// would wait behind the lookups.
	maxInlineGetCount = 32
	// maxNonBlockingPassCount covers the reads of a get: a block of keys, a block of value offsets, and the value.
	maxNonBlockingPassCount = 3
	// minFrequentGetCount is the number of gets in a tick at 10,000 per second.
	minFrequentGetCount = 500
	// largePageSize is the size from which the cost of a read depends on its data.
	largePageSize = 64 << 10
	// While the partition serves writes, a task with large pages is followed by a pause of 7 times its duration, up to lazyDelay.
	costlyReadRate         = maintenance.ProcessorRate / 7
	maxChargedReadDuration = lazyDelay / 7
	// minParallelShardCount is the number of shards with a waiting costly read from which more than one worker starts.
	minParallelShardCount = 32
	// loadedScanWorkerCount leaves processors to the writes, while the partition serves any.
	loadedScanWorkerCount = 2
)

// readQueue runs the lookups of reads on workers of their own, so that no write waits for one. Costly reads, which are
// scans and gets of large values, have separate workers, so that other gets do not wait for them either.
type readQueue struct {
	gets     []*pendingRead
	getTasks [env.GetQueueCount]readTask
	// getsTakenAt is when a worker last took some of gets.
	getsTakenAt env.Instant
	// recentGetCount is the number of gets in the last timing.TickInterval before minOverdueAge.
	recentGetCount int
	// keptRecentCount is the number of Partition.recentReads from before the last tick.
	keptRecentCount int
	// getLoad sheds reads independently of writes.
	getLoad overload.Limiter

	// costlyShards have leadership.costlyReads, and take turns.
	costlyShards []*leadership
	costlyTasks  [env.ScanQueueCount]readTask
	costlyPacer  *maintenance.Pacer
	// costlyLoad has only hard limits: a backlog of costly reads delays only those of its shard.
	costlyLoad overload.Limiter
	// isStalled is set if a task had waited for the disk for timing.ApplyTimeout at the last tick.
	isStalled bool
	// suspendedLoad only counts the reads that wait for intents, which are no load.
	suspendedLoad overload.Limiter
}

// readTask is the env.Task of one read worker.
type readTask struct {
	partition *Partition
	reads     []*pendingRead
	// isCostly is set if reads came from readQueue.costlyShards.
	isCostly bool
	// submittedAt is zero while the worker is idle.
	submittedAt env.Instant
	// progressAt starts timing.ApplyTimeout. It advances when the worker has set hasProgressed, which follows each query.
	progressAt    env.Instant
	hasProgressed atomic.Bool
	// size is that of the pages that Run has read.
	size int
	// mayWait says whether the current query of Run may wait for the disk.
	mayWait bool
	err     error
}

// isCostly predicts the cost of a get from the previous one of its shard and connection.
func (read *pendingRead) isCostly() bool {
	return read.query.Kind != command.QueryGet || read.Responder == read.leadership.largeValueReader
}

func (read *pendingRead) recordCost() {
	switch l := read.leadership; {
	case read.query.Kind != command.QueryGet || read.hasEnded():
	case read.pageSize >= largePageSize:
		l.largeValueReader = read.Responder
	case l.largeValueReader == read.Responder:
		l.largeValueReader = nil
	}
}

func (q *readQueue) shouldRefuse(now env.Instant) bool {
	isFull := max(q.getLoad.GetAcceptedCount(), q.costlyLoad.GetAcceptedCount()) >= maxAcceptedReadCount
	return isFull || q.getLoad.ShouldRefuse(now) || q.costlyLoad.ShouldRefuse(now)
}

// HasFrequentGets reports whether the last tick had at least minFrequentGetCount gets.
func (p *Partition) HasFrequentGets() bool { return p.reads.recentGetCount >= minFrequentGetCount }

func (q *readQueue) isIdle() bool {
	isRunning := func(t *readTask) bool { return t.submittedAt != 0 }
	return !slices.ContainsFunc(q.listTasks(), isRunning)
}

func (q *readQueue) listTasks() []*readTask {
	tasks := make([]*readTask, 0, env.ScanQueueCount+env.GetQueueCount)
	for _, group := range [...][]readTask{q.costlyTasks[:], q.getTasks[:]} {
		for i := range group {
			tasks = append(tasks, &group[i])
		}
	}
	return tasks
}

func (q *readQueue) addRead(read *pendingRead) {
	if !read.isCostly() {
		q.gets = append(q.gets, read)
		return
	}
	l := read.leadership
	if len(l.costlyReads) == 0 {
		q.costlyShards = append(q.costlyShards, l)
	}
	l.costlyReads = append(l.costlyReads, read)
	read.setLimiter(&q.costlyLoad, 0)
}

// submitReadTasks starts the idle workers that have work, and returns when the next one may start.
func (p *Partition) submitReadTasks() env.Instant {
	q := &p.reads
	if p.repair.NeedsIdleWorkers() {
		return env.Never
	}
	for i := range q.getTasks {
		if t := &q.getTasks[i]; t.submittedAt == 0 && len(q.gets) > 0 {
			q.takeGets(t)
			q.getsTakenAt = p.now
			p.submitReadTask(env.QueueGet+env.Queue(i), t)
		}
	}
	minShardCount := 1
	for i := range q.costlyTasks {
		canTakeReads := len(q.costlyShards) >= minShardCount && (i < loadedScanWorkerCount || !p.traffic.HasRecentWrites())
		if t := &q.costlyTasks[i]; t.submittedAt == 0 && (len(t.reads) > 0 || canTakeReads) {
			if startAt := q.costlyPacer.GetStartAt(); startAt > p.now {
				return startAt
			}
			if len(t.reads) == 0 {
				q.takeCostlyReads(t)
			}
			p.submitReadTask(env.QueueScan+env.Queue(i), t)
		}
		minShardCount = minParallelShardCount
	}
	return env.Never
}

func (p *Partition) submitReadTask(queue env.Queue, t *readTask) {
	if len(t.reads) > 0 {
		t.partition, t.submittedAt, t.progressAt = p, p.now, p.now
		p.environment.SubmitTask(queue, t)
	}
}

func (q *readQueue) takeGets(t *readTask) {
	// A worker finishes one task in each iteration of the loop. With a fixed size, a backlog would outgrow long iterations.
	count, maxCount := 0, min(max(len(q.gets)/env.GetQueueCount, maxTaskReadCount), maxBacklogTaskReadCount)
	for ; count < len(q.gets) && len(t.reads) < maxCount; count++ {
		switch read := q.gets[count]; {
		case read.checkExpiry():
		case read.isCostly():
			q.addRead(read)
		default:
			t.reads = append(t.reads, read)
		}
	}
	q.gets = dropFront(q.gets, count)
}

// takeCostlyReads takes one read of each shard.
func (q *readQueue) takeCostlyReads(t *readTask) {
	t.isCostly = true
	count := min(len(q.costlyShards), maxTaskReadCount)
	for _, l := range q.costlyShards[:count] {
		t.reads = append(t.reads, l.costlyReads[0])
		l.costlyReads = dropFront(l.costlyReads, 1)
		if len(l.costlyReads) > 0 {
			q.costlyShards = append(q.costlyShards, l)
		}
	}
	q.costlyShards = dropFront(q.costlyShards, count)
}

// expireQueuedReads answers the reads that wait for a worker, once their deadline or their leadership has passed.
func (p *Partition) expireQueuedReads() {
	q := &p.reads
	if p.now.Sub(q.getsTakenAt) >= timing.TickInterval { // Otherwise takeGets reaches them soon.
		q.gets = slices.DeleteFunc(q.gets, (*pendingRead).checkExpiry)
	}
	q.costlyShards = slices.DeleteFunc(q.costlyShards, func(l *leadership) bool {
		l.costlyReads = slices.DeleteFunc(l.costlyReads, (*pendingRead).checkExpiry)
		return len(l.costlyReads) == 0
	})
	for _, t := range q.listTasks() {
		t.expireReads()
	}
}

// expireReads leaves the slice unchanged, because the worker may be reading it.
func (t *readTask) expireReads() {
	for _, read := range t.reads {
		read.checkExpiry()
	}
}

// Run implements env.Task.
func (t *readTask) Run() {
	session := t.partition.store.OpenReadSession(func() bool { return t.mayWait })
	t.runQueries(session)
	t.err = errors.Join(t.err, session.Close())
}

// IsSmall implements env.InlineTask.
func (t *readTask) IsSmall() bool {
	return !t.isCostly && max(len(t.reads), len(t.partition.recentReads)-t.partition.reads.keptRecentCount) <= maxInlineGetCount
}

// RunInline implements env.InlineTask.
func (t *readTask) RunInline(beforeWait func()) {
	t.runQueries(t.partition.store.NewHookedReader(beforeWait))
}

// runQueries overlaps the waits of the queries for the disk. A query that misses the page cache starts the load, and is
// repeated in the next pass. Only the last query of a pass waits, which gives the earlier loads time to finish.
func (t *readTask) runQueries(reader engine.Reader) {
	t.size = 0
	for pass, pendingCount := 0, len(t.reads); pendingCount > 0; pass++ {
		unvisitedCount := pendingCount
		for _, read := range t.reads {
			if read.isLookedUp {
				continue
			}
			unvisitedCount--
			t.mayWait = unvisitedCount == 0 || pass == maxNonBlockingPassCount
			if t.runQuery(reader, read); read.isLookedUp {
				pendingCount--
			}
			if t.size >= maxTaskReadSize*max(len(t.reads)/maxTaskReadCount, 1) || t.err != nil {
				return
			}
		}
	}
}

func (t *readTask) runQuery(reader engine.Reader, read *pendingRead) {
	page, err := t.partition.store.QueryThrough(reader, read.replica.shard, &read.query)
	t.hasProgressed.Store(true)
	switch {
	case errors.Is(err, engine.ErrNotCached):
		return
	// A shard is missing only if its leadership has ended since the read was queued.
	case errors.Is(err, kv.ErrCorrupt) || errors.Is(err, kv.ErrShardNotFound):
		read.isDamaged = true
	case errors.Is(err, kv.ErrShardLocked):
		read.isLocked = true
	default:
		t.err = err
	}
	read.page, read.isLookedUp = page, true
	for i := range page.Items {
		read.pageSize += len(page.Items[i].Key) + len(page.Items[i].Value)
	}
	t.size += read.pageSize
}

// Finish implements env.Task.
func (t *readTask) Finish() {
	p, q := t.partition, &t.partition.reads
	if t.err != nil {
		p.stop(t.err)
		return
	}
	p.now = p.environment.GetInstant()
	for _, read := range t.reads {
		if read.isLookedUp {
			read.recordCost()
			read.replica.receivePage(read)
		}
	}
	t.reads = slices.DeleteFunc(t.reads, func(read *pendingRead) bool { return read.isLookedUp })
	switch {
	case !t.isCostly:
		q.gets = slices.Insert(q.gets, 0, t.reads...) // takeGets classifies them again.
		t.reads = slices.Delete(t.reads, 0, len(t.reads))
	case t.size >= largePageSize && p.traffic.HasRecentWrites():
		q.costlyPacer.QueueCost(p.now, maintenance.ComputeWorkCost(min(p.now.Sub(t.submittedAt), maxChargedReadDuration)))
	}
	t.submittedAt = 0
}
