package partition

import "github.com/puvela/twinkv/internal/protocol/overload"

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
