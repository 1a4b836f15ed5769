package partition

import (
	"errors"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

const (
	// maxLogBacklogCount is the number of waiting log batches above which the partition accepts no more entries.
	maxLogBacklogCount = 8
	// maxApplyBacklogSize is the unapplied entry data of one queue above which the node accepts no more.
	maxApplyBacklogSize = 64 << 20
	// maxApplyBatchSize is the entry data after which a storage batch is committed.
	maxApplyBatchSize = 1 << 20
	// maxReadSize is the data after which a task pauses its reads, so that their answers leave memory.
	maxReadSize = 8 << 20
	// updateSizeEstimate stands for the unknown size of an update operation.
	updateSizeEstimate = 16 << 10
)

// applyQueue feeds one worker. A shard always uses the same queue, which orders its storage operations.
// One task runs at a time while the next one fills.
type applyQueue struct {
	partition *Partition
	queue     env.Queue
	batch     *kv.Batch
	// next collects operations. running belongs to the worker while submittedAt is not zero.
	next, running *applyTask
	// deadline is when next must be submitted.
	deadline    env.Instant
	submittedAt env.Instant
}

// applyTask is the env.Task of an applyQueue. Reads run after all operations, which is linearizable
// because they then observe a later committed state.
type applyTask struct {
	queue      *applyQueue
	operations []applyOperation
	reads      []readOperation
	results    []command.Result
	size       int
	// readCount is the number of reads that the last Run has finished.
	readCount int
	// hasRefusal is set if an operation isRefused.
	hasRefusal bool
	err        error
}

// applyOperation is one of: entries to apply, an update of the storage batch, or a barrier.
type applyOperation struct {
	replica *replica
	shard   base.ShardID
	entries []raft.Entry
	size    int
	// hasWaiters is set when the results of entries are needed.
	hasWaiters bool
	// isRefused is set by the worker if damage kept some of entries from being applied.
	isRefused bool

	update func(*kv.Batch) error

	// A barrier runs after all earlier operations are visible.
	run    func() error
	finish func()
}

func (o *applyOperation) findWaitingReplica() *replica {
	if o.hasWaiters {
		return o.replica
	}
	return nil
}

type readOperation struct {
	waiter
	shard base.ShardID
	query command.Query
	// bothSitesTerm is that of the pendingRead.
	bothSitesTerm base.Term

	// The worker sets the remaining fields.
	page     command.Page
	pageSize int
	// isDamaged means that the query met unreadable data, and page is invalid.
	isDamaged bool
	// observedIndex is the applied index that page reflects, if bothSitesTerm is set. It can exceed the read
	// index, because the query runs after all entries of its task.
	observedIndex base.LogIndex
}

func newApplyQueue(p *Partition, queue env.Queue) *applyQueue {
	q := &applyQueue{partition: p, queue: queue, batch: p.store.NewBatch(), deadline: env.Never}
	q.next, q.running = &applyTask{queue: q}, &applyTask{queue: q}
	return q
}

func (p *Partition) getApplyQueue(shard base.ShardID) *applyQueue {
	return p.applyQueues[int(shard)%len(p.applyQueues)]
}

func (r *replica) getApplyQueue() *applyQueue { return r.partition.getApplyQueue(r.shard) }

func (q *applyQueue) add(operation applyOperation, isLazy bool) {
	q.next.operations = append(q.next.operations, operation)
	q.next.size += operation.size
	q.deadline = min(q.deadline, q.partition.getDeadline(makeUrgency(isLazy)))
}

func (q *applyQueue) addEntries(r *replica, entries []raft.Entry) {
	operation := applyOperation{replica: r, shard: r.shard, entries: entries}
	operation.hasWaiters = r.leadership != nil && len(r.leadership.writes) > 0
	for i := range entries {
		operation.size += len(entries[i].Data)
	}
	q.add(operation, !operation.hasWaiters)
}

func (q *applyQueue) addUpdate(update func(*kv.Batch) error) {
	q.add(applyOperation{update: update}, true)
}

// addArchiveWrite queues entries, which follow previous and have size bytes of data, for the archive.
func (q *applyQueue) addArchiveWrite(shard base.ShardID, previous raft.EntryID, entries []raft.Entry, size int) {
	update := func(batch *kv.Batch) error { return batch.Archive(shard, previous, entries) }
	q.add(applyOperation{update: update, size: size}, true)
}

// addBarrier runs run, if it is not nil, on the worker, and then finish on the node's thread.
func (q *applyQueue) addBarrier(run func() error, finish func()) {
	q.add(applyOperation{run: run, finish: finish}, false)
}

func (q *applyQueue) addRead(shard base.ShardID, read *pendingRead) {
	q.next.reads = append(q.next.reads,
		readOperation{waiter: read.waiter, shard: shard, query: read.query, bothSitesTerm: read.bothSitesTerm})
	q.deadline = min(q.deadline, q.partition.now)
}

// callAfterApply calls done once every operation queued so far is visible.
func (p *Partition) callAfterApply(done func()) {
	remaining := len(p.applyQueues)
	for _, q := range p.applyQueues {
		q.addBarrier(nil, func() {
			remaining--
			if remaining == 0 {
				done()
			}
		})
	}
}

// isBackpressured reports whether the disk is too far behind for the node to accept more entries.
func (p *Partition) isBackpressured() bool {
	return p.log.GetBacklogCount() > maxLogBacklogCount ||
		slices.ContainsFunc(p.applyQueues, func(q *applyQueue) bool { return q.next.size > maxApplyBacklogSize })
}

// SubmitApplyTasks starts the tasks that are due, and returns when the next one is.
func (p *Partition) SubmitApplyTasks() env.Instant {
	deadline := env.Never
	for _, q := range p.applyQueues {
		switch {
		case q.submittedAt != 0 || p.repair.isApplyPaused:
		case q.deadline <= p.now:
			invariants.Assert(len(q.running.operations) == 0, "an idle apply queue has unfinished operations")
			q.next, q.running = q.running, q.next
			q.submittedAt, q.deadline = p.now, env.Never
			p.environment.SubmitTask(q.queue, q.running)
		default:
			deadline = min(deadline, q.deadline)
		}
	}
	return deadline
}

// expireQueuedReads answers the reads that wait for a stalled worker, once their deadline has passed or
// another node may lead their shard.
func (p *Partition) expireQueuedReads() {
	for _, q := range p.applyQueues {
		if q.submittedAt == 0 || p.now.Sub(q.submittedAt) < timing.TickInterval {
			continue
		}
		for _, task := range []*applyTask{q.running, q.next} {
			for i := range task.reads {
				read := &task.reads[i]
				if r := p.findReplica(read.shard); p.isStallAnnounced && (r == nil || r.leadership == nil) {
					p.respond(&read.waiter, p.makeFailure(r, command.CodeNotLeader))
				} else if read.deadline <= p.now {
					p.respond(&read.waiter, p.makeResponse(command.CodeTimeout))
				}
			}
		}
	}
}

// Run implements env.Task.
func (t *applyTask) Run() {
	t.err = t.runOperations()
	t.readCount = 0
	for size := 0; t.readCount < len(t.reads) && size < maxReadSize && t.err == nil; t.readCount++ {
		read := &t.reads[t.readCount]
		read.page, t.err = t.queue.partition.store.Query(read.shard, &read.query)
		if errors.Is(t.err, kv.ErrCorrupt) {
			read.isDamaged, t.err = true, nil
		}
		for i := range read.page.Items {
			read.pageSize += len(read.page.Items[i].Key) + len(read.page.Items[i].Value)
		}
		size += read.pageSize
		if read.bothSitesTerm != 0 {
			state, _ := t.queue.partition.store.GetShardState(read.shard) // Query fails if the shard does not exist.
			read.observedIndex = state.Applied.Index
		}
	}
}

func (t *applyTask) runOperations() error {
	batch, batchSize := t.queue.batch, 0
	for i := range t.operations {
		if i%prefetchCount == 0 {
			t.prefetchShards(t.operations[i:min(i+prefetchCount, len(t.operations))])
		}
		operation := &t.operations[i]
		var err error
		switch {
		case operation.entries != nil:
			var results []command.Result
			if start := len(t.results); operation.hasWaiters {
				t.results = append(t.results, make([]command.Result, len(operation.entries))...)
				results = t.results[start:]
			}
			batchSize += operation.size + 1
			err = batch.Apply(operation.shard, operation.entries, results)
			if errors.Is(err, kv.ErrCorrupt) {
				operation.isRefused, t.hasRefusal, err = true, true, nil
			}
		case operation.update != nil:
			batchSize += max(operation.size, updateSizeEstimate)
			err = operation.update(batch)
		}
		isCommitDue := batchSize > maxApplyBatchSize || operation.run != nil || i == len(t.operations)-1
		if err == nil && batchSize > 0 && isCommitDue {
			batchSize, err = 0, batch.Commit()
		}
		if err == nil && operation.run != nil {
			err = operation.run()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *applyTask) prefetchShards(operations []applyOperation) {
	for i := range operations {
		if operation := &operations[i]; operation.entries != nil {
			t.queue.batch.Prefetch(operation.shard)
		}
	}
}

// Finish implements env.Task.
func (t *applyTask) Finish() {
	p := t.queue.partition
	if t.err != nil {
		p.stop(t.err)
		return
	}
	p.now = p.environment.GetInstant()
	if t.hasRefusal {
		t.handleRefusals()
	}
	results := t.results
	handleInputs(p, t.operations, (*applyOperation).findWaitingReplica, func(operation *applyOperation) {
		switch {
		case operation.hasWaiters:
			if !operation.isRefused {
				operation.replica.finishWrites(operation.entries, results)
			}
			results = results[len(operation.entries):]
		case operation.finish != nil:
			operation.finish()
		}
	})
	for i := range t.readCount {
		if read := &t.reads[i]; read.isDamaged {
			p.refuseDamagedRead(read)
		} else {
			p.finishRead(read)
		}
	}
	clear(t.operations)
	t.operations, t.reads, t.results, t.size = t.operations[:0], slices.Delete(t.reads, 0, t.readCount), t.results[:0], 0
	if len(t.reads) > 0 {
		p.environment.SubmitTask(t.queue.queue, t)
	} else {
		t.queue.submittedAt = 0
	}
}
