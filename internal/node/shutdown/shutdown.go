package shutdown

import (
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

// Roles are the leaderships and votes of the stopping node.
type Roles interface {
	// IsNeededForMajority reports whether an exit would stop a shard that can get a third voter.
	IsNeededForMajority() bool
	// BeginHandover asks the leaders of all shards to move the roles to other nodes.
	BeginHandover()
	// CountVotingDuties returns the number of roles that remain to be moved.
	CountVotingDuties() int
}

// Procedure is one planned stop.
type Procedure struct {
	roles       Roles
	startedAt   env.Instant
	minDuration time.Duration
	// neededSince is the start of the period in which IsNeededForMajority has held, or env.Never.
	neededSince   env.Instant
	isHandingOver bool
	// dutyCount is the last result of CountVotingDuties. stallDuration has passed since it last decreased.
	dutyCount     int
	stallDuration time.Duration
	advancedAt    env.Instant
}

// NewProcedure returns a stop that is requested at now, and lasts at least minDuration.
func NewProcedure(now env.Instant, roles Roles, minDuration time.Duration) *Procedure {
	return &Procedure{roles: roles, startedAt: now, minDuration: minDuration, neededSince: env.Never}
}

// Advance takes the next step, and reports whether the node may exit. Call it once per tick.
func (p *Procedure) Advance(now env.Instant) (mayExit bool) {
	if now.Sub(p.startedAt) >= timing.MaxStopDuration {
		return true
	}
	interval := now.Sub(p.advancedAt)
	p.advancedAt = now
	if p.isAwaitingMajority(now) {
		return false // The same fault may block the handover, so this time does not count as its stall.
	}
	p.stallDuration += interval
	if !p.isHandingOver {
		p.isHandingOver, p.stallDuration = true, 0
		p.roles.BeginHandover()
	}
	dutyCount := p.roles.CountVotingDuties()
	if dutyCount < p.dutyCount {
		p.stallDuration = 0
	}
	p.dutyCount = dutyCount
	return (dutyCount == 0 || p.stallDuration >= timing.HandoverTimeout) && now.Sub(p.startedAt) >= p.minDuration
}

func (p *Procedure) isAwaitingMajority(now env.Instant) bool {
	if !p.roles.IsNeededForMajority() {
		p.neededSince = env.Never
		return false
	}
	p.neededSince = min(p.neededSince, now)
	return now.Sub(p.neededSince) < timing.SafeStopTimeout
}
