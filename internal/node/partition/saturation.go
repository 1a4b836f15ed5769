package partition

// saturatedWriteCount is the number of unfinished writes from which they, and no fault, explain a node's latency.
const saturatedWriteCount = 4096

// DescribeLoad reports whether the partition has a long queue of writes, and whether it refuses some.
func (p *Partition) DescribeLoad() (isSaturated, isShedding bool) {
	return p.load.GetAcceptedCount() >= saturatedWriteCount, p.load.IsShedding()
}

// GetFreeWriteCount returns the number of further writes that load shedding allows, or overload.NoLimit.
func (p *Partition) GetFreeWriteCount() int { return p.load.GetFreeCount() }

// RecordWriteRefusal notes that the caller has refused a write beyond GetFreeWriteCount.
func (p *Partition) RecordWriteRefusal() { p.load.RecordRefusal(p.now) }
