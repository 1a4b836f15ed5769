package txcoordinator

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
)

// A recovery can keep a transaction in only some of its shards, and the home cannot see that. So after a recovery, each other shard
// with writes must confirm a replay or a rejection with a transaction.StepInspect. A new commit needs none, because its prepares
// have consulted the same receipts.

// ConfirmResult takes the result of the encoded transaction in data, which one entry of home has given without an attempt.
func (c *Coordinator) ConfirmResult(home Home, data []byte, result command.Result, epoch base.Epoch, call Call) {
	if command.DecodeCommand(data, &c.decoded) != nil {
		call.Fail(command.CodeLeadershipLost)
		return
	}
	r := &request{
		coordinator: c, home: home, requestID: c.decoded.RequestID, fingerprint: command.ComputeFingerprint(data),
		data: data, parts: transaction.Split(&c.decoded, c.host.GetShardCount()),
	}
	r.confirmResult(call, checkedResult{result, epoch})
}

// confirmResult passes call through the inspection and the copy check, if it needs them.
func (r *request) confirmResult(call Call, checked checkedResult) {
	needsInspection := r.needsInspection(&checked.result)
	if checked.result.IsImported = false; needsInspection {
		r.startInspection(call, checked)
	} else {
		r.releaseResult(call, checked)
	}
}

func (r *request) releaseResult(call Call, checked checkedResult) {
	if len(r.parts) > 1 && call.NeedsPrimaryCopies() {
		r.startCopyCheck(call, checked)
	} else {
		call.Acknowledge(checked.result, checked.epoch)
	}
}

func (r *request) needsInspection(result *command.Result) bool {
	if len(r.parts) < 2 || len(r.requestID) == 0 || r.reappliedParts != nil {
		return false
	}
	switch result.Status {
	case command.StatusApplied: // A backup has no receipts.
		return result.Replayed && !result.IsImported && (r.hasRecoveredHome() || r.coordinator.host.HasRecovery())
	case command.StatusPartlyApplied, command.StatusPartlyReverted:
		return false
	default:
		return r.hasRecoveredHome()
	}
}

func (r *request) hasRecoveredHome() bool { return r.home.GetTerm().GetRecoveryNumber() > 0 }

// startInspection takes call from r, which may end before the inspection does.
func (r *request) startInspection(call Call, checked checkedResult) {
	a := (&request{coordinator: r.coordinator, home: r.home, parts: r.parts, calls: []Call{call}}).addAttempt()
	a.checkedResult, a.inspections = &checked, make([]transaction.Inspection, len(r.parts))
	a.beginPhase(transaction.StepInspect, a.parts[1:])
	var decoded command.Command
	for index := 1; index < len(r.parts); index++ {
		if command.DecodeCommand(r.parts[index].Data, &decoded) != nil || len(decoded.Writes) == 0 {
			a.handleInspection(&a.parts[index], transaction.StatusDone)
			continue
		}
		a.inspections[index] = transaction.Inspection{
			Fingerprint: r.fingerprint, FirstKey: decoded.Writes[0].Key, IsCommitted: checked.result.Status == command.StatusApplied,
			VoteVersion: checked.result.Parts.FindVersion(r.parts[index].Shard),
		}
	}
	a.sendBurst()
}

func (a *attempt) handleInspection(p *part, status transaction.Status) {
	if status == transaction.StatusUnresolved {
		now := a.coordinator.host.GetInstant()
		a.scheduleRetry(p, now.Add(computeBackoff(now.Sub(p.startedAt))))
		return
	}
	p.state = partDone
	if a.pendingCount--; status != transaction.StatusDone {
		a.checkedResult.result = command.Result{Status: command.StatusPartlyApplied}
	} else if a.pendingCount > 0 {
		return
	}
	a.endAttempt()
	a.request.releaseResult(a.request.calls[0], *a.checkedResult)
}
