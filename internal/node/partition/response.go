package partition

import (
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/node/responsegate"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// makeResponse returns the node's reusable response. Its state ID is read here, after the commit.
func (p *Partition) makeResponse(code command.Code) *command.Response {
	p.assertSerial()
	p.response = command.Response{Code: code, Generation: p.identity.Generation, StateID: p.identity.StateID, RecoveryToken: p.tokenGate.GetToken()}
	if p.topology != nil {
		p.response.TopologyVersion = p.topology.Version
	}
	return &p.response
}

// makeFailure returns a response that names the node to try next, if r knows one.
func (p *Partition) makeFailure(r *replica, code command.Code) *command.Response {
	response := p.makeResponse(code)
	switch {
	case code == command.CodeKeyOverloaded:
		response.Code, response.Leader = command.CodeOverloaded, p.options.Self.ID
	case r == nil:
	case r.leadership != nil && r.group.GetTransferTarget() != 0:
		response.Leader = r.group.GetTransferTarget().GetNode()
	case r.leadership == nil && r.hasReachableLeader():
		response.Leader = r.group.GetLeader().GetNode()
	}
	return response
}

// finishWrites hands the results of applied entries to the writes that proposed them.
func (r *replica) finishWrites(entries []raft.Entry, results []command.Result) {
	l, count := r.leadership, 0
	if l == nil {
		return
	}
	for i := 0; i < len(entries) && count < len(l.writes); i++ {
		write := &l.writes[count]
		if entries[i].Index != write.index || entries[i].Term != l.term {
			continue
		}
		count++
		write.result = results[i]
		r.trackHeldWrite(write.result.Status)
		r.acknowledgeWrite(write)
	}
	l.writes = dropFront(l.writes, count)
	if r.leadership == l {
		r.updateCountdown()
	}
}

func (r *replica) acknowledgeWrite(write *pendingWrite) {
	p := r.partition
	if commit := r.group.GetCommitIndex(); write.index > commit {
		invariants.Failf("shard=%d: acknowledgment of index=%d exceeds commit index=%d", r.shard, write.index, commit)
	}
	stateID := p.identity.StateID
	// An earlier ID could name a sync state for an entry that committed in one site.
	if commitStateID := r.group.GetCommitStateID(); stateID < commitStateID {
		invariants.Failf("I3: shard=%d: acknowledgment of index=%d has stateID=%d below commitStateID=%d",
			r.shard, write.index, stateID, commitStateID)
	}
	a := acknowledgment{*write, r, r.makeExposedLog(), write.result.Status != command.StatusApplied && r.mayHaveRevivableEntries()}
	write.Responder = nil
	if output := r.getStripe().output; output != nil {
		output.acknowledgments = append(output.acknowledgments, a)
		return
	}
	p.sendAcknowledgment(&a)
}

// acknowledgment is the outcome of an applied write. It is sent within the same input, and so with the same state ID.
type acknowledgment struct {
	write        pendingWrite
	leader       *replica
	exposed      responsegate.ExposedLog
	mayBeRevived bool
}

func (p *Partition) sendAcknowledgment(a *acknowledgment) {
	if a.write.hasSteps {
		if l := a.leader.leadership; l != nil && l.term == a.exposed.Term {
			l.transactions.HandleResults(&a.write.result)
		}
		return
	}
	if a.write.result.Status == command.StatusKeyLocked {
		a.leader.queueLockedWrite(&a.write)
		return
	}
	if a.write.result.Status == command.StatusWritesHeld { // The entry is in the log, which rules out a refusal (I10).
		a.write.SendResponse(p.makeResponse(command.CodeTimeout))
		p.releaseWrite(&a.write)
		return
	}
	if a.write.result.Status == command.StatusShardLocked { // With this code, the sender repeats the command.
		a.write.SendResponse(p.makeResponse(command.CodeLeadershipLost))
		p.releaseWrite(&a.write)
		return
	}
	if a.write.needsConfirmation {
		a.leader.confirmReplay(a)
		return
	}
	isInBothSites := a.write.requireBothSites || p.isInSync()
	if a.mayBeRevived && isInBothSites && a.leader.expectsConfirmation(a.exposed.Term) { // The repetition gets a final rejection.
		a.leader.failWrite(&a.write, command.CodeLeadershipLost)
		return
	}
	write, response := &a.write, p.makeResponse(command.CodeOK)
	response.Result = write.result
	response.BothSites, response.MayBeRevived = isInBothSites, a.mayBeRevived
	latency := p.now.Sub(write.AcceptedAt)
	p.load.CompleteRequest(write.size, latency)
	p.load.AddExemptSize(-write.exemptSize)
	write.AcceptedAt = write.AcceptedAt.Add(-write.lockedDuration)
	if write.requireBothSites && write.Responder != nil && !p.gate.IsInBothSites(&a.exposed) {
		p.gate.WaitForFloor(&write.Waiter, response, a.exposed, 0, true)
		return
	}
	p.traffic.RecordWrite(response, p.now.Sub(write.AcceptedAt))
	p.scheduler.ObserveWrite(latency)
	p.gate.SendResponse(&write.Waiter, response, a.exposed.Epoch)
}
