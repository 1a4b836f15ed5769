package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

// commitRecordInterval bounds the age of the commit indexes on the disk. Raft does not need them. But an export without a
// majority of a shard's disks can put back only the entries that one of its disks knows to have committed.
const commitRecordInterval = 2 * timing.TickInterval

// commitRecorder collects the shards whose commit index has advanced since savedAt.
type commitRecorder struct {
	savedAt env.Instant
	// shards may have repetitions.
	shards []base.ShardID
}

func (p *Partition) saveDueCommitIndexes() {
	if p.now.Sub(p.commits.savedAt) >= commitRecordInterval {
		p.saveCommitIndexes()
	}
}

func (p *Partition) saveCommitIndexes() {
	c := &p.commits
	if len(c.shards) == 0 {
		return
	}
	slices.Sort(c.shards)
	for _, shard := range slices.Compact(c.shards) {
		if r := p.findReplica(shard); r != nil {
			p.log.SaveHardState(shard, r.group.GetID(), r.group.GetHardState())
		}
	}
	p.log.CallAfterSync(func() {})
	c.savedAt, c.shards = p.now, c.shards[:0]
}
