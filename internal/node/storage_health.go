package node

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/protocol/membership"
	"github.com/puvela/twinkv/internal/storage/space"
)

// storageHealth is what a heartbeat says about the sender's disk.
type storageHealth struct {
	spaceLevel space.Level
	// damagedShards are sorted, and wait for a repair.
	damagedShards []base.ShardID
}

func (n *Node) getStorageHealth() storageHealth {
	return storageHealth{spaceLevel: n.space.usage.Level, damagedShards: n.repair.damagedShards}
}

func (h *storageHealth) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(append(buffer, byte(h.spaceLevel)), len(h.damagedShards))
	for _, shard := range h.damagedShards {
		buffer = codec.AppendUvarint(buffer, shard)
	}
	return buffer
}

func readStorageHealth(reader *codec.Reader) storageHealth {
	h := storageHealth{spaceLevel: space.Level(reader.ReadUint8())}
	for range reader.ReadCount() {
		h.damagedShards = append(h.damagedShards, base.ShardID(reader.ReadUvarint()))
	}
	return h
}

func (n *Node) observeStorageHealth(p *peer, health storageHealth) {
	if !slices.Equal(p.storage.damagedShards, health.damagedShards) {
		n.invalidatePlans()
	}
	p.storage = health
}

// isDamagedOn reports whether a node is known to have a damaged replica of shard.
func (n *Node) isDamagedOn(id base.NodeID, shard base.ShardID) bool {
	var shards []base.ShardID
	if id == n.options.Self.ID {
		shards = n.repair.damagedShards
	} else if p := n.findPeer(id); p != nil {
		shards = p.storage.damagedShards
	}
	_, isDamaged := slices.BinarySearch(shards, shard)
	return isDamaged
}

// getMemberHealth makes a damaged replica give up its leadership, and its vote if a learner can take it.
func (r *replica) getMemberHealth(id base.ReplicaID) membership.Health {
	health := r.node.getHealth(id.GetStore())
	if health.Has(membership.Reachable) && r.node.isDamagedOn(id.GetNode(), r.shard) {
		return health&^membership.Stable | membership.Degraded
	}
	return health
}

// StorageMeasurements describes the node's disk. The counts of files and repairs cover the life of the process.
type StorageMeasurements struct {
	Disk                                  space.Usage
	DamagedReplicaCount, DamagedFileCount int
	RepairedReplicaCount                  uint64
}

func (n *Node) measureStorage() StorageMeasurements {
	return StorageMeasurements{
		Disk: n.space.usage, DamagedReplicaCount: len(n.repair.damagedShards),
		DamagedFileCount: n.repair.damagedFileCount, RepairedReplicaCount: n.repair.repairedCount,
	}
}
