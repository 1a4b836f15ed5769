package router

import (
	"errors"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
)

// ErrNodeRefused ends a Call with a Node where any other Call would be retried.
var ErrNodeRefused = errors.New("the node is unreachable, or serves none of the shards")

// ShardGroup is the target of one scan request.
type ShardGroup struct {
	// Node is zero if Shards has one shard, whose Call the Router routes and retries.
	Node   base.NodeID
	Shards []base.ShardID
	// TriedNodes are Node and those that have refused Shards before it.
	TriedNodes []base.NodeID
}

// GroupShards groups shards by the most likely node to serve them that is not among triedNodes. Each shard without
// such a node gets a group of its own.
func (r *Router) GroupShards(shards []base.ShardID, isReplicaRead bool, triedNodes []base.NodeID) (groups []ShardGroup) {
	table := r.table.Load()
	isUsable := make([]bool, len(table.peers))
	for id := range isUsable {
		isUsable[id] = !slices.Contains(triedNodes, base.NodeID(id)) && table.findAvailablePeer(base.NodeID(id)) != nil
	}
	selectNode := func(candidates ...base.NodeID) base.NodeID {
		for _, id := range candidates {
			if int(id) < len(isUsable) && isUsable[id] {
				return id
			}
		}
		return 0
	}
	shardsByNode := make([][]base.ShardID, max(len(table.peers), 1))
	for _, shard := range shards {
		layout, presumedLeader := &table.topology.Layouts[shard], base.NodeID(table.targets[shard].Load())
		node := selectNode(presumedLeader, layout[topology.SlotLeader], layout[topology.SlotPrimaryVoter])
		if isReplicaRead {
			node = selectNode(r.listReplicas(table, shard)...)
		}
		shardsByNode[node] = append(shardsByNode[node], shard)
	}
	for node := base.NodeID(1); int(node) < len(shardsByNode); node++ {
		for chunk := range slices.Chunk(shardsByNode[node], command.MaxScanShardCount) {
			groups = append(groups, ShardGroup{Node: node, Shards: chunk, TriedNodes: append(slices.Clip(triedNodes), node)})
		}
	}
	for chunk := range slices.Chunk(shardsByNode[0], 1) {
		groups = append(groups, ShardGroup{Shards: chunk})
	}
	return groups
}
