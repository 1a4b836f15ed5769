package node

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/node/partition"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// ListDamagedShards returns the damaged shards that this node leads.
func (n *Node) ListDamagedShards() []partition.DamagedShard { return n.partition.ListDamagedShards() }

// SurveyReplica passes the description of the replica of shard to done, or nil if the node has no data of the shard.
func (n *Node) SurveyReplica(shard base.ShardID, done func(*kv.Survey, error)) {
	n.partition.SurveyReplica(shard, done)
}

// ReadReplica calls read on a worker, with the current state of shard, and then done on the node's thread.
func (n *Node) ReadReplica(shard base.ShardID, read func(*kv.Image) error, done func(error)) {
	n.partition.ReadReplica(shard, read, done)
}

// ProposeSalvage appends a plan, which an operator has confirmed, to the log of shard. It returns the ID of that entry.
func (n *Node) ProposeSalvage(shard base.ShardID, plan *kv.SalvagePlan) (raft.EntryID, error) {
	return n.partition.ProposeSalvage(shard, plan)
}

// StageSalvage makes the replica of shard execute its committed plan with patch.
func (n *Node) StageSalvage(shard base.ShardID, patch *kv.SalvagePatch) error {
	return n.partition.StageSalvage(shard, patch)
}
