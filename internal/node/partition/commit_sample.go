package partition

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

// commitSampler remembers a recent commit index of a leader. A busy shard commits more than maxCurrentLag entries
// within the normal delay of a member.
type commitSampler struct {
	// earlierIndex was the commit index less than twice timing.ReportInterval before the last call of sampleCommit.
	earlierIndex base.LogIndex
	// latestIndex was the commit index at sampledAt.
	latestIndex base.LogIndex
	sampledAt   env.Instant
}

func (s *commitSampler) sampleCommit(now env.Instant, commit base.LogIndex) {
	switch age := now.Sub(s.sampledAt); {
	case s.sampledAt == 0 || age > timing.ReportInterval:
		*s = commitSampler{earlierIndex: commit, latestIndex: commit, sampledAt: now}
	case age >= timing.ReportInterval/2:
		*s = commitSampler{earlierIndex: s.latestIndex, latestIndex: commit, sampledAt: now}
	}
}
