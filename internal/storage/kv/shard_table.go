package kv

import (
	"sync"
	"sync/atomic"

	"github.com/puvela/twinkv/internal/core/base"
)

// shardTable maps shards to their handles. A lookup takes no lock. The zero value is empty.
type shardTable struct {
	mutex sync.Mutex // serializes changes
	slots atomic.Pointer[[]atomic.Pointer[shardHandle]]
}

func (t *shardTable) getSlots() []atomic.Pointer[shardHandle] {
	if slots := t.slots.Load(); slots != nil {
		return *slots
	}
	return nil
}

// findHandle returns nil if no handle of shard has been created.
func (t *shardTable) findHandle(shard base.ShardID) *shardHandle {
	if slots := t.getSlots(); int(shard) < len(slots) {
		return slots[shard].Load()
	}
	return nil
}

// getHandle also returns a handle for a shard that does not exist.
func (t *shardTable) getHandle(shard base.ShardID) *shardHandle {
	if handle := t.findHandle(shard); handle != nil {
		return handle
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if slots := t.getSlots(); int(shard) >= len(slots) {
		grown := make([]atomic.Pointer[shardHandle], 2*int(shard)+1)
		for index := range slots {
			grown[index].Store(slots[index].Load())
		}
		t.slots.Store(&grown)
	}
	slot, record := &t.getSlots()[shard], shardRecord{ShardState: ShardState{Shard: shard}}
	slot.CompareAndSwap(nil, &shardHandle{shardRecord: record, committed: record})
	return slot.Load()
}

// getCommitted creates no handle, so the shard of an invalid request cannot grow the table.
func (t *shardTable) getCommitted(shard base.ShardID) shardRecord {
	if handle := t.findHandle(shard); handle != nil {
		return handle.getCommitted()
	}
	return shardRecord{ShardState: ShardState{Shard: shard}}
}

const cacheLineSize = 64

// Prefetch loads the state of shard into the processor's cache. Called for several shards before their
// Apply, it lets the processor wait for the cache misses together.
func (b *Batch) Prefetch(shard base.ShardID) {
	if h := b.store.findHandle(shard); h != nil {
		b.prefetchSum += uint64(h.Shard) + uint64(h.clock.age) + uint64(h.effectsKnownAfter) + uint64(len(h.uncommittedRuns)) +
			uint64(len(h.filters[0].words)+len(h.filters[1].words)+len(h.filters[2].words))
		for offset := 0; offset < len(h.recentChanges); offset += cacheLineSize {
			b.prefetchSum += uint64(h.recentChanges[offset])
		}
	}
}
