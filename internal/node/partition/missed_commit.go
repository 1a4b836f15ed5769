package partition

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
)

const missedCommitInterval = 10 * time.Second

// missedCommitState finds the followers of idle shards that have lost a raft.MessageCommit, which no leader repeats.
// They would not apply their last entries before the next write.
type missedCommitState struct {
	checkedAt env.Instant
	// commitIndexes has the commit index of each replica that had an uncommitted entry at checkedAt.
	commitIndexes map[base.ShardID]base.LogIndex
}

func (p *Partition) requestMissedCommits() {
	if p.now.Sub(p.missedCommits.checkedAt) < missedCommitInterval || !p.isServing {
		return
	}
	previous := p.missedCommits.commitIndexes
	p.missedCommits = missedCommitState{p.now, map[base.ShardID]base.LogIndex{}}
	for r := range p.iterateReplicas {
		if index := r.group.GetCommitIndex(); index < r.group.GetLastID().Index {
			if p.missedCommits.commitIndexes[r.shard] = index; previous[r.shard] == index {
				r.group.RequestCommit()
			}
		}
	}
}
