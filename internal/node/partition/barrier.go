package partition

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

// beginState tags later entries with the active state, and starts the hold if that state is async.
func (p *Partition) beginState() {
	p.snapshots.machine.RaiseEpoch(p.identity.StateID.GetFirstEpoch())
	p.barrier.deadline, p.barrier.wasServing = p.now.Add(timing.BarrierTimeout), p.isServing
}

func (p *Partition) isBarrierHeld() bool {
	return p.barrier.releasedID < p.identity.StateID && p.identity.StateID.GetMode() == base.ModeAsync
}

// SetBarrierPhase implements that method of agent.Host. stateID may not be durable yet.
func (p *Partition) SetBarrierPhase(stateID base.StateID, phase mode.BarrierPhase) (hasHeld bool) {
	if phase == mode.BarrierHold || stateID <= p.barrier.releasedID {
		return false
	}
	p.releaseBarrier(stateID)
	return phase == mode.BarrierRelease && stateID == p.identity.StateID && p.barrier.wasServing
}

func (p *Partition) releaseBarrier(stateID base.StateID) {
	p.barrier.releasedID = stateID
	epochHost{p}.ReleaseResponses()
}

// advanceBarrier handles the timeout of the hold, and returns when it must be called again.
func (p *Partition) advanceBarrier() env.Instant {
	switch {
	case !p.isBarrierHeld() || !p.isServing:
		return env.Never
	case p.now < p.barrier.deadline:
	case p.isInSecondarySite():
		// The controller does not ask this node whether it has held, so it must not answer. Its clients retry, while it
		// hands its leaderships over.
		held := p.snapshots.heldResponses
		p.snapshots.heldResponses, p.barrier.deadline = nil, p.now.Add(timing.BarrierTimeout)
		for index := range held {
			p.respond(&held[index].waiter, p.makeResponse(command.CodeLeadershipLost))
		}
	default:
		p.logger.Warn("the barrier of the switch to async timed out", "state_id", p.identity.StateID)
		p.releaseBarrier(p.identity.StateID)
		return env.Never
	}
	return p.barrier.deadline
}

// expireHeldResponses fails the requests that reach their deadline during the hold (I10).
func (p *Partition) expireHeldResponses() {
	for index := 0; index < len(p.snapshots.heldResponses) && p.isBarrierHeld(); index++ {
		if held := &p.snapshots.heldResponses[index]; held.deadline <= p.now {
			p.respond(&held.waiter, p.makeResponse(command.CodeTimeout))
		}
	}
}

// hasRecentEchoes reports whether a majority has answered this node within timing.AppendEchoTimeout. The barrier omits a
// removed node once the others have ignored it for that long, so it must then append no command.
func (r *replica) hasRecentEchoes() bool {
	p := r.partition
	return r.group.HasQuorumAmong(func(id base.ReplicaID) bool {
		remote := p.findPeer(id.GetNode())
		return id == r.group.GetID() || remote != nil && p.now.Sub(remote.UnshiftedEchoedAt) < timing.AppendEchoTimeout
	})
}
