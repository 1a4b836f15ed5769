package repair

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// Host is the node, as a Manager sees it.
type Host interface {
	// GetInstant returns the clock reading for the current input.
	GetInstant() env.Instant
	// IsServing reports whether the node takes part in Raft. GetClusterVersion is valid only then.
	IsServing() bool
	GetClusterVersion() version.Version
	// FindReplica returns nil if the node has no replica of shard.
	FindReplica(shard base.ShardID) Replica
	// IterateReplicas yields the replicas in shard order.
	IterateReplicas(yield func(Replica) bool)
	// GetDamagedShards returns the sorted shards that the last heartbeat of peer has announced as damaged.
	GetDamagedShards(peer base.NodeID) []base.ShardID
	// AreWorkersIdle reports whether no apply task and no read task is running.
	AreWorkersIdle() bool
	// InvalidatePlans makes each leader compare its configuration with the health of its members again.
	InvalidatePlans()
}

// Replica is one replica of the Host.
type Replica interface {
	GetShard() base.ShardID
	GetGroup() *raft.Group
	GetStatus() ReplicaStatus
	IsReachable(member base.ReplicaID) bool
	// GetDamage returns the last argument of SetDamage. That is nil while the replica is intact.
	GetDamage() *Damage
	SetDamage(*Damage)
	// MarkDirty makes the replica apply its committed entries and send its messages.
	MarkDirty()
	// SubmitOrdered calls run, unless it is nil, on a worker after the replica's earlier storage operations. It then
	// calls finish on the node's thread. An error stops the node.
	SubmitOrdered(run func() error, finish func())
	StartCatchUp()
	IsReceivingImage() bool
	// FailWrites answers each pending write with an unknown outcome. DropWrites does that for those through index, and
	// also releases them, because their entries will produce no results.
	FailWrites()
	DropWrites(through base.LogIndex)
}

// ReplicaStatus has the conditions that restrict a repair.
type ReplicaStatus struct {
	IsRemoved, IsLeader bool
	// IsInstalling is set while an image replaces the applied state, and IsCopying while a log-only replica pulls one.
	IsInstalling, IsCopying bool
	// HasConflict is set if the replica preserves a committed entry that its leader lacks.
	HasConflict bool
	// HasQueuedRemoval is set if an entry with kv.NeedsHistory is in the apply queue. A worker may apply it at any time, so the
	// caller must read the state of the removal afterwards.
	HasQueuedRemoval bool
}
