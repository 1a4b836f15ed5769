// Package repair restores the replicas whose applied state has unreadable records.
//
// Such a replica keeps its identity. Its log and its votes are intact, so it still votes, acknowledges and can be
// elected: the shard keeps its majority, and entries that only this replica holds still reach the others. As a
// leader it answers what it can read, and hands over as soon as an intact voter is current. There are three remedies:
//
//	manager.go  A follower stops applying, and pulls an image that is at least as new as its applied index. Its old
//	            state is deleted only when that image is complete.
//	local.go    Without a source for an image, it reads the replica again, and drops unreadable records on which no key
//	            depends. After a transient read error there are none.
//	salvage.go  If no replica is intact, it executes a plan whose loss an operator has confirmed.
//
// key_range.go reads the unreadable ranges again, and removes those that stay unreadable from the storage engine.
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
}
