package moveplanner

import (
	"fmt"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

// repairProgress follows one repair or drain. The zero value means that none runs. A new controller leader counts
// from the replicas that remain.
type repairProgress struct {
	startedAt env.Instant
	// zeroSince is since when remainingCount is zero, or zero.
	zeroSince env.Instant
	// totalCount includes the replicas of every loss or drain that joined the repair. It is at least remainingCount.
	totalCount, remainingCount int
	// unassignedCount is the part of remainingCount that has no destination node yet.
	unassignedCount int
	// isAudited is set once the start is in the audit log.
	isAudited bool
}

func (p *repairProgress) isRunning() bool { return p.totalCount > 0 }

// isConfirming reports that no replica seems to remain. A new replica counts as current until its transfer starts, so
// the repair ends only once later reports agree.
func (p *repairProgress) isConfirming() bool { return p.zeroSince != 0 }

// setUnassignedCount precedes setRemainingCount. Only another loss or drain raises count. Adding the increase to
// totalCount preserves the number of rebuilt replicas, from which describeProgress computes the rate.
func (p *repairProgress) setUnassignedCount(count int) {
	if p.isRunning() {
		p.totalCount += max(count-p.unassignedCount, 0)
	}
	p.unassignedCount = count
}

// setRemainingCount takes the number of replicas that wait for a node or are being copied.
func (p *repairProgress) setRemainingCount(now env.Instant, count int) {
	if !p.isRunning() {
		*p = repairProgress{startedAt: now, unassignedCount: p.unassignedCount}
	}
	p.totalCount, p.remainingCount = max(p.totalCount, count), count
	switch {
	case count > 0:
		p.zeroSince = 0
	case p.zeroSince == 0:
		p.zeroSince = now
	case now.Sub(p.zeroSince) >= timing.ReportTimeout:
		*p = repairProgress{}
	}
}

// describeProgress assumes that the remaining replicas are as large as the rebuilt ones.
func (p *repairProgress) describeProgress(now env.Instant) string {
	rebuiltCount := p.totalCount - p.remainingCount
	text := fmt.Sprintf("rebuilding replicas: %d of %d done", rebuiltCount, p.totalCount)
	if rebuiltCount == 0 {
		return text
	}
	remaining := now.Sub(p.startedAt) / time.Duration(rebuiltCount) * time.Duration(p.remainingCount)
	return fmt.Sprintf("%s, about %s left", text, remaining.Round(time.Second))
}
