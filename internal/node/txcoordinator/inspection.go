package txcoordinator

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/node/txmessage"
)

// A recovery, a salvage, a restore or a revert can leave a transaction in only some of its shards, and the home cannot see that.
// So each other shard with writes must confirm a stored success with a transaction.StepInspect. So it must a rejection, if the
// home can have lost a success. A new commit needs none, because its prepares have consulted the same receipts.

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
	checked := checkedResult{result: result, epoch: epoch}
	r.confirmResult([]Call{call}, checked, r.needsInspection(&checked))
}

// confirmResult takes the result for the first of calls. They share one inspection.
func (r *request) confirmResult(calls []Call, checked checkedResult, needsInspection bool) {
	if needsInspection {
		r.startInspection(calls, checked)
		return
	}
	for _, call := range calls {
		r.releaseResult(call, checked)
		markReplayed(&checked.result)
	}
}

// markReplayed makes result that of a later call of the same execution.
func markReplayed(result *command.Result) {
	result.Replayed = result.Replayed || result.Status != command.StatusRequestIDReused
}

// releaseResult passes call through the copy check, if it needs that.
func (r *request) releaseResult(call Call, checked checkedResult) {
	result := &checked.result
	if result.Status == command.StatusPartlyApplied {
		isRemembered := r.retryRule == transaction.RetryByEachShard && result.CommitEpoch <= r.rewoundCommitEpoch
		if summary := r.home.GetSummary(); isRemembered || summary.MayHaveExpired(result.CommitEpoch) { // The home may have written its part too.
			result.Status = command.StatusPartlyReverted
		}
	}
	if result.IsImported, result.CommitEpoch = false, 0; len(r.parts) > 1 && call.NeedsPrimaryCopies() {
		r.startCopyCheck(call, checked)
	} else {
		call.Acknowledge(checked.result, checked.epoch)
	}
}

// needsHomeInspection reports whether the home has given c without a verdict on each of its keys. A restored home can have keys
// of any shard of the backup.
func (c *checkedResult) needsHomeInspection() bool {
	return c.result.IsImported || c.isFromRejection && c.result.Status == command.StatusApplied
}

func (r *request) needsInspection(checked *checkedResult) bool {
	result := &checked.result
	if len(r.parts) < 2 && !checked.needsHomeInspection() || len(r.requestID) == 0 || r.reappliedParts != nil {
		return false
	}
	switch result.Status {
	case command.StatusApplied:
		return result.Replayed
	case command.StatusPartlyApplied, command.StatusPartlyReverted:
		return false
	default:
		return r.home.GetTerm().GetRecoveryNumber() > 0 || r.home.GetSummary().RestorePeriod != 0 || r.retryRule == transaction.RetryByEachShard
	}
}

// startInspection takes calls from r, which may end before the inspection does.
func (r *request) startInspection(calls []Call, checked checkedResult) {
	inspecting := &request{
		coordinator: r.coordinator, home: r.home, parts: r.parts, calls: slices.Clone(calls),
		retryRule: r.retryRule, rewoundCommitEpoch: r.rewoundCommitEpoch, firstExpiresAt: r.firstExpiresAt,
	}
	a, result := inspecting.addAttempt(), &checked.result
	a.checkedResult, a.inspections = &checked, make([]transaction.Inspection, len(r.parts))
	a.beginPhase(transaction.StepInspect, a.parts)
	var decoded command.Command
	for index, inspected := range r.parts {
		isConfirmed := index == 0 && !checked.needsHomeInspection()
		if isConfirmed || command.DecodeCommand(inspected.Data, &decoded) != nil || len(decoded.Writes) == 0 {
			a.confirmPart(&a.parts[index])
			continue
		}
		inspection := &a.inspections[index]
		*inspection = transaction.Inspection{
			RequestID: r.requestID, Fingerprint: r.fingerprint, IsCommitted: result.Status == command.StatusApplied,
			IsImported: result.IsImported, CommitEpoch: result.CommitEpoch,
		}
		if !result.IsImported {
			inspection.VoteVersion = result.Parts.FindVersion(inspected.Shard)
		}
		for _, write := range decoded.Writes {
			inspection.Keys = append(inspection.Keys, write.Key)
		}
	}
	a.sendBurst()
}

func (a *attempt) handleInspection(p *part, reply *txmessage.Message) {
	switch reply.Status {
	case transaction.StatusUnresolved:
		now := a.coordinator.host.GetInstant()
		a.scheduleRetry(p, now.Add(computeBackoff(now.Sub(p.startedAt))))
	case transaction.StatusRejected:
		a.endAttempt()
		for _, call := range a.request.calls {
			a.request.releaseResult(call, checkedResult{result: reply.Result, epoch: a.checkedResult.epoch})
		}
	default:
		a.confirmPart(p)
	}
}

func (a *attempt) confirmPart(p *part) {
	p.state = partDone
	if a.pendingCount--; a.pendingCount == 0 {
		a.endAttempt()
		a.request.confirmResult(a.request.calls, *a.checkedResult, false)
	}
}
