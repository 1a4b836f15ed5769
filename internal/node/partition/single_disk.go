package partition

import (
	"fmt"

	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/node/shardstatus"
)

const alarmSingleDisk alarm.Kind = "single-disk"

// commitsAlone reports whether the leader acknowledges writes by itself, as after a forced recovery from one replica.
func (r *replica) commitsAlone() bool {
	isSelf := func(id base.ReplicaID) bool { return id == r.group.GetID() }
	return r.group.HasQuorumAmong(isSelf) && !r.group.GetConfig().NeedsPartner()
}

// updateSingleDiskAlarm tells such shards from the other unprotected ones, which lose no write with one more node.
func (p *Partition) updateSingleDiskAlarm() {
	shardCount := p.statuses.GetCount(shardstatus.SingleDisk)
	if shardCount == 0 {
		p.alarms.Clear(alarmSingleDisk)
		return
	}
	p.alarms.Raise(alarmSingleDisk, fmt.Sprintf(
		"this node is the only voter of %d shards, so their writes are acknowledged from one disk", shardCount))
}
