package mode

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
)

// Guard is the controllers' promise about async states that no majority of a node set has prepared. The zero value
// promises nothing. A forced state is exempt, which is the one assumption of a verdict that relies on a Guard.
//
// Each version of a node set has one Guard, and a promotion relies on that of the newest version among a majority.
// The controllers therefore honor a Guard from before any node receives it, until a majority of each set has
// persisted a later one. A change of the settings behind a cut link cannot weaken it.
type Guard struct {
	// IsManual promises that no such state starts.
	IsManual bool
	// ArbiterAddress, if not empty, promises that the arbiter there has recorded such a state before it starts.
	ArbiterAddress string
	// ArbiterID is the history of the arbiter in which the record must be. An arbiter with another ID may have
	// forgotten a record or a fence. It is zero, and the promise proves nothing, until the arbiter first answers.
	ArbiterID uint64
}

// ArbiterReply is the latest state of the arbiter at Settings.ArbiterAddress, or zero if it has not answered.
type ArbiterReply struct {
	ID uint64
	// StateID is the highest async state that it has recorded in this generation.
	StateID  base.StateID
	IsFenced bool
}

// listGuards returns every Guard on which a promotion may rely.
func (s *State) listGuards() []Guard {
	if s.Guard == (Guard{}) {
		return s.PreviousGuards
	}
	return append(slices.Clip(s.PreviousGuards), s.Guard)
}

// computeGuard returns the Guard that the settings and the running arbiter call for.
func computeGuard(input *Input) Guard {
	guard := Guard{
		IsManual:       input.Settings.AsyncPolicy == topology.AsyncManual,
		ArbiterAddress: input.Settings.ArbiterAddress, ArbiterID: input.Arbiter.ID,
	}
	if guard.ArbiterID == 0 && guard.ArbiterAddress == input.State.Guard.ArbiterAddress {
		guard.ArbiterID = input.State.Guard.ArbiterID
	}
	return guard
}

// decideGuard publishes a changed Guard with new versions of the node sets, or drops those that it has superseded.
func (m *Machine) decideGuard(input *Input) *State {
	state, guard := input.State, computeGuard(input)
	if guard != state.Guard {
		isCurrent := func(other Guard) bool { return other == guard }
		state.PreviousGuards = slices.DeleteFunc(slices.Clone(state.listGuards()), isCurrent)
		state.Guard = guard
		for site := range state.Sets {
			if len(state.Sets[site].Nodes) > 0 {
				state.Sets[site].Version++
			}
		}
		return &state
	}
	// Unlike in isSetPersisted, a removed node does not count: behind a cut link it has not heard of its removal.
	if len(state.PreviousGuards) > 0 && state.HasMajorities(m.makeSetVersionTest(&state)) {
		state.PreviousGuards = nil
		return &state
	}
	return nil
}

// makeSetVersionTest returns a test of whether a node has persisted the version of its site's set in state.
func (m *Machine) makeSetVersionTest(state *State) func(base.NodeID) bool {
	return func(node base.NodeID) bool {
		report, hasReport := m.reports[node]
		return hasReport && report.SetVersion >= state.Sets[report.Site].Version
	}
}

// isPrepared reports whether every promotion would learn of the state id, because it reads a majority of a node set.
func (m *Machine) isPrepared(state *State, id base.StateID) bool {
	hasSetVersion := m.makeSetVersionTest(state)
	return state.HasMajorities(func(node base.NodeID) bool {
		return hasSetVersion(node) && m.reports[node].PreparedID >= id
	})
}

// isAnnounced reports whether a node or the arbiter has stored the async state id. No verdict can rule that state
// out any more, so the cluster passes through it even if the impairment has ended.
func (m *Machine) isAnnounced(input *Input, id base.StateID) bool {
	// Order-independent: any match gives the same result.
	for _, report := range m.reports {
		if report.PreparedID == id {
			return true
		}
	}
	return input.Arbiter.StateID == id
}

