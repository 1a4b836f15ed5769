package raftlog

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// maxSpareCount covers the open batch and the one in flight. With fewer, a busy log grows a new buffer for most writes.
const maxSpareCount = 2

// An array of over minOversizedWaiterCount waiters is dropped once a batch uses less than 1/oversizedWaiterDivisor of it. The
// backlog of one stall would otherwise prolong every later garbage collection.
const (
	minOversizedWaiterCount = 4096
	oversizedWaiterDivisor  = 64
)

// Buffer collects records in batches. A Writer has one. Another thread can fill its own, starting from the zero value,
// for Writer.DrainBuffer.
type Buffer[Waiter any] struct {
	// version is the highest cluster version that a Writer knows. It starts each batch and each frame.
	version version.Version
	// waiting batches have not been submitted; the last one is open.
	waiting []*batch[Waiter]
	// spares are finished batches whose buffers the next ones reuse.
	spares []*batch[Waiter]
	// isAtomic is set during SaveAtomically.
	isAtomic bool
}

// batch is the records of one write, with everything that waits for them.
type batch[Waiter any] struct {
	payload   []byte
	waiters   []Waiter
	callbacks []func()
	// isRewrite is set if Writer.SaveRewrite has opened the batch.
	isRewrite bool
}

func (r *Buffer[Waiter]) getOpenBatch() *batch[Waiter] { return r.getBatchFor(0) }

// getBatchFor returns the batch for about size bytes. Above maxBatchSize it is a new one, so that a log can store each entry that
// another log holds.
func (r *Buffer[Waiter]) getBatchFor(size int) *batch[Waiter] {
	count := len(r.waiting)
	if count > 0 && (len(r.waiting[count-1].payload) < maxBatchSize && size <= maxBatchSize || r.isAtomic) {
		return r.waiting[count-1]
	}
	if len(r.spares) == 0 {
		r.spares = append(r.spares, &batch[Waiter]{})
	}
	last := len(r.spares) - 1
	b := r.spares[last]
	b.payload, b.isRewrite = append(b.payload[:0], byte(r.version)), false
	r.waiting, r.spares = append(r.waiting, b), slices.Delete(r.spares, last, last+1)
	return b
}

// SaveAtomically puts all records that save adds into one batch, so a crash keeps all of them or none. They must be small.
func (r *Buffer[Waiter]) SaveAtomically(save func()) {
	r.getOpenBatch()
	r.isAtomic = true
	save()
	r.isAtomic = false
}

// SaveHardState logs the hard state of the replica id. A new id discards the earlier records of shard.
func (r *Buffer[Waiter]) SaveHardState(shard base.ShardID, id base.ReplicaID, state raft.HardState) {
	b := r.getOpenBatch()
	b.payload = appendReplicaRecord(b.payload, shard, id, state)
}

// SaveEntries logs entries, which replace those of shard after previous.
func (r *Buffer[Waiter]) SaveEntries(shard base.ShardID, previous raft.EntryID, entries []raft.Entry) {
	for len(entries) > 0 {
		count, size := 1, len(entries[0].Data)
		for ; count < len(entries) && size+len(entries[count].Data) <= maxEntriesRecordSize; count++ {
			size += len(entries[count].Data)
		}
		b := r.getBatchFor(size)
		b.payload = appendEntriesRecord(b.payload, shard, previous, entries[:count])
		previous, entries = entries[count-1].GetID(), entries[count:]
	}
}

// SaveRemoval logs that the replica of shard with the given serial number is removed.
func (r *Buffer[Waiter]) SaveRemoval(shard base.ShardID, serial uint32) {
	b := r.getOpenBatch()
	b.payload = appendRemovedRecord(b.payload, shard, serial)
}

// SaveFlushedIndex logs that the applied state of shard on the disk has reached index.
func (r *Buffer[Waiter]) SaveFlushedIndex(shard base.ShardID, index base.LogIndex) {
	b := r.getOpenBatch()
	b.payload = appendFlushedRecord(b.payload, shard, index)
}

// AppendWaiter makes waiter depend on every record saved so far. It sets no deadline.
func (r *Buffer[Waiter]) AppendWaiter(waiter Waiter) {
	b := r.getOpenBatch()
	b.waiters = append(b.waiters, waiter)
}

func (r *Buffer[Waiter]) recycleBatch(b *batch[Waiter]) {
	if cap(b.payload) <= maxReusedPayloadSize && len(r.spares) < maxSpareCount {
		if cap(b.waiters) > max(minOversizedWaiterCount, oversizedWaiterDivisor*len(b.waiters)) {
			b.waiters = nil
		}
		clear(b.waiters)
		b.waiters, b.callbacks = b.waiters[:0], nil
		r.spares = append(r.spares, b)
	}
}
