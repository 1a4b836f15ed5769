package partition

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/node/removalexport"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// GetRemovalReader returns the reader of the writes that a promotion would remove.
func (p *Partition) GetRemovalReader() *removalexport.Reader { return p.removalReader }

// exportHost implements removalexport.Host.
type exportHost struct{ *Partition }

func (h exportHost) CallAfterApply(done func()) { h.callAfterApply(done) }

func (h exportHost) HasReplica(shard base.ShardID, store base.StoreID) bool {
	return h.findReplica(shard) != nil && store == h.identity.Store
}

func (h exportHost) ListUnappliedEntries(shard base.ShardID) []raft.Entry {
	state, _ := h.store.GetShardState(shard)
	return h.findReplica(shard).listUnappliedEntries(&state)
}

func (h exportHost) IsDamaged(shard base.ShardID) bool {
	r := h.findReplica(shard)
	return r != nil && r.damage != nil
}
