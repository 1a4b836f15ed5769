package epoch

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// Replica is what a Machine knows about one replica. The Host creates it with Shard and Group.
type Replica struct {
	Shard base.ShardID
	Group *raft.Group
	// closedEpoch is the highest epoch below which the replica is known to hold, durably, every entry that can commit.
	closedEpoch base.Epoch
	// pulledEpoch is that of a committed entry whose predecessor the replica holds.
	pulledEpoch base.Epoch
	// In confirmedTerm the replica led with the support of a majority that had stored confirmedEpoch. Until a later term
	// changes its log, that log has every entry below confirmedEpoch that can commit.
	confirmedEpoch base.Epoch
	confirmedTerm  base.Term
}

// GetCompleteEpoch returns the highest epoch below which the log is known to have every entry that can commit.
func (r *Replica) GetCompleteEpoch() base.Epoch {
	return max(r.closedEpoch, r.pulledEpoch, r.Group.GetAppliedEpoch()) // Epochs never decrease along a log.
}

// RaisePulledEpoch takes the epoch of the committed entry that follows the replica's committed log.
func (r *Replica) RaisePulledEpoch(epoch base.Epoch) { r.pulledEpoch = max(r.pulledEpoch, epoch) }

// HasApplied reports whether raft.Group.TakeCommitted has returned every entry below epoch that can commit.
func (r *Replica) HasApplied(epoch base.Epoch) bool {
	complete := r.GetCompleteEpoch()
	if r.confirmedTerm == r.Group.GetTerm() {
		complete = max(complete, r.confirmedEpoch)
	}
	return epoch <= complete && r.Group.FindEpochBoundary(epoch) <= r.Group.GetAppliedMeta().Index
}

// IsDurable reports whether a leader has confirmed that every entry below epoch that can commit is on the replica's disk.
func (r *Replica) IsDurable(epoch base.Epoch) bool { return epoch <= r.closedEpoch }
