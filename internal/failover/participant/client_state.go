package participant

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/recovery/verdict"
)

const clientSource = "a client's report"

// NoteClientState stores a client's report as evidence for the next promotion, or amends the last one with it. It
// calls done once that is durable. A report never changes the node's active state. One that cannot be true is
// ignored, so that it outranks no true one.
func (p *Participant) NoteClientState(report command.StateReport, now time.Time, done func()) {
	state := p.describeNode()
	if state.ClusterId == 0 || state.ClusterId != uint64(report.ClusterID) {
		done()
		return
	}
	if state.Generation != uint32(report.Generation) {
		p.amendForClient(report.Generation, report.StateID, now)
		if amended := p.describeNode().Promotion; amended != state.Promotion {
			p.mergeRecord(amended, done)
		} else {
			done()
		}
		return
	}
	if isExcludedByLease(state, report.StateID, now) {
		done()
		return
	}
	// A node that lags may ignore a true report. The majority that prepared the previous state stores it.
	// That majority may have been rolled back, so a disk that is not current also stores a report above its ceiling.
	ceiling := computeReportCeiling(state)
	plausibleID, unverifiedID := p.getClientStateIDs(report.Generation)
	switch id := report.StateID; {
	case id > plausibleID && id <= ceiling:
		plausibleID = id
	case !state.DiskCurrent && id > max(ceiling, unverifiedID) && id <= ceiling+failoverpb.MaxForgottenStateCount:
		unverifiedID = id
	default:
		done()
		return
	}
	// The previous generation's report stays, as evidence against the promotion that ended it.
	p.record.ClientStates = slices.DeleteFunc(p.record.ClientStates, func(stored *failoverpb.ClientState) bool {
		return stored.Generation+1 != state.Generation
	})
	p.record.ClientStates = append(p.record.ClientStates, &failoverpb.ClientState{Generation: state.Generation, StateId: uint64(plausibleID)})
	if unverifiedID > plausibleID {
		p.record.ClientStates = append(p.record.ClientStates, &failoverpb.ClientState{Generation: state.Generation, StateId: uint64(unverifiedID)})
	}
	p.saveRecord(done)
}

// AmendForClientState applies a report about the ended generation that arrived after the plan was chosen. The host
// calls it when it has entered the next generation.
func (p *Participant) AmendForClientState(ended base.Generation, now time.Time) {
	plausibleID, unverifiedID := p.getClientStateIDs(ended)
	p.amendForClient(ended, plausibleID, now)
	p.amendForClient(ended, unverifiedID, now)
}

// amendForClient ignores stateID if the promotion has read the state of every node that can have sent it to a client.
func (p *Participant) amendForClient(generation base.Generation, stateID base.StateID, now time.Time) {
	if record := p.describeNode().Promotion; record != nil && !verdict.KnowsEveryNodeState(record.Report) {
		p.AmendReport(generation, stateID, clientSource, now)
	}
}

// isExcludedByLease reports whether I6 rules out that stateID has started. The lease must be unexpired on both clocks, because
// the monotonic one stops in a suspended machine, and the wall clock can step back.
func isExcludedByLease(state *failoverpb.NodeState, stateID base.StateID, now time.Time) bool {
	lease := state.Lease
	isHeld := lease != nil && state.Admitted && state.DiskCurrent && !state.ControlledLocally && lease.StateId == state.ActiveStateId
	return isHeld && lease.RemainingNs > 0 && now.Before(lease.Deadline.AsTime()) && stateID >= base.StateID(lease.StateId+1).GetNextAsync()
}

// computeReportCeiling returns the highest state ID that can have started without the node that state describes.
func computeReportCeiling(state *failoverpb.NodeState) base.StateID {
	return base.StateID(max(state.ActiveStateId, state.PreparedStateId, state.ControllerStateId)).GetNextAsync()
}

// selectClientStateID returns the highest reported state ID that state does not refute, or zero.
func (p *Participant) selectClientStateID(state *failoverpb.NodeState) base.StateID {
	plausibleID, unverifiedID := p.getClientStateIDs(base.Generation(state.Generation))
	if state.DiskCurrent && unverifiedID > computeReportCeiling(state) {
		return plausibleID
	}
	return max(plausibleID, unverifiedID)
}

// getClientStateIDs returns the highest state IDs that clients have reported for generation, or zero. plausibleID,
// the generation's first element of ClientStates, was within the node's ceiling. unverifiedID, the second, exceeded it.
func (p *Participant) getClientStateIDs(generation base.Generation) (plausibleID, unverifiedID base.StateID) {
	target := &plausibleID
	for _, stored := range p.record.ClientStates {
		if stored.Generation == uint32(generation) {
			*target = base.StateID(stored.StateId)
			target = &unverifiedID
		}
	}
	return plausibleID, unverifiedID
}