// findGuardViolation returns what the async state id must wait for to honor every Guard, or "".
func (m *Machine) findGuardViolation(input *Input, id base.StateID) string {
	if m.isPrepared(&input.State, id) {
		return ""
	}
	arbiter := input.Arbiter
	for _, guard := range input.State.listGuards() {
		switch {
		case guard.IsManual:
			return "the secondary site, which relies on async_policy=manual"
		case guard.ArbiterAddress != input.Settings.ArbiterAddress:
			return "the secondary site, which relies on the former arbiter at " + guard.ArbiterAddress
		case arbiter.IsFenced:
			return "the secondary site, because the arbiter is fenced"
		case arbiter.StateID != id:
			return fmt.Sprintf("the secondary site or the arbiter to record state %d", id)
		case guard.ArbiterID != 0 && guard.ArbiterID != arbiter.ID:
			return "the secondary site, because the restarted arbiter may have lost a fence"
		}
	}
	return ""
}

// announceAsync asks the node sets and the arbiter to store the async state id. It returns what that state must wait
// for, or "". Without a Guard it does nothing.
func (m *Machine) announceAsync(input *Input, id base.StateID) (waitingFor string) {
	state := &input.State
	if len(state.listGuards()) == 0 {
		return ""
	}
	isForced := state.ForcedID == id
	if state.Guard.IsManual && !state.Maintenance && !isForced {
		m.announcedAt, m.isAsyncBlocked = 0, true
		return "the secondary site or an operator, because async_policy=manual"
	}
	m.preparedID = id
	m.announcedAt = cmp.Or(m.announcedAt, input.Now)
	isOverdue := input.Now.Sub(m.announcedAt) >= timing.AnnouncementTimeout
	// A forced state is announced too, so that it escapes a verdict only if nobody could store it.
	if isForced && isOverdue && !input.Arbiter.IsFenced {
		return ""
	}
	waitingFor = m.findGuardViolation(input, id)
	m.isAsyncBlocked = isOverdue && waitingFor != ""
	return waitingFor
}

// withdrawAnnouncement returns the State that withdraws the announcement of a canceled maintenance, or nil. With the manual
// policy the cluster does not pass through that async state, so the announcement would prevent every later proof.
//
// A node forgets an announcement when a new version of its set arrives from an earlier state. isPrepared counts only nodes
// with the current version, so the state cannot start on the strength of an announcement that a node may forget.
func (m *Machine) withdrawAnnouncement(input *Input) *State {
	state := input.State
	if !state.Guard.IsManual || state.ActiveID.GetMode() == base.ModeAsync || findOperatorCause(&state) != "" {
		return nil
	}
	hasSetVersion := m.makeSetVersionTest(&state)
	hasAnnouncement := func(node base.NodeID) bool {
		return hasSetVersion(node) && m.reports[node].PreparedID == state.ActiveID.GetNextAsync()
	}
	for site, set := range state.Sets {
		if slices.ContainsFunc(set.Nodes, hasAnnouncement) {
			state.Sets[site].Version++
			return &state
		}
	}
	return nil
}

// IsAsyncBlocked reports whether only a Guard prevented the switch to async in the last decision.
func (m *Machine) IsAsyncBlocked() bool { return m.isAsyncBlocked }

// IsSyncProvable reports whether the secondary site could rule out the next async state. A Guard's arbiter counts
// only if isArbiterUp.
func (m *Machine) IsSyncProvable(input *Input, isArbiterUp bool) bool {
	state := &input.State
	nextID := state.ActiveID.GetNextAsync()
	if state.getConfirmedActiveID().GetMode() != base.ModeSync || state.ForcedID == nextID {
		return false
	}
	if m.preparedID == nextID || m.isAnnounced(input, nextID) || !state.HasMajorities(m.makeSetVersionTest(state)) {
		return false
	}
	return state.Guard.IsManual || isArbiterUp && state.Guard.ArbiterID == input.Arbiter.ID
}
