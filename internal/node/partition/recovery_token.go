package partition

import (
	"math"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/node/responsegate"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// refuseEarlierCall answers request if its claim lacks a recovery of the shard, and reports whether it did.
func (r *replica) refuseEarlierCall(w responsegate.Waiter, request *command.Request) bool {
	p := r.partition
	refusal := p.tokenGate.CheckClaim(request.Claim, r.shard, r.recoveryClock, p.now)
	if refusal.Age == 0 || p.checkLeader(r) != command.CodeOK {
		return false
	}
	refused := w // Only this copy escapes to the heap.
	p.runSerially(r.shard, func() {
		response := p.makeResponse(command.CodeNotServing)
		response.ClaimRefusal = refusal
		refused.SendResponse(response)
	})
	return true
}

// checkTokenCondition returns the data of the log entry for a write, or the reason to append none.
func (r *replica) checkTokenCondition(request *command.Request) ([]byte, command.Code) {
	if !request.Claim.IsCondition {
		return request.Command, command.CodeOK
	}
	switch r.computeTokenVerdict(request.Claim.Token) {
	case recoverytoken.VerdictUnsupported:
		return nil, command.CodeInvalid
	case recoverytoken.VerdictOutdated:
		return command.ReplayOnly{Token: r.partition.tokenGate.GetToken(), Command: request.Command}.Encode(), command.CodeOK
	case recoverytoken.VerdictCurrent:
		return request.Command, command.CodeOK
	default:
		return nil, command.CodeNotServing
	}
}

// computeTokenVerdict requires a leader.
func (r *replica) computeTokenVerdict(token recoverytoken.Token) recoverytoken.Verdict {
	l := r.leadership
	if !l.hasTokenEvidence {
		l.tokenEvidence, l.hasTokenEvidence = r.readTokenEvidence()
	}
	verdict := r.partition.tokenGate.CheckCondition(token, r.shard, l.tokenEvidence)
	if verdict == recoverytoken.VerdictCurrent && !l.hasTokenEvidence {
		return recoverytoken.VerdictUnknown
	}
	return verdict
}

// readTokenEvidence reads the stored state and all later entries. The result holds for the whole leadership, whose own
// entries never have a higher token than the node.
func (r *replica) readTokenEvidence() (evidence recoverytoken.LogEvidence, isComplete bool) {
	token, appliedIndex, err := r.partition.store.ReadRecoveryToken(r.shard)
	if err != nil || appliedIndex+1 < r.group.GetFirstIndex() {
		return evidence, false
	}
	evidence.Token = token
	for _, entry := range r.group.GetEntries(appliedIndex+1, r.group.GetLastID().Index, math.MaxInt) {
		if entry.Kind != raft.EntryNormal {
			continue
		}
		if replay := command.DecodeReplayOnly(entry.Data); replay != nil {
			evidence.Token = max(evidence.Token, replay.Token)
		}
	}
	if recoveries := r.group.GetConfig().Recoveries; len(recoveries) > 0 {
		evidence.RecoveryNumber = recoveries[len(recoveries)-1].Term.GetRecoveryNumber()
	}
	return evidence, true
}
