package mode

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
)

// Nodes learn of an async state at different times. Without a barrier, one could acknowledge a write that only the primary
// site has, while another still tags the client's next write with an epoch of the sync state. A promotion that keeps the
// entries of the sync state would then keep the second write without the first.
//
//  1. A node that persists the async state holds every response that exposes data.
//  2. Once all Input.BarrierNodes have reported the state, the controller leader announces BarrierRelease.
//  3. Each node that was still holding reports that. A node whose hold has timed out, or that has restarted, does not.
//  4. If all have, the barrier is complete: every entry below the state's first epoch precedes every response of that
//     state. The secondary nodes store that fact for a promotion.
//
// A barrier that fails costs that proof and nothing else.

// BarrierPhase tells a node whether it must hold its responses.
type BarrierPhase uint8

const (
	// BarrierNone means that the active state has no barrier, or that its result is committed.
	BarrierNone BarrierPhase = iota
	// BarrierHold means that a node may not have persisted the active state.
	BarrierHold
	// BarrierRelease means that all have.
	BarrierRelease
)

// GetBarrierPhase returns the phase of the active state of state.
func (m *Machine) GetBarrierPhase(state *State) BarrierPhase {
	switch {
	case !state.IsBarrierPending:
		return BarrierNone
	case m.activeID == state.ActiveID && m.isBarrierReleased:
		return BarrierRelease
	default:
		return BarrierHold
	}
}

// canCompleteBarrier is false if a barrier would only delay responses, because a node is known to be down.
func (m *Machine) canCompleteBarrier(input *Input) bool {
	isDown := func(node base.NodeID) bool { return !m.hasFreshReport(input.Now, node) }
	return len(input.BarrierNodes) > 0 && !slices.ContainsFunc(input.BarrierNodes, isDown)
}

// decideBarrier returns the State that ends the pending barrier, or nil.
func (m *Machine) decideBarrier(input *Input) *State {
	state := input.State
	m.barrierDeadline = cmp.Or(m.barrierDeadline, input.Now.Add(timing.BarrierReportTimeout))
	lacksState := func(node base.NodeID) bool { return m.reports[node].StateID < state.ActiveID }
	lacksHold := func(node base.NodeID) bool { return m.reports[node].BarrierID != state.ActiveID }
	m.isBarrierReleased = m.isBarrierReleased || !slices.ContainsFunc(input.BarrierNodes, lacksState)
	switch {
	case !slices.ContainsFunc(input.BarrierNodes, lacksHold):
		state.CompleteBarrierID = state.ActiveID
	case input.Now < m.barrierDeadline:
		m.waitingFor = fmt.Sprintf("the primary site's storage nodes to persist state %d", state.ActiveID)
		return nil
	}
	state.IsBarrierPending = false
	return &state
}
