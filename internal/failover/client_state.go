package failover

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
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
		p.AmendReport(report.Generation, report.StateID, clientSource, now)
		if amended := p.describeNode().Promotion; amended != state.Promotion {
			p.mergeRecord(amended, done)
		} else {
			done()
		}
		return
	}
	// A node that lags may ignore a true report. The majority that prepared the previous state stores it.
	ceiling := base.StateID(max(state.ActiveStateId, state.PreparedStateId, state.ControllerStateId)).GetNextAsync()
	if report.StateID > ceiling || report.StateID <= p.getClientStateID(report.Generation) {
		done()
		return
	}
	// The previous generation's report stays, as evidence against the promotion that ended it.
	p.record.ClientStates = slices.DeleteFunc(p.record.ClientStates, func(stored *failoverpb.ClientState) bool {
		return stored.Generation+1 != state.Generation
	})
	p.record.ClientStates = append(p.record.ClientStates, &failoverpb.ClientState{Generation: state.Generation, StateId: uint64(report.StateID)})
	p.saveRecord(done)
}

// AmendForClientState applies a report about the ended generation that arrived after the plan was chosen. The host
// calls it when it has entered the next generation.
func (p *Participant) AmendForClientState(ended base.Generation, now time.Time) {
	p.AmendReport(ended, p.getClientStateID(ended), clientSource, now)
}

// getClientStateID returns the highest state ID that a client has reported for generation, or zero.
func (p *Participant) getClientStateID(generation base.Generation) base.StateID {
	for _, stored := range p.record.ClientStates {
		if stored.Generation == uint32(generation) {
			return base.StateID(stored.StateId)
		}
	}
	return 0
}
