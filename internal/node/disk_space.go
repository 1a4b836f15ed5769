package node

import (
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/node/diskhealth"
	"github.com/puvela/twinkv/internal/storage/space"
)

const alarmDiskLow alarm.Kind = "disk-low"

// checkDiskSpace runs at every tick, and when the node starts to serve.
func (n *Node) checkDiskSpace() {
	var usage space.Usage
	if n.options.GetDiskUsage != nil {
		usage = n.options.GetDiskUsage()
	}
	previous, reservedSize := n.partition.GetStorageHealth(), n.partition.GetJobReservation().GetSize()
	jobShortage := n.computeJobShortage(usage, reservedSize)
	usage.Level = n.agent.GetEffectiveLevel(usage.Level)
	shortage := n.partition.SetDiskUsage(usage, jobShortage)
	if jobShortage.LacksJobSpace && (!previous.LacksJobSpace || !slices.Equal(jobShortage.RefusedJobs, previous.RefusedJobs)) {
		n.logger.Warn("the staged jobs exceed the disk space", "reserved_bytes", reservedSize, "free_bytes", usage.FreeSize)
		n.sendHeartbeats()
	}
	if usage.Level != previous.SpaceLevel {
		n.announceSpaceLevel(usage)
	}
	if shortage.ShardCount > 0 {
		n.alarms.Raise(alarm.KindCatchUpBlocked, fmt.Sprintf(
			"the replicas of %d shards lack the disk space to catch up on about %d MiB; delete keys or add space",
			shortage.ShardCount, shortage.RemainingSize>>20+1))
	} else {
		n.alarms.Clear(alarm.KindCatchUpBlocked)
	}
}

func (n *Node) computeJobShortage(usage space.Usage, reservedSize int64) diskhealth.JobShortage {
	hasSpaceFor := func(size int64) bool { return n.agent.GetEffectiveLevel(usage.ProjectLevel(size)) != space.LevelFull }
	if reservedSize == 0 || hasSpaceFor(reservedSize) {
		return diskhealth.JobShortage{}
	}
	refused := n.partition.GetJobReservation().ListExcessJobs(hasSpaceFor)
	if len(refused) > diskhealth.MaxRefusedJobCount {
		refused = nil
	}
	slices.Sort(refused)
	return diskhealth.JobShortage{LacksJobSpace: true, RefusedJobs: refused}
}

func (n *Node) announceSpaceLevel(usage space.Usage) {
	n.logger.Warn("changed the disk space level", "level", usage.Level,
		"free_bytes", usage.FreeSize, "reserve_bytes", usage.ReserveSize)
	n.alarms.Clear(alarmDiskLow)
	n.alarms.Clear(alarm.KindDiskFull)
	if usage.Level >= space.LevelFull {
		n.alarms.Raise(alarm.KindDiskFull, "the disk is full, so the node has withdrawn or its shards refuse puts; add space, or in sync mode delete keys")
	} else if usage.Level == space.LevelLow {
		n.alarms.Raise(alarmDiskLow,
			fmt.Sprintf("the disk has room for at most about %d MiB of puts", usage.ReserveSize>>20))
	}
	n.updateFailure()
	n.sendHeartbeats()
}

func (n *Node) isWithdrawn() bool {
	return n.agent.IsWithdrawn(n.partition.GetStorageHealth().SpaceLevel)
}
