package responsegate

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

// barrierState is the node's part in the barrier of a switch to async, which barrier.go of package mode describes.
type barrierState struct {
	// releasedID is the highest state in which the node need not hold responses.
	releasedID base.StateID
	// deadline is when the hold of the active state times out.
	deadline env.Instant
	// wasServing is set if the node was serving when it persisted the active state. Otherwise an earlier process may
	// have answered in that state.
	wasServing bool
}

// BeginState tags later entries with the active state, and starts the hold if that state is async.
func (g *Gate) BeginState(now env.Instant) {
	g.epochs.RaiseEpoch(g.stateID.GetFirstEpoch())
	g.barrier.deadline, g.barrier.wasServing = now.Add(timing.BarrierTimeout), g.isServing
}

// IsBarrierHeld reports whether the active state is async, and its barrier is not released.
func (g *Gate) IsBarrierHeld() bool {
	return g.barrier.releasedID < g.stateID && g.stateID.GetMode() == base.ModeAsync
}

// SetBarrierPhase implements that method of agent.Host. stateID may not be durable yet.
func (g *Gate) SetBarrierPhase(stateID base.StateID, phase mode.BarrierPhase) (hasHeld bool) {
	if phase == mode.BarrierHold || stateID <= g.barrier.releasedID {
		return false
	}
	g.ReleaseBarrier(stateID)
	return phase == mode.BarrierRelease && stateID == g.stateID && g.barrier.wasServing
}

// ReleaseBarrier ends the holds of all states through stateID.
func (g *Gate) ReleaseBarrier(stateID base.StateID) {
	g.barrier.releasedID = stateID
	g.ReleaseResponses()
}

// AdvanceBarrier handles the timeout of the hold, and returns when it must be called again.
func (g *Gate) AdvanceBarrier(now env.Instant) env.Instant {
	switch {
	case !g.IsBarrierHeld() || !g.isServing:
		return env.Never
	case now < g.barrier.deadline:
	case g.host.IsInSecondarySite():
		// The controller does not ask this node whether it has held, so it must not answer. Its clients retry, while it
		// hands its leaderships over.
		held := g.held
		g.held, g.barrier.deadline = nil, now.Add(timing.BarrierTimeout)
		for index := range held {
			g.sendFailure(&held[index].Waiter, command.CodeLeadershipLost)
		}
	default:
		g.logger.Warn("the barrier of the switch to async timed out", "state_id", g.stateID)
		g.ReleaseBarrier(g.stateID)
		return env.Never
	}
	return g.barrier.deadline
}

// expireHeldResponses fails the requests that reach their deadline during the hold (I10).
func (g *Gate) expireHeldResponses(now env.Instant) {
	for index := 0; index < len(g.held) && g.IsBarrierHeld(); index++ {
		if held := &g.held[index]; held.Deadline <= now {
			g.sendFailure(&held.Waiter, command.CodeTimeout)
		}
	}
}
