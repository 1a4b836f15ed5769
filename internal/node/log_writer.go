package node

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/wal"
	"github.com/puvela/twinkv/internal/storage/watermark"
)

const (
	// maxLogBatchSize is the payload size after which records go to the next batch.
	maxLogBatchSize = 8 << 20
	// maxEntriesRecordSize is the entry data size after which entries go to the next record.
	maxEntriesRecordSize = 4 << 20
	// maxLogBacklogCount is the number of waiting batches above which the node accepts no more entries.
	maxLogBacklogCount = 8
	// maxReusedBufferSize bounds the buffers that are kept between batches.
	maxReusedBufferSize = 1 << 20
	// syncProbeInterval is the idle time after which a log whose last syncs were slow is written again.
	syncProbeInterval = 200 * time.Millisecond
)

// logWriter groups the records of all shards into batches, and keeps one batch at a time on its way
// to the disk.
type logWriter struct {
	// version is the highest cluster version that the node knows. It starts each batch and each frame.
	version version.Version
	file    *wal.Log
	// waiting batches have not been submitted; the last one is open.
	waiting []*logBatch
	// deadline is when the first waiting batch must be submitted.
	deadline env.Instant
	// submittedAt is zero unless a batch is being written.
	submittedAt env.Instant
	finishedAt  env.Instant
	spare       *logBatch
	isPreparing bool

	durableSequence     base.LogSequence
	syncLatency         time.Duration
	sizeSinceCheckpoint int
}

// logBatch is the env.Task that makes records durable, with everything that waits for them.
type logBatch struct {
	node      *Node
	watermark *watermark.Record
	payload   []byte
	messages  []syncedMessage
	callbacks []func()
	sequence  base.LogSequence
	err       error
}

type syncedMessage struct {
	sender  *replica
	message raft.Message
	isLazy  bool
}

// findRecipient returns the sender if the message is its acknowledgment to itself.
func (m *syncedMessage) findRecipient() *replica {
	if m.message.To == m.message.From {
		return m.sender
	}
	return nil
}

func makeLogWriter(file *wal.Log) logWriter {
	return logWriter{file: file, deadline: env.Never, durableSequence: file.GetLastSequence()}
}

// getBatch returns the open batch. Records in it are written once something waits for them.
func (w *logWriter) getBatch() *logBatch {
	if count := len(w.waiting); count > 0 && len(w.waiting[count-1].payload) < maxLogBatchSize {
		return w.waiting[count-1]
	}
	batch := w.spare
	if w.spare = nil; batch == nil {
		batch = &logBatch{}
	}
	batch.payload = append(batch.payload[:0], byte(w.version))
	w.waiting = append(w.waiting, batch)
	return batch
}

// raiseVersion also applies to the waiting batches, because records of the new version may be added to them.
func (w *logWriter) raiseVersion(next version.Version) {
	w.version = max(w.version, next)
	for _, batch := range w.waiting {
		batch.payload[0] = byte(w.version)
	}
}

// isBarrierOnly reports whether the next batch has waiters but no records, so that it needs no I/O.
func (w *logWriter) isBarrierOnly() bool {
	return w.submittedAt == 0 && len(w.waiting) > 0 && len(w.waiting[0].payload) == 1
}

func (w *logWriter) sumWaitingSize() (size int) {
	for _, batch := range w.waiting {
		size += len(batch.payload)
	}
	return size
}

func (w *logWriter) takeBatch() *logBatch {
	batch := w.waiting[0]
	w.waiting = append(w.waiting[:0], w.waiting[1:]...)
	if len(w.waiting) == 0 {
		w.deadline = env.Never
	}
	return batch
}

func (w *logWriter) appendEntries(shard base.ShardID, previous raft.EntryID, entries []raft.Entry) {
	for len(entries) > 0 {
		count := 0
		for size := 0; count < len(entries) && size < maxEntriesRecordSize; count++ {
			size += len(entries[count].Data)
		}
		batch := w.getBatch()
		batch.payload = appendEntriesRecord(batch.payload, shard, previous, entries[:count])
		previous, entries = raft.EntryID{Index: entries[count-1].Index, Term: entries[count-1].Term}, entries[count:]
	}
}

// afterSync calls done once every record written so far is durable.
func (n *Node) afterSync(done func()) {
	batch := n.log.getBatch()
	batch.callbacks = append(batch.callbacks, done)
	n.log.deadline = min(n.log.deadline, n.now)
}

// submitLogBatch starts the next write if it is due, and returns when to call it again.
func (n *Node) submitLogBatch() env.Instant {
	if n.log.submittedAt != 0 {
		return env.Never
	}
	isLarge := len(n.log.waiting) > 0 && len(n.log.waiting[0].payload) >= maxReusedBufferSize/2
	if n.log.deadline > n.now && !isLarge {
		return n.log.deadline
	}
	batch := n.log.takeBatch()
	batch.node, batch.payload = n, n.appendChangedWitnesses(batch.payload)
	batch.watermark, n.log.submittedAt = n.verification.watermark, n.now
	n.log.sizeSinceCheckpoint += disk.RoundUpToBlock(len(batch.payload))
	n.environment.SubmitTask(env.QueueLog, batch)
	return env.Never
}

// Run implements env.Task.
func (b *logBatch) Run() {
	b.sequence, b.err = b.node.log.file.Append(b.payload)
	if b.err == nil {
		b.watermark.SetSequence(b.sequence)
	}
}

// Finish implements env.Task.
func (b *logBatch) Finish() {
	n := b.node
	if n.stopOnError(b.err) {
		return
	}
	n.now = n.environment.GetInstant()
	n.log.syncLatency += (n.now.Sub(n.log.submittedAt) - n.log.syncLatency) / 8
	n.log.durableSequence, n.log.submittedAt, n.log.finishedAt = b.sequence, 0, n.now
	n.finishLogBatch(b)
	n.maintainLog()
}

// finishLogBatch releases everything that waited for a batch.
func (n *Node) finishLogBatch(batch *logBatch) {
	handleInputs(n, batch.messages, (*syncedMessage).findRecipient, func(synced *syncedMessage) {
		n.isLazyInput = synced.isLazy
		switch sender := synced.sender; {
		case sender.isRemoved:
		case synced.message.To == synced.message.From:
			sender.step(&synced.message)
		default:
			sender.SendMessage(&synced.message)
		}
	})
	n.isLazyInput = false
	for _, done := range batch.callbacks {
		done()
	}
	if cap(batch.payload) <= maxReusedBufferSize {
		clear(batch.messages)
		batch.messages, batch.callbacks = batch.messages[:0], nil
		n.log.spare = batch
	}
}

// maintainLog starts the background work that keeps the log writable and bounded.
func (n *Node) maintainLog() {
	if !n.log.isPreparing && n.log.file.NeedsPrepare() {
		n.log.isPreparing = true
		n.submitStorageTask(env.QueueFlush, n.log.file.Prepare, func() { n.log.isPreparing = false })
	}
	// Peers give no work to a node that reports slow syncs, so it must renew that measurement by itself.
	if n.log.syncLatency > slowMargin/4 && n.log.submittedAt == 0 && n.now.Sub(n.log.finishedAt) > syncProbeInterval {
		n.saveRecord(identityKey, n.savedRecords[identityKey], nil)
	}
	n.advanceCheckpoint()
}
