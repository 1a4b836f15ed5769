package partition

import "github.com/puvela/twinkv/internal/core/base"

// The oldest writes are those of the first 1/oldestWriteDivisor of a stall.
const oldestWriteDivisor = 8

// applyOldestWrites follows a mode switch, which may have committed the writes of several seconds. An apply task answers
// its writes only when it ends, so the oldest ones get tasks of their own. The next flush queues the others.
func (p *Partition) applyOldestWrites() {
	var leaders []*replica
	oldestAt := p.now
	for _, r := range p.serial.watched {
		if r.leadership != nil && len(r.leadership.writes) > 0 && !r.isInstalling && r.canApply() {
			leaders, oldestAt = append(leaders, r.replica), min(oldestAt, r.leadership.writes[0].AcceptedAt)
		}
	}
	limit := oldestAt.Add(p.now.Sub(oldestAt) / oldestWriteDivisor)
	for _, r := range leaders {
		var through base.LogIndex
		for i := 0; i < len(r.leadership.writes) && r.leadership.writes[i].AcceptedAt <= limit; i++ {
			through = r.leadership.writes[i].index
		}
		r.applyCommittedEntries(min(through, r.group.GetCommitIndex()))
	}
	p.SubmitApplyTasks()
}
