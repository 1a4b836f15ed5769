package partition

import (
	"github.com/puvela/twinkv/internal/node/shardstatus"
	"github.com/puvela/twinkv/internal/protocol/overload"
)

// saturatedWriteCount is the number of unfinished writes from which they, and no fault, explain a node's latency.
const saturatedWriteCount = 4096

// DescribeLoad reports whether the partition has a long queue of writes, and whether it refuses some.
func (p *Partition) DescribeLoad() (isSaturated, isShedding bool) {
	return p.load.GetQueueLength() >= saturatedWriteCount, p.load.IsShedding()
}

// GetAllowances returns the limits for the caller's queues of writes and reads.
func (p *Partition) GetAllowances() (writes, reads overload.Allowance) {
	reads = p.reads.getLoad.GetAllowance()
	reads.StartCount = reads.QueueCount // Reads need no concurrency window, because each iteration starts only a few.
	reads.StartSize, reads.QueueSize = overload.NoLimit, overload.NoLimit
	return p.load.GetAllowance(), reads
}

// ObserveBacklogs takes the state of the caller's queues of writes and reads.
func (p *Partition) ObserveBacklogs(writes, reads overload.Backlog) {
	p.load.ObserveBacklog(p.now, writes)
	p.reads.getLoad.ObserveBacklog(p.now, reads)
}

// ObserveSuspicion takes whether writes may be waiting for a slow peer that is about to be replaced.
func (p *Partition) ObserveSuspicion(isPeerSuspected bool) { p.load.ObserveSuspicion(isPeerSuspected) }

// countBlockedWrites returns the number of writes in blocked shards that send no entries to the other site. The writes
// of any other blocked shard may be the cause of its delay.
func (p *Partition) countBlockedWrites() (count int) {
	if p.statuses.GetCount(shardstatus.Blocked) == 0 {
		return 0
	}
	for _, r := range p.serial.watched {
		if r.leadership != nil && r.leadership.status.Has(shardstatus.Blocked) && !r.sendsToRemoteVoter() {
			count += len(r.leadership.writes)
		}
	}
	return count
}
