package partition

import (
	"fmt"

	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// A leader lacks a committed entry only after a wrong waiver, or a rollback of several disks together. A replica
// that still has the entry may be its last copy. It then takes no part in its shard, also after a restart, so
// that no image replaces the entry and no acknowledgment claims that the two logs match.

const (
	conflictsKey                      = "committed-conflicts"
	alarmCommittedConflict alarm.Kind = "committed-conflict"
)

// detectConflict reports whether message contradicts a committed entry, and suspends the replica if so.
func (r *replica) detectConflict(message *raft.Message) bool {
	index := r.group.FindCommittedConflict(message)
	if index == 0 {
		return false
	}
	p := r.partition
	p.logger.Error("the leader lacks a committed entry; preserving the replica",
		"shard", r.shard, "index", index, "leader", message.From.String())
	p.catchUp.Cancel(r.shard)
	r.suspendForConflict()
	record := append([]byte(nil), p.log.GetLatestRecord(conflictsKey)...)
	p.log.SaveRecord(conflictsKey, r.appendToReplicaList(record), nil)
	return true
}

func (r *replica) suspendForConflict() {
	r.hasConflict = true
	r.invalidateRounds()
	r.group.StepDown()
	r.updateLeadership()
	r.partition.alarms.Raise(alarmCommittedConflict, fmt.Sprintf("this node holds committed writes that the leader of "+
		"shard %d lacks, and preserves every such replica; stop it, keep its data directory for `twinkv inspect`, and "+
		"start it on an empty one", r.shard))
}

func (p *Partition) recoverConflicts() error {
	return p.visitReplicaList(conflictsKey, (*replica).suspendForConflict)
}
