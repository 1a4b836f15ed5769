package partition

import (
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/node/shardstatus"
	"github.com/puvela/twinkv/internal/protocol/liveness"
	"github.com/puvela/twinkv/internal/protocol/overload"
)

// saturatedWriteCount is the number of unfinished writes from which they, and no fault, explain a node's latency.
const saturatedWriteCount = 4096

// DescribeLoad returns a liveness.Load with the state of the queue of writes.
func (p *Partition) DescribeLoad() liveness.Load {
	return liveness.Load{
		IsSaturated: p.load.GetQueueLength() >= saturatedWriteCount, HasBacklog: p.load.HasBacklog(), IsShedding: p.load.IsShedding(),
		Throughput: p.load.GetThroughput(), HasStalledRead: p.reads.isStalled,
	}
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

// slowBacklogState concerns a slow node whose writes have a backlog although it has handed over what it can, because the other
// primary voter of some shards is slow too.
type slowBacklogState struct {
	// hasSlowBacklog is set for timing.FailoverInterval after slowBacklog, the latest tick with such a backlog.
	hasSlowBacklog bool
	slowBacklog    liveness.Contact
}

func (p *Partition) updateSlowBacklog() {
	if p.isSlow && p.leaderCount > 0 && p.load.HasBacklog() {
		p.slowBacklog.RecordMessage(p.now)
	}
	if hasSlowBacklog := p.leaderCount > 0 && p.slowBacklog.IsLive(p.now, timing.FailoverInterval); hasSlowBacklog != p.hasSlowBacklog {
		p.hasSlowBacklog = hasSlowBacklog
		p.invalidatePlans()
	}
}
