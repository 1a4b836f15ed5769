package node

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// ListLedShards returns the shards below shardCount that the node leads, in order.
func (n *Node) ListLedShards(shardCount int) (shards []base.ShardID) {
	for shard := range base.ShardID(shardCount) {
		if group := n.GetGroup(shard); group != nil && group.GetRole() == raft.RoleLeader {
			shards = append(shards, shard)
		}
	}
	return shards
}

// EstimateShardSizes runs kv.Store.EstimateShardSize for each of shards, on a worker for which no write waits.
// finish runs on the node's thread.
func (n *Node) EstimateShardSizes(shards []base.ShardID, finish func(sizes []int64)) {
	sizes := make([]int64, len(shards))
	env.SubmitFunc(n.environment, env.QueueHistory, func() {
		for index, shard := range shards {
			sizes[index] = n.store.EstimateShardSize(shard)
		}
	}, func() { finish(sizes) })
}
