package kv

import (
	"sync"
	"sync/atomic"

	"github.com/puvela/twinkv/internal/core/base"
)

// shardTable maps shards to their handles. A lookup takes no lock. The zero value is empty.
type shardTable struct {
	mutex   sync.Mutex // serializes changes
	handles atomic.Pointer[[]atomic.Pointer[shardHandle]]
}

func (t *shardTable) getHandles() []atomic.Pointer[shardHandle] {
	if handles := t.handles.Load(); handles != nil {
		return *handles
	}
	return nil
}

// findHandle returns nil if no handle of shard has been created.
func (t *shardTable) findHandle(shard base.ShardID) *shardHandle {
	if handles := t.getHandles(); int(shard) < len(handles) {
		return handles[shard].Load()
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
	if handles := t.getHandles(); int(shard) >= len(handles) {
		grown := make([]atomic.Pointer[shardHandle], 2*int(shard)+1)
		for index := range handles {
			grown[index].Store(handles[index].Load())
		}
		t.handles.Store(&grown)
	}
	pointer, record := &t.getHandles()[shard], shardRecord{ShardState: ShardState{Shard: shard}}
	pointer.CompareAndSwap(nil, &shardHandle{shardRecord: record, committed: record})
	return pointer.Load()
}

// getCommitted creates no handle, so the shard of an invalid request cannot grow the table.
func (t *shardTable) getCommitted(shard base.ShardID) shardRecord {
	if handle := t.findHandle(shard); handle != nil {
		return handle.getCommitted()
	}
	return shardRecord{ShardState: ShardState{Shard: shard}}
}
