package partition

// saturatedWriteCount is the number of unfinished writes from which they, and no fault, explain a node's latency.
const saturatedWriteCount = 4096

// DescribeLoad reports whether the partition has a long queue of writes, and whether it refuses some.
func (p *Partition) DescribeLoad() (isSaturated, isShedding bool) {
	return p.load.GetAcceptedCount() >= saturatedWriteCount, p.load.IsShedding()
}

// GetFreeCounts returns the numbers of further writes and reads that load shedding allows, or overload.NoLimit.
func (p *Partition) GetFreeCounts() (writeCount, readCount int) {
	return p.load.GetFreeCount(), p.reads.getLoad.GetFreeCount()
}

// RecordRefusals notes whether the caller has refused a write or a read beyond GetFreeCounts.
func (p *Partition) RecordRefusals(hasRefusedWrite, hasRefusedRead bool) {
	if hasRefusedWrite {
		p.load.RecordRefusal(p.now)
	}
	if hasRefusedRead {
		p.reads.getLoad.RecordRefusal(p.now)
	}
}
