package partition

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/node/snapshotserver"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// These rules select the work that a parallel step may do: the replication of writes under an established leader.
// Elections, membership changes, catch-up, repair and reads change shared state, and run serially. A rule that is too
// strict costs only speed. One that is too lax is a data race, which the simulation finds under the race detector.

// isSteady reports whether the replica is intact, and neither its role nor its configuration is changing.
func (r *replica) isSteady() bool {
	switch {
	case r.isRemoved || r.isInstalling || r.hasConflict || r.detached != nil || r.comparison != nil || r.damage != nil:
		return false
	case r.group.HasPendingConfig() || r.group.GetConfig() != r.config:
		return false
	case r.leadership != nil && !r.group.HasCommittedInTerm(): // Its first commit may end a joint configuration.
		return false
	case r.leadership == nil:
		return r.group.GetRole() == raft.RoleFollower
	default:
		return r.group.GetRole() == raft.RoleLeader && r.leadership.term == r.group.GetTerm()
	}
}

// canStepInParallel accepts the messages that change no term or role, and start no catch-up.
func (r *replica) canStepInParallel(message *raft.Message) bool {
	if message.To != r.group.GetID() || message.Term != r.group.GetTerm() {
		return false
	}
	switch message.Type {
	case raft.MessageAppend:
		return r.group.FindCommittedConflict(message) == 0 && !r.endsAnyProof(findFirstCommandEpoch(message.Entries))
	case raft.MessageAppendResponse, raft.MessageCommit, raft.MessageRead, raft.MessageReadResponse:
		return true
	default:
		return false
	}
}

// canReleaseInParallel excludes a message of an earlier replica of the shard.
func (r *replica) canReleaseInParallel(synced *SyncedMessage) bool {
	return synced.sender == r && (synced.message.To != synced.message.From || r.canStepInParallel(&synced.message))
}

// canStartInParallel requires that the limiter has room for all requests of the step. It excludes a full disk because
// lacksSpaceFor then uses shared scratch space, and jobs and multi-tag transactions because all shards share their driver.
func (r *replica) canStartInParallel(request *command.Request) bool {
	return request.Command != nil && !request.IsMultiTag && !snapshotserver.IsSnapshotRequest(request) && !r.partition.space.IsAnyDiskFull() &&
		command.GetJobOperation(request.Command) == 0
}

func (r *replica) canFlushInParallel() bool {
	return r.isSteady() && (r.leadership == nil || !r.leadership.hasReads())
}

// canVisitInParallel accepts a leader whose tick fails no request, and takes nothing from the budget for paced steps.
func (r *replica) canVisitInParallel() bool {
	p, l := r.partition, r.leadership
	switch {
	case l == nil || p.isStallAnnounced || p.identity.StateID.GetMode() == base.ModeSyncRecover:
		return false
	case r.group.GetTransferTarget() != 0 || !r.hasSettledPlan() || !r.group.HasReachableQuorum():
		return false
	case l.hasReads() || !r.isAssigned():
		return false
	}
	for i := range l.writes {
		if l.writes[i].Deadline <= p.now {
			return false
		}
	}
	return true
}

func (q *requestQueues) hasReads() bool {
	return len(q.unconfirmedReads)+len(q.unstartedReads) > 0
}
