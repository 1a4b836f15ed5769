package raftlog

import (
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/wal"
)

const (
	// maxBatchSize is the payload size after which records go to the next batch.
	maxBatchSize = 8 << 20
	// maxEntriesRecordSize bounds the entry data of a record with several entries.
	maxEntriesRecordSize = 4 << 20
	// maxReusedPayloadSize bounds the buffer that is kept between batches. It covers a full batch.
	maxReusedPayloadSize = maxBatchSize + maxEntriesRecordSize
	// eagerBatchSize is the payload size from which a batch is written before its deadline.
	eagerBatchSize = 512 << 10
	// batchHeaderSize is the size of the version that starts a batch.
	batchHeaderSize = 1
)

// Hooks connect a Writer to its machine. The Writer calls each at most once per batch.
type Hooks[Waiter any] struct {
	// AppendFinalRecords adds records to a batch that is about to be written.
	AppendFinalRecords func(payload []byte) []byte
	// ReleaseWaiters receives the waiters of a durable batch, before its callbacks run. It must not keep the slice.
	ReleaseWaiters func(now env.Instant, waiters []Waiter)
	// FinishWrite follows the callbacks of a batch that needed I/O.
	FinishWrite func()
	// Stop receives every I/O error, and must stop the machine.
	Stop func(error)
}

// Writer is the group commit of a storage node: it collects the records of all shards into batches. A record is
// written once something waits for it. Waiter is a value that does so without the allocation of a callback.
type Writer[Waiter any] struct {
	Appender
	Buffer[Waiter]
	hooks Hooks[Waiter]

	// deadline is when the first waiting batch must be submitted.
	deadline env.Instant
	// submitted is the batch in flight, or nil.
	submitted *batch[Waiter]
	// onDurable is finishSubmittedBatch, bound once so that a batch allocates nothing.
	onDurable func()
	// submittedSize is the disk space of the batches that this Writer has submitted.
	submittedSize int
	// durableRecords has the value on the disk of each named record. latestRecords includes the unsynced values.
	durableRecords, latestRecords map[string][]byte
}

// NewWriter takes ownership of file, whose replay gave contents.
func NewWriter[Waiter any](
	environment env.Environment, file *wal.Log, contents *Contents, hooks Hooks[Waiter],
) *Writer[Waiter] {
	w := &Writer[Waiter]{
		Appender: MakeAppender(environment, file, hooks.Stop), hooks: hooks, deadline: env.Never,
		Buffer: Buffer[Waiter]{version: max(contents.Version, version.Negotiated)}, durableRecords: map[string][]byte{},
	}
	for key, value := range contents.Records {
		w.durableRecords[key] = slices.Clone(value) // A copy, so that the replayed batch can be freed.
	}
	w.latestRecords, w.onDurable = maps.Clone(w.durableRecords), w.finishSubmittedBatch
	return w
}

// RaiseVersion also applies to the waiting batches, because records of the new version may be added to them.
func (w *Writer[Waiter]) RaiseVersion(next version.Version) {
	if next <= w.version {
		return
	}
	w.version = next
	for _, b := range w.waiting {
		b.payload[0] = byte(w.version)
	}
}

// AddWaiter passes waiter to Hooks.ReleaseWaiters once every record saved so far is durable. The write starts by
// deadline, or else right after the batch in flight.
func (w *Writer[Waiter]) AddWaiter(waiter Waiter, deadline env.Instant) {
	w.AppendWaiter(waiter)
	w.deadline = min(w.deadline, deadline)
}

// DrainBuffer moves the records and waiters of source behind those saved so far. deadline applies to the waiters, as
// in AddWaiter.
func (w *Writer[Waiter]) DrainBuffer(source *Buffer[Waiter], deadline env.Instant) {
	for _, drained := range source.waiting {
		b := w.getBatchFor(len(drained.payload))
		b.payload = append(b.payload, drained.payload[batchHeaderSize:]...)
		b.waiters = append(b.waiters, drained.waiters...)
		if len(drained.waiters) > 0 {
			w.deadline = min(w.deadline, deadline)
		}
		source.recycleBatch(drained)
	}
	source.waiting = slices.Delete(source.waiting, 0, len(source.waiting))
}

// CallAfterSync calls done once every record saved so far is durable. The write is due at once.
func (w *Writer[Waiter]) CallAfterSync(done func()) {
	b := w.getOpenBatch()
	b.callbacks = append(b.callbacks, done)
	w.deadline = 0
}

// SaveRewrite calls save, which must add only records that earlier batches already have.
func (w *Writer[Waiter]) SaveRewrite(save func()) {
	earlierCount := len(w.waiting)
	save()
	for _, b := range w.waiting[earlierCount:] {
		b.isRewrite = true
	}
}

// CountNewBatches is GetBacklogCount without the batches that SaveRewrite has opened.
func (w *Writer[Waiter]) CountNewBatches() (count int) {
	for _, b := range w.waiting {
		if !b.isRewrite {
			count++
		}
	}
	return count
}

// GetBacklogCount returns the number of batches that have not been submitted.
func (w *Writer[Waiter]) GetBacklogCount() int { return len(w.waiting) }

// GetBacklogSize returns the payload size of the batches that have not been submitted.
func (w *Writer[Waiter]) GetBacklogSize() (size int) {
	for _, b := range w.waiting {
		size += len(b.payload)
	}
	return size
}

// GetSubmittedSize returns the disk space of all batches that SubmitBatch has started.
func (w *Writer[Waiter]) GetSubmittedSize() int { return w.submittedSize }

// FinishEmptyBatch releases the next batch if it has no records and no write precedes it, and reports whether it did.
func (w *Writer[Waiter]) FinishEmptyBatch(now env.Instant) bool {
	if w.IsWriting() || len(w.waiting) == 0 || len(w.waiting[0].payload) > batchHeaderSize {
		return false
	}
	w.releaseBatch(now, w.takeBatch())
	return true
}

// SubmitBatch starts the next write if it is due, and returns when to call it again.
func (w *Writer[Waiter]) SubmitBatch(now env.Instant) env.Instant {
	if w.IsWriting() {
		return env.Never
	}
	isLarge := len(w.waiting) > 0 && len(w.waiting[0].payload) >= eagerBatchSize
	if w.deadline > now && !isLarge {
		return w.deadline
	}
	w.submitted = w.takeBatch()
	w.submitted.payload = w.hooks.AppendFinalRecords(w.submitted.payload)
	w.submittedSize += disk.RoundUpToBlock(len(w.submitted.payload))
	w.SubmitAppend(now, w.submitted.payload, w.onDurable)
	return env.Never
}

func (w *Writer[Waiter]) takeBatch() *batch[Waiter] {
	b := w.waiting[0]
	w.waiting = slices.Delete(w.waiting, 0, 1)
	if len(w.waiting) == 0 {
		w.deadline = env.Never
	}
	return b
}

func (w *Writer[Waiter]) finishSubmittedBatch() {
	b := w.submitted
	w.submitted = nil
	w.releaseBatch(w.finishedAt, b)
	w.hooks.FinishWrite()
}

// releaseBatch releases everything that waited for b.
func (w *Writer[Waiter]) releaseBatch(now env.Instant, b *batch[Waiter]) {
	w.assertIdle() // The waiters also depend on the records of all earlier batches.
	w.hooks.ReleaseWaiters(now, b.waiters)
	for _, done := range b.callbacks {
		done()
	}
	w.recycleBatch(b)
}
