package txcoordinator

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
)

// A result reflects entries of every shard of its transaction. After a switchover a shard can commit those without the primary
// site, and the floor describes only the secondary site. So a call with NeedsPrimaryCopies gets its result once each other shard
// has answered a txmessage.KindCopyCheck. The check follows the result, so it also covers a replay, a rejection, and an attempt
// that another call or leader has begun.

// stepCopyCheck is the stepKind of an attempt that only sends those checks. No log has a step of it.
const stepCopyCheck transaction.StepKind = 0

// checkedResult is the argument of Call.Acknowledge.
type checkedResult struct {
	result command.Result
	epoch  base.Epoch
	// isFromRejection is set if the decide of a rejection has given result. That knows only transaction.Rejection.FirstKey.
	isFromRejection bool
}

// startCopyCheck takes call from r, which may end before the check does.
func (r *request) startCopyCheck(call Call, result checkedResult) {
	a := (&request{coordinator: r.coordinator, home: r.home, parts: r.parts, calls: []Call{call}, firstExpiresAt: r.firstExpiresAt}).addAttempt()
	a.checkedResult = &result
	a.beginPhase(stepCopyCheck, a.parts[1:])
	a.sendBurst()
}

func (a *attempt) handleCopyCheck(p *part) {
	p.state = partDone
	if a.pendingCount--; a.pendingCount == 0 {
		a.endAttempt()
		a.request.calls[0].Acknowledge(a.checkedResult.result, a.checkedResult.epoch)
	}
}
