package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// maxIsolatedShardCount keeps a load of large commands on all shards from depending on one worker.
const maxIsolatedShardCount = 8

// applyIsolation moves a shard with a large command to the last apply queue, so that the other shards of its usual
// queue do not wait for that command. The operations of a shard keep their order, because it enters that queue behind a
// barrier of the usual one, and leaves only when that queue is empty.
type applyIsolation struct {
	shards []base.ShardID
	// barrierCount is the number of those barriers that have not finished. The queue starts no task until it is zero.
	barrierCount int
}

func (p *Partition) getIsolationQueue() *applyQueue { return p.applyQueues[len(p.applyQueues)-1] }

func hasLargeCommand(entries []raft.Entry) bool {
	return slices.ContainsFunc(entries, func(entry raft.Entry) bool {
		return entry.Kind == raft.EntryNormal && command.IsLarge(entry.Data)
	})
}

// isolateShard must precede the choice of a queue for a large command of shard.
func (p *Partition) isolateShard(shard base.ShardID) {
	if s := &p.isolation; len(s.shards) < maxIsolatedShardCount && !slices.Contains(s.shards, shard) {
		s.barrierCount++
		p.getApplyQueue(shard).addBarrier(nil, func() { s.barrierCount-- })
		s.shards = append(s.shards, shard)
	}
}

// endIdleIsolation returns the isolated shards to their usual queues if none has an unfinished operation.
func (p *Partition) endIdleIsolation() {
	if q := p.getIsolationQueue(); q.submittedAt == 0 && len(q.next.operations) == 0 {
		p.isolation.shards = p.isolation.shards[:0]
	}
}
