package failover

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// NoteClientState stores a client's report as evidence, and calls done once that is durable. A report never
// changes the node's active state. One that cannot be true is ignored, so that it outranks no true one.
func (p *Participant) NoteClientState(report command.StateReport, done func()) {
	state := p.host.DescribeNode()
	// A node that lags may ignore a true report. The majority that prepared the previous state stores it.
	ceiling := base.StateID(max(state.ActiveStateId, state.PreparedStateId, state.ControllerStateId)).GetNextAsync()
	isOwnGeneration := state.ClusterId == uint64(report.ClusterID) && state.Generation == uint32(report.Generation)
	if state.ClusterId == 0 || !isOwnGeneration || report.StateID > ceiling || report.StateID <= p.getClientStateID(report.Generation) {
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

// getClientStateID returns the highest state ID that a client has reported for generation, or zero.
func (p *Participant) getClientStateID(generation base.Generation) base.StateID {
	for _, stored := range p.record.ClientStates {
		if stored.Generation == uint32(generation) {
			return base.StateID(stored.StateId)
		}
	}
	return 0
}
