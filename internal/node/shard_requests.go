package node

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/node/partition"
	"github.com/puvela/twinkv/internal/node/verification"
	"github.com/puvela/twinkv/internal/protocol/epoch"
	"github.com/puvela/twinkv/internal/protocol/overload"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// The methods in this file pass a call for a shard to the partition that hosts it, which documents them.

// SubmitRequests starts client requests. The node keeps no reference to the slice.
func (n *Node) SubmitRequests(requests ...command.Request) {
	n.readClock()
	n.partition.SubmitRequests(requests...)
}

// GetAllowances returns the limits for the caller's queues of writes and reads.
func (n *Node) GetAllowances() (writes, reads overload.Allowance) { return n.partition.GetAllowances() }

// ObserveBacklogs takes the state of the caller's queues of writes and reads.
func (n *Node) ObserveBacklogs(writes, reads overload.Backlog) {
	n.partition.ObserveBacklogs(writes, reads)
}

// SubmitInTerm starts a write whose entry must have at least minTerm.
func (n *Node) SubmitInTerm(minTerm uint32, request command.Request) {
	n.readClock()
	n.partition.SubmitInTerm(minTerm, request)
}

// ComputeTermHeadroom says how far the term of a shard that the node leads can rise safely.
func (n *Node) ComputeTermHeadroom(shard base.ShardID) partition.TermHeadroom {
	return n.partition.ComputeTermHeadroom(shard)
}

// ReadExpiryClock returns a lower bound of the expiry clock of shard, in milliseconds.
func (n *Node) ReadExpiryClock(shard base.ShardID) int64 {
	n.readClock()
	return n.partition.ReadExpiryClock(shard)
}

// ReadAtSnapshot calls use with a view of shard that holds snapshot. use must close the view.
func (n *Node) ReadAtSnapshot(
	shard base.ShardID, snapshot base.Snapshot, use func(*kv.Image) error, finish func(command.Code),
) {
	n.readClock()
	n.partition.GetSnapshotServer().ReadAtSnapshot(shard, snapshot, use, finish)
}

// HoldHistory keeps the snapshots from oldest on readable for duration.
func (n *Node) HoldHistory(holdID uint64, oldest base.Epoch, duration time.Duration) {
	n.readClock()
	n.partition.GetHistoryRetention().AddHold(n.now, holdID, oldest, duration)
}

// PauseKeyExpiry keeps the node from proposing the removal of expired keys for duration.
func (n *Node) PauseKeyExpiry(duration time.Duration) {
	n.readClock()
	n.partition.PauseKeyExpiry(duration)
}

// StartVerification watches for the token in those shards that have a replica here, and returns their number.
func (n *Node) StartVerification(run *verification.Run, shards []base.ShardID) (int, error) {
	return n.partition.GetVerifications().StartVerification(run, shards)
}

// ProposeVerification appends the token to the logs of the pending shards that this node leads.
func (n *Node) ProposeVerification(run *verification.Run) {
	n.partition.GetVerifications().ProposeVerification(run)
}

// GetDiskStallDuration returns for how long a read or a write of the disk has been beyond its timeout.
func (n *Node) GetDiskStallDuration() time.Duration { return n.partition.GetDiskStallDuration() }

// EndVerification stops watching. Deliver may still be called for entries that are being applied.
func (n *Node) EndVerification(run *verification.Run) {
	n.partition.GetVerifications().EndVerification(run)
}

// GetGroup returns the Raft state of the node's replica of shard, or nil. The caller must not change it.
func (n *Node) GetGroup(shard base.ShardID) *raft.Group { return n.partition.GetGroup(shard) }

// GetSnapshotLineage returns the proof of the snapshots that the cluster has had. The caller must not keep it.
func (n *Node) GetSnapshotLineage() *epoch.Lineage { return n.partition.GetEpochMachine().GetLineage() }

// GetSnapshotCatalog returns the snapshots that the node knows. The caller must not keep it.
func (n *Node) GetSnapshotCatalog() *epoch.Catalog { return n.partition.GetEpochMachine().GetCatalog() }

// GetSnapshotProgress returns the newest snapshot that a node of the secondary site durably holds.
func (n *Node) GetSnapshotProgress() epoch.Progress {
	return n.partition.GetEpochMachine().GetProgress()
}

// GetCompleteEpoch returns the epoch below which the existing replica of shard is known to have every committed entry.
func (n *Node) GetCompleteEpoch(shard base.ShardID) base.Epoch {
	return n.partition.GetCompleteEpoch(shard)
}
