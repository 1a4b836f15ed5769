package partition

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/node/maintenance"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/intents"
	"github.com/puvela/twinkv/internal/storage/kv"
)

const (
	// maxLogBacklogCount is the number of waiting log batches above which the partition accepts no more entries.
	maxLogBacklogCount = 8
	// maxApplyBacklogSize is the unapplied entry data of one queue above which the node accepts no more.
	maxApplyBacklogSize = 64 << 20
	// maxApplyBatchSize is the size after which a storage batch is committed. It fits in the processor's cache.
	maxApplyBatchSize = 256 << 10
	// A task of up to maxInlineEntryCount entries and maxInlineApplySize bytes is not worth waking a worker.
	maxInlineEntryCount = 16
	maxInlineApplySize  = 32 << 10
	// The lookups of up to maxLookupEntryCount entries, of up to maxLookupSize bytes, precede their application.
	maxLookupEntryCount = 128
	maxLookupSize       = maxApplyBatchSize / 4
	// updateSizeEstimate stands for the unknown size of an update operation.
	updateSizeEstimate = 16 << 10
)

// applyQueue feeds one worker. A shard uses one queue at a time, which orders its storage operations.
// One task runs at a time while the next one fills.
type applyQueue struct {
	partition *Partition
	queue     env.Queue
	batch     *kv.Batch
	// sorter and unsorted are the scratch space of sortOperations.
	sorter   inputSorter
	unsorted []applyOperation
	// next collects operations. running belongs to the worker while submittedAt is not zero.
	next, running *applyTask
	// deadline is when next must be submitted.
	deadline env.Instant
	// submittedAt starts timing.ApplyTimeout. It advances when the worker has set hasProgressed.
	submittedAt   env.Instant
	hasProgressed atomic.Bool
	// isForeground is set for a queue of led shards, or of large commands. The worker of another one yields its processor.
	isForeground bool
	yielder      maintenance.Yielder
}

