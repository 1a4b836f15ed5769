package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

func (t *applyTask) handleRefusals() {
	t.hasRefusal = false
	for i := range t.operations {
		if operation := &t.operations[i]; operation.isRefused {
			operation.replica.handleRefusedEntries(t.queue)
		}
	}
}

// handleRefusedEntries returns the entries that the store has refused to the replica's log, which already counts them
// as applied. The worker of queue must be idle, and no barrier of its task may have finished.
func (r *replica) handleRefusedEntries(queue *applyQueue) {
	p := r.partition
	state, _ := p.store.GetShardState(r.shard)
	// An image that was installed later in the same task covers the entries.
	if r.isRemoved || state.Fault == kv.FaultNone || state.Applied.Index >= r.group.GetAppliedMeta().Index {
		return
	}
	r.markDamaged().MarkApplyFailed()
	var entries []raft.Entry
	operations := slices.Concat(queue.running.operations, queue.next.operations)
	if current := r.getApplyQueue(); current != queue {
		operations = append(operations, current.next.operations...)
	}
	for _, operation := range operations {
		if operation.replica == r {
			entries = append(entries, operation.entries...)
		}
	}
	entries = slices.DeleteFunc(entries, func(entry raft.Entry) bool { return entry.Index <= state.Applied.Index })
	r.group.RewindApplied(state.Applied, entries)
	if p.checkpoint != nil {
		p.checkpoint.RewindReplica(checkpointReplica{r}, state.Applied.Index)
	}
}
