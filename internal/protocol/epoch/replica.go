package epoch

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// Replica is what a Machine knows about one replica. The Host gets it from Machine.MakeReplica.
type Replica struct {
	Shard base.ShardID
	Group *raft.Group
	// closedEpoch is the highest epoch below which the replica is known to hold, durably, every entry that can commit.
	closedEpoch base.Epoch
	// closure is nil, or has a further value of closedEpoch that the replica shares with others.
	closure *sharedClosure
	// pulledEpoch is that of a committed entry whose predecessor the replica holds.
	pulledEpoch base.Epoch
	// isSettled is nil, or the replica's element of roster.isSettled.
	isSettled *bool
}

// ObserveChange must follow each change of a leader's log, commit index or progress, at the latest during the next
// Host.GetReplicaVersion. It may run concurrently for different replicas.
func (r *Replica) ObserveChange() {
	if r.isSettled != nil {
		*r.isSettled, r.isSettled = false, nil
	}
}

func (r *Replica) getClosedEpoch() base.Epoch {
	if r.closure == nil {
		return r.closedEpoch
	}
	return max(r.closedEpoch, r.closure.epoch)
}

// GetCompleteEpoch returns the highest epoch below which the log is known to have every entry that can commit.
func (r *Replica) GetCompleteEpoch() base.Epoch {
	return max(r.getClosedEpoch(), r.pulledEpoch, r.Group.GetAppliedEpoch()) // Epochs never decrease along a log.
}

// hasUncommittedEntryBelow reports whether an entry below epoch follows the commit index.
func (r *Replica) hasUncommittedEntryBelow(epoch base.Epoch) bool {
	return r.Group.FindEpochBoundary(epoch) > r.Group.GetCommitIndex()
}

// RaisePulledEpoch takes a lower bound of the epoch of the committed entry that follows the replica's committed log. It
// has no effect while the log has an entry below epoch there, which is from a deposed leader and is in no snapshot.
func (r *Replica) RaisePulledEpoch(epoch base.Epoch) {
	if !r.hasUncommittedEntryBelow(epoch) {
		r.pulledEpoch = max(r.pulledEpoch, epoch)
	}
}

// GetNextEpoch returns a lower bound of the epoch of every entry that can commit after the replica's committed log.
func (r *Replica) GetNextEpoch() base.Epoch {
	if complete := r.GetCompleteEpoch(); !r.hasUncommittedEntryBelow(complete) {
		return complete
	}
	return 0
}

// CommitClosedEntries raises the commit index of a follower to its last entry below epoch, if that epoch is closed. It
// reports whether the index has risen. The progress that version 2 stored may ignore entries of a deposed leader, so it
// requires a stored floor.
func (m *Machine) CommitClosedEntries(r *Replica, epoch base.Epoch) bool {
	if !r.IsDurable(epoch) || !r.hasUncommittedEntryBelow(epoch) || m.GetStoredFloor().IsZero() || r.Group.GetRole() == raft.RoleLeader {
		return false
	}
	last := raft.EntryID{Index: r.Group.FindEpochBoundary(epoch)}
	last.Term, _ = r.Group.GetEntryTerm(last.Index)
	return r.Group.AppendCommitted(r.Group.GetTerm(), 0, last, nil) == nil
}

// HasApplied reports whether raft.Group.TakeCommitted has returned every entry of r below epoch that can commit.
func (m *Machine) HasApplied(r *Replica, epoch base.Epoch) bool {
	complete := r.GetCompleteEpoch()
	// A confirmed leader had the support of a majority that had stored the round's epoch. Until a later term changes its
	// log, that log has every entry below that epoch that can commit.
	if confirmed := m.leader.confirmed; epoch > complete && confirmed != nil && confirmed.hasLeadership(r) {
		complete = confirmed.epoch
	}
	return epoch <= complete && r.Group.FindEpochBoundary(epoch) <= r.Group.GetAppliedMeta().Index
}

// IsDurable reports whether a leader has confirmed that every entry below epoch that can commit is on the replica's disk.
func (r *Replica) IsDurable(epoch base.Epoch) bool { return epoch <= r.getClosedEpoch() }
