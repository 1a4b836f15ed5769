package node

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/node/partition"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// FindLosses reads the damaged shards that this node leads, and passes what a salvage would lose to done.
func (n *Node) FindLosses(done func([]partition.ShardLoss)) { n.partition.FindLosses(done) }

// ProposeSalvage appends a plan of FindLosses, which an operator has confirmed, to the log of shard.
func (n *Node) ProposeSalvage(shard base.ShardID, plan *kv.SalvagePlan) error {
	return n.partition.ProposeSalvage(shard, plan)
}
