package partition

import (
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

const (
	// replanIntervalPerReplica is about a hundred times the cost of one visit that plans.
	replanIntervalPerReplica = 500 * time.Microsecond
	maxReplanInterval        = timing.FailoverInterval
)

// replanPacer coalesces the invalidations of all plans that follow changes in the punctuality of peers. On nodes that are short
// of CPU, those changes occur in every tick, and planning for all replicas would take the rest of the CPU.
type replanPacer struct {
	isRequested bool
	// allowedAt is the earliest instant of the next paced invalidation.
	allowedAt env.Instant
}

// takeRequest reports whether a requested invalidation of the plans of replicaCount replicas may run at now.
func (p *replanPacer) takeRequest(now env.Instant, replicaCount int) bool {
	if !p.isRequested || now < p.allowedAt {
		return false
	}
	*p = replanPacer{allowedAt: now.Add(min(time.Duration(replicaCount)*replanIntervalPerReplica, maxReplanInterval))}
	return true
}