// applyTask is the env.Task of an applyQueue.
type applyTask struct {
	queue *applyQueue
	// number counts the tasks of the queue, from 1.
	number     uint64
	operations []applyOperation
	results    []command.Result
	// applied has the results for the operations with waiters. The worker fills it.
	applied []appliedEntries
	size    int
	// isAwaited is set once this task or the next has an operation that is not lazy.
	isAwaited atomic.Bool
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

// committedEntries are on their way to an apply queue. The fields are computed while the replica is in the cache.
type committedEntries struct {
	replica *replica
	entries []raft.Entry
	size    int
	shard   base.ShardID
	// hasWaiters is set when the results of entries are needed.
	hasWaiters      bool
	hasLargeCommand bool
	hasJobEntry     bool
	// awaitsRemoval is set if a removal locks the leader.
	awaitsRemoval bool
}

// appliedEntries have results that writes wait for.
type appliedEntries struct {
	replica *replica
	shard   base.ShardID
	entries []raft.Entry
	results []command.Result
}

func newApplyQueue(p *Partition, queue env.Queue, isForeground bool) *applyQueue {
	q := &applyQueue{partition: p, queue: queue, batch: p.store.NewBatch(), deadline: env.Never, isForeground: isForeground}
	q.next, q.running = &applyTask{queue: q, number: 1}, &applyTask{queue: q}
	return q
}

func (r *replica) getApplyQueue() *applyQueue { return r.partition.getApplyQueue(r.shard) }

func (q *applyQueue) add(operation applyOperation, isLazy bool) {
	q.partition.assertSerial()
	q.next.operations = append(q.next.operations, operation)
	q.next.size += operation.size
	q.deadline = min(q.deadline, q.partition.getDeadline(makeUrgency(isLazy)))
	if !isLazy && !q.next.isAwaited.Load() {
		q.next.isAwaited.Store(true)
		q.running.isAwaited.Store(true)
	}
}

func (r *replica) describeEntries(entries []raft.Entry) committedEntries {
	committed := committedEntries{replica: r, shard: r.shard, entries: entries, hasLargeCommand: hasLargeCommand(entries)}
	committed.hasWaiters = r.leadership != nil && len(r.leadership.writes) > 0
	committed.awaitsRemoval = r.leadership != nil && r.leadership.removal.IsLocked()
	for i := range entries {
		committed.size += len(entries[i].Data)
		committed.hasJobEntry = committed.hasJobEntry || isJobEntry(entries[i])
		r.hasQueuedSteps = r.hasQueuedSteps || intents.HasSteps(entries[i])
		if kv.NeedsHistory(entries[i]) {
			r.lastRemovalIndex = entries[i].Index
		} else if entries[i].Kind == raft.EntryNormal && command.IsPinningMarker(entries[i].Data) {
			r.addQueuedMarker(entries[i])
		}
	}
	return committed
}

// applyCommittedEntries queues the entries up to through, which must be committed.
func (r *replica) applyCommittedEntries(through base.LogIndex) {
	entries := jobReplica{r}.selectAdmitted(r.group.GetUnappliedEntries(through))
	count := slices.IndexFunc(entries, kv.IsHeldUndo)
	if count < 0 || r.group.IsLogOnly() {
		count = len(entries)
	}
	if count > 0 {
		r.applyEntries(r.describeEntries(r.group.TakeCommitted(count)))
	}
	if count < len(entries) && r.applyHeldUndo(entries[count:]) {
		r.applyCommittedEntries(through)
	}
}

// applyEntries passes committed entries to the shard's apply queue.
func (r *replica) applyEntries(committed committedEntries) {
	if output := r.getStripe().output; output != nil {
		output.committed = append(output.committed, committed)
		return
	}
	r.partition.queueCommittedEntries(&committed)
}

func (p *Partition) queueCommittedEntries(committed *committedEntries) {
	p.commits.shards.addShard(committed.shard)
	if committed.hasLargeCommand {
		p.isolateShard(committed.shard)
	}
	if !p.verifications.IsEmpty() {
		committed.replica.applyWithVerifications(committed.entries)
	} else {
		p.getApplyQueue(committed.shard).addEntries(*committed)
	}
	if committed.awaitsRemoval {
		committed.replica.observeRemovalEntries()
	}
	if committed.hasJobEntry {
		committed.replica.observeJobEntries(committed.entries)
	}
}

func (q *applyQueue) addEntries(committed committedEntries) {
	q.add(applyOperation{
		replica: committed.replica, shard: committed.shard, entries: committed.entries, size: committed.size,
		hasWaiters: committed.hasWaiters,
	}, !committed.hasWaiters)
}

func (q *applyQueue) addUpdate(update func(*kv.Batch) error) {
	q.add(applyOperation{update: update}, true)
}

// addBarrier runs run, if it is not nil, on the worker, and then finish on the node's thread.
func (q *applyQueue) addBarrier(run func() error, finish func()) {
	q.add(applyOperation{run: run, finish: finish}, false)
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

// isBackpressured reports whether the disk is too far behind for the node to accept more entries. A checkpoint rewrites all
// unapplied entries in one burst. Those say nothing about the disk, and can be the whole backlog of a link outage.
func (p *Partition) isBackpressured() bool {
	return p.log.CountNewBatches() > maxLogBacklogCount ||
		slices.ContainsFunc(p.applyQueues, func(q *applyQueue) bool { return q.next.size > maxApplyBacklogSize })
}

// SubmitApplyTasks starts the apply tasks and the lookups that are due, and returns when the next one is.
func (p *Partition) SubmitApplyTasks() env.Instant {
	p.endIdleIsolation()
	p.removals.SubmitPlanning()
	deadline, dueThrough := p.submitReadTasks(), p.now
	if !p.log.IsWriting() { // An inline task could delay the start of that write.
		dueThrough = p.now.Add(lazySlack)
	}
	for _, q := range p.applyQueues {
		switch {
		case q.submittedAt != 0 || p.repair.NeedsIdleWorkers():
		case p.isolation.barrierCount > 0 && q == p.getIsolationQueue():
		case q.deadline <= dueThrough:
			invariants.Assert(len(q.running.operations) == 0, "an idle apply queue has unfinished operations")
			q.next, q.running = q.running, q.next
			q.next.number = q.running.number + 1
			q.next.isAwaited.Store(false)
			q.submittedAt, q.deadline = p.now, env.Never
			p.environment.SubmitTask(q.queue, q.running)
		default:
			deadline = min(deadline, q.deadline)
		}
	}
	return deadline
}

// Run implements env.Task.
func (t *applyTask) Run() { t.err = t.runOperations(t.yieldProcessor) }

// yieldProcessor counts the task's size as its debt, because the next task grows while this one is slow.
func (t *applyTask) yieldProcessor() {
	if q := t.queue; !q.isForeground && !t.isAwaited.Load() {
		q.yielder.YieldProcessor(q.partition.environment, engine.MaxDebt*engine.Debt(t.size)/maxCatchUpBacklogSize)
	}
}

// IsSmall implements env.InlineTask.
func (t *applyTask) IsSmall() bool {
	entryCount := 0
	for i := range t.operations {
		operation := &t.operations[i]
		if entryCount += len(operation.entries); entryCount > maxInlineEntryCount || operation.update != nil || operation.run != nil {
			return false
		}
	}
	return t.size <= maxInlineApplySize && t.queue.queue != env.QueueLargeCommands
}

// RunInline implements env.InlineTask.
func (t *applyTask) RunInline(beforeWait func()) {
	t.queue.batch.SetWaitHook(beforeWait)
	t.err = t.runOperations(func() {})
	t.queue.batch.SetWaitHook(nil)
}

// sortOperations orders each long sequence of operations with entries by shard. Those of one shard keep their order.
func (t *applyTask) sortOperations() {
	q := t.queue
	for remaining := t.operations; len(remaining) > maxInlineEntryCount; {
		var maxShard base.ShardID
		q.sorter.inputs = q.sorter.inputs[:0]
		for i := 0; i < len(remaining) && remaining[i].entries != nil; i++ {
			q.sorter.inputs, maxShard = append(q.sorter.inputs, orderedInput{remaining[i].shard, int32(i)}), max(maxShard, remaining[i].shard)
		}
		count := len(q.sorter.inputs)
		if count > maxInlineEntryCount {
			q.sorter.sortInputs(maxShard)
			q.unsorted = append(q.unsorted[:0], remaining[:count]...)
			for i, input := range q.sorter.inputs {
				remaining[i] = q.unsorted[input.index]
			}
			clear(q.unsorted)
		}
		remaining = remaining[max(count, 1):]
	}
}

func (t *applyTask) runOperations(beforeStep func()) error {
	t.sortOperations()
	batch, batchSize, prefetchedCount := t.queue.batch, 0, 0
	for i := range t.operations {
		if batchSize == 0 && i >= prefetchedCount {
			beforeStep()
		}
		if i >= prefetchedCount && t.operations[i].entries != nil {
			prefetchedCount = i + t.prefetchOperations(t.operations[i:])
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
			var count int
			count, err = batch.ApplyInParts(operation.shard, operation.entries, results, maxApplyBatchSize)
			if errors.Is(err, kv.ErrCorrupt) {
				operation.isRefused, t.hasRefusal, err = true, true, nil
			}
			if operation.hasWaiters { // Only the refused entries are applied again.
				t.applied = append(t.applied, appliedEntries{operation.replica, operation.shard, operation.entries[:count], results})
			}
		case operation.update != nil:
			batchSize += max(operation.size, updateSizeEstimate)
			err = operation.update(batch)
		}
		// A commit discards the results of prefetchOperations.
		isCommitDue := batchSize > maxLookupSize && i+1 >= prefetchedCount || operation.run != nil || i == len(t.operations)-1
		if err == nil && batchSize > 0 && isCommitDue {
			batchSize, err = 0, batch.Commit()
			t.queue.hasProgressed.Store(true)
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

// prefetchOperations covers the first operationCount operations. It stops once they reach a limit of lookups, and at an
// operation without entries, which may change a shard through another batch.
func (t *applyTask) prefetchOperations(operations []applyOperation) (operationCount int) {
	entryCount, size := 0, 0
	for entryCount < maxLookupEntryCount && size < maxLookupSize && operationCount < len(operations) && operations[operationCount].entries != nil {
		operation := &operations[operationCount]
		t.queue.batch.PlanApply(operation.shard, operation.entries)
		entryCount, size = entryCount+len(operation.entries), size+operation.size
		operationCount++
	}
	t.queue.batch.Prefetch()
	return operationCount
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
	handleInputs(p, t.applied, inputHandler[appliedEntries]{
		getShard:   func(applied *appliedEntries) base.ShardID { return applied.shard },
		isParallel: func(r *replica, applied *appliedEntries) bool { return applied.replica == r },
		handle: func(_ *Partition, applied *appliedEntries) {
			applied.replica.finishWrites(applied.entries, applied.results)
		},
	})
	t.applied = slices.Delete(t.applied, 0, len(t.applied))
	for i := range t.operations {
		if finish := t.operations[i].finish; finish != nil {
			finish()
		}
	}
	clear(t.operations)
	t.operations, t.results, t.size, t.queue.submittedAt = t.operations[:0], t.results[:0], 0, 0
}
